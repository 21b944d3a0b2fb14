package main

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/meridian/internal/history"
)

// "Only proof, the chain's own word or an operator's decree makes a block invalid." This file says when a doubt ends.

// rollbackProved returns when it is proved that a chain has left a block for another head. It is zero unless that
// is only a doubt: a low head after a break, a return to a dropped branch, or a sibling of the block to rebuild on.
func (t *truth) rollbackProved(b, head *block, now, breakLasts moment) moment {
	lowAfterBreak := b.covers(head) && t.unheardAround(b.Chain, now, breakLasts)
	returns := !b.covers(head) && head.born < head.undone && head.undone <= now && head.dead == nil
	was := t.headBefore(b.Chain, now)
	sidesteps := head.parent() == b.parent() && was != b && was.covers(b) && was.path[len(b.path)].undone <= now
	if !lowAfterBreak && !returns && !sidesteps {
		return 0
	}
	proved := t.nextBlockAfter(b.Chain, now)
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

// lateConsumerWaits applies the rule that "a consumer that is published after the notice is retry until its source
// builds a new block or is abandoned". It is zero for any other.
func (t *truth) lateConsumerWaits(consumer *block, sources []*block) moment {
	if !slices.ContainsFunc(sources, func(s *block) bool { return s.undone <= consumer.born && s.gone != nil }) {
		return 0
	}
	head := t.headBefore(sources[0].Chain, consumer.born)
	if head.Number >= sources[0].Number && head.undone > consumer.born && !slices.ContainsFunc(sources, head.covers) {
		return 0 // It has built one already.
	}
	until := t.nextBlockAfter(sources[0].Chain, consumer.born)
	for _, a := range t.abandons {
		if a.Chain == sources[0].Chain && a.Acked != 0 && t.nextBlockAfter(a.Chain, a.Acked) > consumer.born {
			until = min(until, a.Acked)
		}
	}
	return until
}

// judgeProofs holds that no notice comes while its blocks are surely only in doubt.
func (j *judge) judgeProofs(f findings) {
	for _, n := range j.notices {
		for _, b := range n.first {
			if len(b.falls) == 0 || b.undone != n.received || n.era > 0 || j.decrees > 0 {
				continue
			}
			if until := max(b.falls[0].doubted, j.idleSourceMoves(b)); f.broke(ruleProof, until <= n.received) {
				f.say(ruleProof, n.received, "notice %d (%s) replaces %v, which was only in doubt until %s",
					n.Number, n.Cause, b, j.s(min(until, j.end)))
			}
		}
	}
}

// idleSourceMoves returns when a source first built a block after its rollback, if all that is against a consumer is
// that it came after that notice. It is zero otherwise. Sequencers that announce also declare, which binds them.
func (j *judge) idleSourceMoves(b *block) moment {
	if len(j.announces) > 0 || b.bad != nil || b.absent.meets(0, b.undone) {
		return 0
	}
	var moves []moment
	for _, s := range slices.Concat(b.links...) {
		if len(s.falls) == 0 || s.falls[0].root > b.undone {
			continue
		}
		if s.dead != nil || s.undone >= b.born || s.falls[0].kind != "rollback" {
			return 0
		}
		moves = append(moves, j.nextBlockAfter(s.Chain, s.falls[0].root-1))
	}
	if len(moves) == 0 {
		return 0
	}
	return slices.Min(moves)
}
