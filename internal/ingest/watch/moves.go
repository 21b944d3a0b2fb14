package watch

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/verdict"
)

// A validator that starts cannot tell whether a node is frozen, and says retry until its next block. If every validator has restarted,
// no peer can tell either. So each leaves a note of when the nodes last moved, by the clock that counts from the machine's boot.
// It also has their heads, and the waits for settlement's next block, so that a block which comes meanwhile still ends those.
// It is of no use after a reboot. An old note only makes the nodes seem stiller than they are, so it is never synced.

const movesPace = 500 * time.Millisecond

// movesNote has each [Memory] by the place in [ExchangeOptions.Watchers]. Its times are given as if the machine had booted at [bootTime].
type movesNote struct {
	Cluster, Boot string
	Sources       map[int]Memory
}

var bootTime = time.Unix(0, 0).UTC()

// keepNotingMoves rewrites the note until ctx ends.
func (e *Exchange) keepNotingMoves(ctx context.Context) {
	for sleep.For(ctx, sleep.Aligned(movesPace)) {
		var all []Memory
		for _, w := range e.watchers() {
			all = append(all, w.Memory())
		}
		boot, before := e.Machine.BootClock()
		now, note := time.Now(), movesNote{e.config.Cluster, boot, map[int]Memory{}}
		_, after := e.Machine.BootClock()
		if boot == "" {
			return
		}
		older := func(at time.Time) time.Time { return bootTime.Add(before - max(0, verdict.Age(at, now))) }
		newer := func(at time.Time) time.Time { return bootTime.Add(after - now.Sub(at)) }
		for k, memory := range all {
			note.Sources[k] = retimed(memory, older, newer)
		}
		_ = notes.Of(e.config).Moves().ReplaceUnsynced(note) // A failure only costs time after a restart.
	}
}

// ReadMoves returns [Shared.Before].
func (e *Exchange) ReadMoves() map[int]Memory {
	var note movesNote
	before := time.Now()
	boot, uptime := e.Machine.BootClock()
	after := time.Now()
	if notes.Of(e.config).Moves().Read(&note) != nil || boot == "" || note.Boot != boot || note.Cluster != e.config.Cluster {
		return nil
	}
	older := func(at time.Time) time.Time {
		if at.Sub(bootTime) > uptime {
			return time.Time{}
		}
		return before.Add(at.Sub(bootTime) - uptime)
	}
	newer := func(at time.Time) time.Time { return after.Add(min(0, at.Sub(bootTime)-uptime)) }
	for k, memory := range note.Sources {
		note.Sources[k] = retimed(memory, older, newer)
	}
	return note.Sources
}

// retimed moves a memory to another clock. A pause between the readings of the two may make a move seem older than it is, and a wait newer. Neither proves too much.
func retimed(memory Memory, older, newer func(time.Time) time.Time) Memory {
	moved := Memory{Moves: map[uint32]time.Time{}, Heads: map[uint32]verdict.Shown{}}
	for node, at := range memory.Moves {
		moved.Moves[node] = older(at)
	}
	for node, head := range memory.Heads {
		head.Asked = older(head.Asked)
		moved.Heads[node] = head
	}
	for _, wait := range memory.Waits {
		wait.Since, wait.Noted = newer(wait.Since), older(wait.Noted)
		moved.Waits = append(moved.Waits, wait)
	}
	return moved
}
