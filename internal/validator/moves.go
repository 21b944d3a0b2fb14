package validator

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/verdict"
)

// A validator that starts cannot tell whether a node is frozen, and says retry until its next block. If every validator has restarted,
// no peer can tell either. So each leaves a note of when the nodes last moved, by the clock that counts from the machine's boot.
// It also has their heads, and the waits for settlement's next block, so that a block which comes meanwhile still ends those.
// It is of no use after a reboot. An old note only makes the nodes seem stiller than they are, so it is never synced.

const movesPace = 500 * time.Millisecond

// movesNote has each [watch.Memory] by the place in [following.watchers]. Its times are given as if the machine had booted at [bootTime].
type movesNote struct {
	Cluster, Boot string
	Sources       map[int]watch.Memory
}

var bootTime = time.Unix(0, 0).UTC()

func (v *Validator) keepNotingMoves(ctx context.Context, f *following) {
	for sleep.For(ctx, movesPace) {
		var all []watch.Memory
		for _, w := range f.watchers() {
			all = append(all, w.Memory())
		}
		boot, before := bootClock()
		now, note := time.Now(), movesNote{v.config.Cluster, boot, map[int]watch.Memory{}}
		_, after := bootClock()
		if boot == "" {
			return
		}
		older := func(at time.Time) time.Time { return bootTime.Add(before - max(0, verdict.Age(at, now))) }
		newer := func(at time.Time) time.Time { return bootTime.Add(after - now.Sub(at)) }
		for k, memory := range all {
			note.Sources[k] = retimed(memory, older, newer)
		}
		_ = notes.Of(v.config).Moves().ReplaceUnsynced(note) // A failure only costs time after a restart.
	}
}

func (v *Validator) readMoves() map[int]watch.Memory {
	var note movesNote
	before := time.Now()
	boot, uptime := bootClock()
	after := time.Now()
	if notes.Of(v.config).Moves().Read(&note) != nil || boot == "" || note.Boot != boot || note.Cluster != v.config.Cluster {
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
func retimed(memory watch.Memory, older, newer func(time.Time) time.Time) watch.Memory {
	moved := watch.Memory{Moves: map[uint32]time.Time{}, Heads: map[uint32]verdict.Shown{}}
	for node, at := range memory.Moves {
		moved.Moves[node] = older(at)
	}
	for node, head := range memory.Heads {
		moved.Heads[node] = verdict.Shown{Number: head.Number, Asked: older(head.Asked)}
	}
	for _, wait := range memory.Waits {
		wait.Since, wait.Noted = newer(wait.Since), older(wait.Noted)
		moved.Waits = append(moved.Waits, wait)
	}
	return moved
}
