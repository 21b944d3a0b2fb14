// Package logindex stores what is needed to compare a message with its source log, for every block in the expiry window.
// It uses no network. Package fill brings it blocks, and package archive keeps a third copy of the final ones.
//
// A check needs only [Index.Match], [Index.Final] and [Lookups]. Most of the rest is for those two packages.
//
// The newest blocks are in memory, and are written behind to append-only segment files. Whatever is lost or damaged
// reads as [Missing], and is fetched again. A node may have pruned it by then, so no last copy is ever deleted for room
// (delete.go). No node has the blocks of a chain whose nodes are gone, or those that their chain has dropped. These only
// copies are also synced (sync.go), read through (verify.go) and mended page by page (patchwork.go).
//
// A segment whose blocks are all final is sealed, and is then read by address (seal.go). Two voters hold each (holders.go).
package logindex
