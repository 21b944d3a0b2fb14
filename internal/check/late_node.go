package check

import (
	"context"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ingest"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// A check may need any node, so it waits for one that is late until that is no longer heard, which takes a second.
// Most checks need something else: another node's reply, settlement's newest block, or a notice. So once `agree` nodes
// have answered, the wait is cut short when any of those comes. The checks are decided again, and go back to waiting
// if that was not enough. No answer rests on any of this.
//
// Example: a replica of A hangs just as settlement makes a block. A forgery of A's log cannot be called invalid until
// that block is agreed, 5 ms later. It is then, and the replica is not waited for.

const (
	// A wait is looked at after firstLook, and then at intervals that double up to lastLook.
	firstLook, lastLook = 2 * time.Millisecond, 16 * time.Millisecond
	// maxCuts bounds the further decisions that a late node can cause.
	maxCuts = 8
)

// awaitNodes makes one of a round's waits for the nodes of some sources, and readies the round for its next decision.
func (c *Checker) awaitNodes(ctx context.Context, r *Round, wanted []int, wait func(context.Context)) {
	if r.cuts == maxCuts {
		wait(ctx)
		return
	}
	waiting, cut := context.WithCancel(ctx)
	defer cut()
	before := *r
	look := time.AfterFunc(firstLook, func() { c.cutOnNews(waiting, &before, wanted, cut) })
	defer look.Stop()
	wait(waiting)
	if r.noteReplies(c.Sources(), wanted); waiting.Err() == nil || ctx.Err() != nil {
		return
	}
	if r.cuts++; r.replies == before.replies {
		c.beginAgain(r)
	} else if r.polls == maxPolls {
		r.polls--
	}
}

// noteReplies comes between a wait for some sources and the decision after it.
func (r *Round) noteReplies(sources *ingest.Sources, wanted []int) {
	r.replies, _ = repliesTo(sources, wanted, r.fresh())
}

// cutOnNews calls cut once a round's checks are worth deciding again, unless ctx ends first.
func (c *Checker) cutOnNews(ctx context.Context, r *Round, wanted []int, cut func()) {
	for pause := firstLook; ctx.Err() == nil; pause = min(2*pause, lastLook) {
		replies, enough := repliesTo(c.Sources(), wanted, r.fresh())
		if enough && (replies != r.replies || c.isOvertaken(r, wanted)) {
			cut()
		}
		sleep.For(ctx, pause)
	}
}

// repliesTo adds up [watch.Watcher.Replies] for some sources.
func repliesTo(sources *ingest.Sources, wanted []int, since time.Time) (replies int, enough bool) {
	enough = true
	for _, source := range wanted {
		count, ofSource := sources.Watcher(source).Replies(since)
		replies, enough = replies+count, enough && ofSource
	}
	return replies, enough
}

// isOvertaken reports whether the validator's state has what a round's lacks: a notice, or the block of settlement that it needs.
func (c *Checker) isOvertaken(r *Round, wanted []int) bool {
	latest := c.Replica.Load().State
	if latest.LatestNotice() != r.snapshot.LatestNotice() {
		return true
	}
	if settlementHead(latest) == settlementHead(r.snapshot.State) {
		return false
	}
	e := c.evidenceOf(r)
	e.Wanted = wanted
	return e.LacksSettlement()
}

func settlementHead(state *safety.State) api.Block {
	agreed := verdict.AgreedSettlement(state)
	return agreed.At(agreed.Top)
}
