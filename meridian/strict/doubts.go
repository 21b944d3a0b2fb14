package main

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/meridian/internal/history"
)

// "Only proof, the chain's own word or an operator's decree makes a block invalid." This file says when a doubt ends.

// rollbackProved returns when the clock starts for a block that its chain leaves for another head. It is zero unless that
// is only a doubt: a low head after a break, a return to a dropped branch, or a sibling of the block to rebuild on.
func (t *truth) rollbackProved(b, head *block, now moment) moment {
	lowAfterBreak := b.covers(head) && t.unheardAround(b.Chain, now, second/2)
	returns := !b.covers(head) && head.born < head.undone && head.undone <= now
	was := t.headBefore(b.Chain, now)
	sidesteps := head.parent() == b.parent() && was != b && was.covers(b) && was.path[len(b.path)].undone <= now
	if !lowAfterBreak && !returns && !sidesteps {
		return 0
	}
	proved := min(b.undone, t.nextBlockAfter(b.Chain, now))
	for _, a := range t.announces {
		if a.Sent >= now && b.covers(t.find(&a.First)) {
			proved = min(proved, a.Sent)
		}
	}
	for _, s := range t.settlement {
		for _, batch := range s.Batches {
			if top := t.blocks[batch.Hashes[len(batch.Hashes)-1]]; s.At >= now && head.covers(top) && !b.covers(top) {
				proved = min(proved, s.At)
			}
		}
	}
	return proved
}

// unheardAround reports whether a chain's own node answered no validator, for so long, until or across a moment.
func (r *record) unheardAround(chain int, at, long moment) bool {
	node := fmt.Sprint("chain-", chain)
	return !slices.ContainsFunc(r.run.Validators, func(v history.Validator) bool {
		return !slices.ContainsFunc(r.events, func(e *history.Event) bool {
			one := []*history.Event{e}
			return e.Start <= at && at <= e.End && e.Lifted-e.Applied >= long && (stopped(one, v.Name) || !linked(one, v.Name, node))
		})
	})
}

func (t *truth) headBefore(chain int, at moment) *block {
	for _, h := range slices.Backward(t.heads) {
		if h.Chain == chain && h.At < at {
			return t.find(&h.Block)
		}
	}
	return t.anchors[chain]
}

// nextBlockAfter returns when a chain first published or posted a new block after a moment, or never.
func (t *truth) nextBlockAfter(chain int, at moment) moment {
	next := never
	for _, b := range t.all {
		if b.Chain == chain && b.born > at {
			next = min(next, b.born)
		}
	}
	return next
}

// lateConsumerWaits applies the rule that "a consumer that is published after the notice is retry until its source builds a
// new block or is abandoned". It is zero for any other.
func (t *truth) lateConsumerWaits(consumer *block, sources []*block) moment {
	if !slices.ContainsFunc(sources, func(s *block) bool { return s.undone <= consumer.born && s.gone != nil }) {
		return 0
	}
	until := t.nextBlockAfter(sources[0].Chain, consumer.born)
	for _, a := range t.abandons {
		if a.Chain == sources[0].Chain && a.Acked != 0 && t.nextBlockAfter(a.Chain, a.Acked) > consumer.born {
			until = min(until, a.Acked)
		}
	}
	return until
}
