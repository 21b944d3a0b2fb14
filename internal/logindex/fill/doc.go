// Package fill keeps a log index full. It shares new blocks with the peers (exchange.go), fetches what a check or a digest
// lacks (want.go), and works back through the expiry window (walk.go).
//
// It also sees that no last copy is lost. It copies the blocks that no node has (onlycopy.go, fallen.go), scrubs and mends
// them (scrub.go, mend.go), and deletes a segment for room only once another copy has been read through (evict.go).
package fill
