// Package raftlog is the agreed log: opaque records, in one order on every validator.
//
// Package protocol makes every decision, and package store keeps the files. This package is
// the shell that gives them the clock, the network and goroutines (shell.go, transfer.go),
// and what callers use: the log itself (log.go, follow.go), its members (members.go),
// and backup, restore and recovery (backup.go, recover.go).
package raftlog
