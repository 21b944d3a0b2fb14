package safety_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// TestTheOrderOfNewsDecidesNothing takes the world as a random history has left it, and lets two
// new clusters learn of it, each in an order of its own. Both must make the same blocks cross-safe.
// One may be left with a dispute that it cannot decide. It may then have fewer, but no others.
func TestTheOrderOfNewsDecidesNothing(t *testing.T) {
	t.Parallel()
	checkHistories(t, *histories/8, []string{"both decided", "chain told to rebuild on its batch", "batch skipped"}, func(t *rapid.T, counts map[string]int) {
		h := runHistory(t, map[string]int{})
		h.counts = counts
		if slices.ContainsFunc(h.blocks, func(b *block) bool { return b.original != b }) {
			return // Where a log reappears, the promises let its consumer stand or fall.
		}
		if h.finalized = h.finalized.ancestor(0); h.oneIn(2) {
			h.finalized = h.below(h.settlement, 4)
		}
		one, other := h.learn(t, h.backups[0], false), h.learn(t, h.backups[0], false)
		h.count("both decided", decided(one.state) && decided(other.state))
		h.count("a dispute was left", !decided(one.state) || !decided(other.state))
		for i, c := range one.model.chains {
			a, b := one.model.before[i][api.CrossSafe], other.model.before[i][api.CrossSafe]
			if a != b && (!a.extends(b) || decided(other.state)) && (!b.extends(a) || decided(one.state)) {
				t.Fatalf("one cluster has %q, and the other %q, in a world of\n%s", describeChains(one.state), describeChains(other.state), h.describeBlocks())
			}
			h.count("chain told to rebuild on its batch", c.owed != nil && c.owed.on.number >= c.owed.first.number)
			h.count("batch skipped", slices.ContainsFunc(h.settlement.batchesOf(i), func(b []*block) bool { return one.model.of(b[0]).invalid }))
		}
	})
}

// TestAReplayFinalizesWhatWasFinalized takes a cluster back to a backup, once every chain
// has obeyed it. Whatever order the history then comes in, it must finalize the same blocks.
func TestAReplayFinalizesWhatWasFinalized(t *testing.T) {
	t.Parallel()
	checkHistories(t, *histories/8, []string{"finalized a replacement"}, func(t *rapid.T, counts map[string]int) {
		h := runHistory(t, map[string]int{})
		h.settlement, h.finalized, h.counts = h.model.settlement, h.model.finalized, counts
		if slices.ContainsFunc(h.left, h.settlement.extends) {
			return // Settlement dropped a block and took it back. That leaves no trace, though a cross-safe block may have fallen meanwhile.
		}
		for i := range h.tips {
			h.tips[i] = h.build(i, h.model.settled(i), 1000)
		}
		from := h.backups[h.pick(len(h.backups))]
		replay := h.learn(t, from, true)
		// A dispute may stay open if it was open in the backup, or if its chain is retired and so shows no head.
		retired := slices.ContainsFunc(replay.model.chains, func(c modelChain) bool { return c.retired })
		stuck := !decided(replay.state) && (retired || !decided(from.state))
		for i, levels := range h.model.before {
			final := levels[api.Finalized]
			invalid := slices.ContainsFunc(final.path(), func(b *block) bool { return replay.model.of(b).invalid })
			if invalid || !stuck && !replay.model.before[i][api.Finalized].extends(final) {
				t.Fatalf("%v was finalized, and after the replay %s", final, describeChain(replay.state.Chain(i)))
			}
			postings, _ := h.model.postings(i, h.finalized)
			h.count("finalized a replacement", slices.ContainsFunc(postings, func(p posting) bool {
				return p.blocks[0].number <= final.number && h.model.of(p.blocks[0]).invalid
			}))
		}
	})
}

type backup struct {
	state *safety.State
	model *model
}

// learner is a cluster of careful validators that learn of a world which stands still.
type learner struct {
	*harness
	truth *history
	log   func(...any)
}

// learn gives a cluster news, in a random order, until there is no more. A restored one first hears every head.
func (h *history) learn(t *rapid.T, from backup, restored bool) *learner {
	l := &learner{harness: &harness{world: h.world, t: t, state: from.state, model: from.model.clone()}, truth: h, log: t.Log}
	l.log("a cluster learns of", h.tips, h.settlement, h.finalized)
	for i := len(l.model.chains); i < len(h.tips); i++ {
		l.send(l.observeNewChain(h.tips[i].ancestor(0)))
	}
	steps := []func() bool{l.hearSettlement}
	for i := range h.tips {
		steps = append(steps, func() bool { return l.hearHead(i) })
	}
	if restored {
		l.shuffleAndRun(t, steps)
	}
	for i := range h.tips {
		steps = append(steps, func() bool { return l.digestNext(i) }, func() bool { return l.try(i) })
	}
	l.shuffleAndRun(t, steps)
	return l
}

func decided(state *safety.State) bool {
	for i := range state.Network().Chains {
		if _, disputed := state.Chain(i).Disputed(); disputed {
			return false
		}
	}
	return true
}

func (l *learner) shuffleAndRun(t *rapid.T, steps []func() bool) {
	for news := true; news; {
		order := rapid.Permutation(steps).Draw(t, "order")
		news = slices.ContainsFunc(order, func(step func() bool) bool { return step() })
	}
}

func (l *learner) send(o observation) (news bool) {
	_, err := l.deliver(o)
	if err == nil {
		l.log(o.what)
	}
	return err == nil
}

func (l *learner) hearHead(chain int) bool {
	// Nodes that have left a posted block are believed only once settlement has been read.
	tip := l.truth.tips[chain]
	return (l.heardSettlement() || tip.extends(l.model.settled(chain))) && l.send(l.observeHead(tip))
}

// hearSettlement records one more settlement block, or batch.
func (l *learner) hearSettlement() bool {
	for i := range l.model.chains {
		if l.firstUnread(i) != nil && l.truth.settlement.extends(l.model.settlement) {
			return l.send(l.observePosting(i))
		}
	}
	all := l.truth.settlement
	head := all.ancestor(fork(all, l.model.settlement).number + 1)
	return l.send(l.observePartOfSettlement(head, l.truth.finalized.ancestor(head.number), head != all, 0))
}

func (l *learner) heardSettlement() bool { return l.model.settlement == l.truth.settlement }

func (l *learner) digestNext(chain int) bool {
	return slices.ContainsFunc(l.model.liveHead(chain).path(), func(b *block) bool {
		return !l.model.complete(b) && l.send(l.observeCarefully(b, l.state))
	})
}

func (l *learner) try(chain int) bool {
	rival := l.model.rival(chain)
	if rival == nil {
		return false
	}
	var ring []*block
	for i := range l.model.chains {
		if other := l.model.rival(i); other != nil && other.time == rival.time {
			ring = append(ring, other)
		}
	}
	return l.tryTogether([]*block{rival}, false) || l.tryTogether(ring, true)
}

func (l *learner) tryTogether(rivals []*block, ring bool) bool {
	supposed, err := l.state.Supposing(linksTo(rivals))
	l.same("the error of supposing rivals", err, nil)
	return l.send(l.observeTrial(rivals, ring, func(b *block) observation { return l.observeCarefully(b, supposed) }))
}

// observeCarefully digests a block as a validator does. It links to no disputed block, and calls
// a log missing only once it has heard all that the source and settlement have to say.
func (l *learner) observeCarefully(b *block, state *safety.State) observation {
	m := l.model
	return l.observeLogs(b, func(msg *consumed) bool {
		chain := msg.from.chain
		source, c := m.chains[chain].top.ancestor(msg.from.number), state.Chain(chain)
		if source.original == msg.from.original && !msg.forged && m.live(source) {
			return chain != b.chain && !c.Linkable(source.number, source.time == b.time)
		}
		from, disputed := c.Disputed()
		ownPast := chain == b.chain && msg.from.number <= b.number
		return !l.heardSettlement() || m.chains[chain].published != l.truth.tips[chain] || disputed && msg.from.number >= from && !ownPast
	})
}
