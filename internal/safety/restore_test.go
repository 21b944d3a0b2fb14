package safety_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// TestARestoredClusterFinalizesWhatWasFinalized takes a random history, has every chain obey its notices, and goes back
// to any earlier state. The operator voids the posted blocks that the chains have left, and the cluster reads everything
// again, in any order. It must finalize the same blocks, and until then show no finalized head. No history is set aside.
func TestARestoredClusterFinalizesWhatWasFinalized(t *testing.T) {
	t.Parallel()
	wanted := []string{"voided a block", "finalized again", "finalized a replacement", "added a chain", "the backup has an abandon", "the backup's settlement is gone"}
	checkHistories(t, *histories/2, wanted, func(t *rapid.T, counts map[string]int) {
		h := newHistory(t, map[string]int{})
		h.neverRestored = true
		h.run(t)
		h.counts = counts
		h.obeyAndMoveOn()
		from := h.backups[h.pick(len(h.backups))]
		l := h.restore(t, from)
		l.check = func() { l.keepsFinality(h.model, false) }
		l.check()
		l.learn(math.MaxInt)
		l.keepsFinality(h.model, true)

		h.count("the backup's settlement is gone", !h.settlement.extends(from.model.settlement))
		for i, c := range from.model.chains {
			final := h.model.before[i][api.Finalized]
			h.count("the backup has an abandon", c.abandoned != nil)
			h.count("finalized again", final.number > from.model.final(i))
			h.count("finalized a replacement", slices.ContainsFunc(h.blocks, func(b *block) bool {
				return b.chain == i && b.number <= final.number && l.model.of(b).voided
			}))
		}
	})
}

func TestNoCursorFromBeforeARestoreSkipsANotice(t *testing.T) {
	s := newScript(t, 1)
	s.run("see A1", "see A1'", "backup", "see A1''", "restore", "confirm", "head A0")
	for after, want := range map[uint64]bool{0: false, 1: false, 2: false, 999: false, 1000: true, 1001: true, 1002: false} {
		if notices, kept := s.state.Notices(after); kept != want || kept && len(notices) != int(1001-after) {
			t.Errorf("after %d: %d notices, kept %v", after, len(notices), kept)
		}
	}
}

func TestARestoredClusterStaysHaltedUntilItIsConfirmedAndResumed(t *testing.T) {
	s := newScript(t, 2)
	s.run("restore", "hold early confirm", "restore")
	for _, record := range []safety.Record{&safety.Resume{Halt: 1}, s.held["early"].record} {
		if err := s.apply(record); err == nil {
			t.Errorf("%+v was applied", record)
		}
	}
	s.run("confirm")
	s.same("whether it is halted", s.state.Halted(idOf(0), idOf(1)), true)
	s.run("resume 1", "resume 2")
	s.same("whether it is still halted", s.state.Halted(idOf(0), idOf(1)), false)
}

// obeyAndMoveOn gives settlement a new block, and each chain one on its settled head, or on a live block above that.
func (h *history) obeyAndMoveOn() {
	h.settlement = h.build(settlementChain, h.settlement, 0)
	for i := range h.tips {
		on := h.model.liveHead(i).ancestor(h.model.settled(i).number + uint64(h.pick(3))).real()
		h.tips[i] = h.build(i, on, on.time+1)
	}
}

// restore does what an operator does with a backup.
func (h *history) restore(t *rapid.T, from backup) *learner {
	l := newLearner(t, h.world, from)
	l.now = moment{h.tips, h.settlement, h.finalized}
	t.Log("back to", describeChains(from.state), "in a world of", fmt.Sprint(h.tips, h.settlement, h.finalized))
	l.deliverNow(l.observeRestored())
	for i := len(l.model.chains); i < len(h.tips); i++ {
		h.count("added a chain", l.deliverNow(l.observeNewChain(h.tips[i].ancestor(0))))
	}
	for _, in := range h.settlement.path() {
		for _, b := range slices.Concat(in.batches...) {
			if tip := h.tips[b.chain]; tip.extends(b.parent) && !tip.extends(b) && !b.misplaced {
				h.count("voided a block", l.deliverNow(l.observeVoid(b)))
			}
		}
	}
	l.deliverNow(l.observeConfirmation())
	return l
}

// keepsFinality wants each chain that shows its heads, or else every chain, to have finalized what an earlier cluster did.
func (l *learner) keepsFinality(earlier *model, everyChain bool) {
	for i, levels := range earlier.before {
		c, final := l.state.Chain(i), levels[api.Finalized]
		if (everyChain || !c.Behind()) && !l.byName[nameOf(c.Heads().Finalized.Hash)].extends(final) {
			l.t.Fatalf("%v was finalized, and the restored cluster has %q", final, describeChains(l.state))
		}
	}
}
