package safety_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"pgregory.net/rapid"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/known"
)

// TestARestoredClusterFinalizesWhatWasFinalized takes a random history, has every chain obey its notices, and goes back
// to any earlier state. The operator voids the posted blocks that the chains have left, and the cluster reads everything
// again, in any order. It must finalize the same blocks, and until then show no finalized head. Then the history goes on,
// and the log is lost again, up to four times in all. The backup may be from any of those logs. No history is set aside.
//
// Meanwhile chains may be dead, and any chain may be abandoned. Nothing that was final may fall for that, and what the backup held
// cross-safe must be finalized without them.
func TestARestoredClusterFinalizesWhatWasFinalized(t *testing.T) {
	t.Parallel()
	wanted := []string{
		"voided a block", "finalized again", "finalized a replacement", "added a chain", "the backup has an abandon", "the backup's settlement is gone",
		"the backup is older than a restore", "the log was lost while catching up", "the restore missed a block that was left",
		"abandoned while catching up", "abandoned before settlement was read", "finalized again while dead", "a finalized block waits for an abandoned chain",
		"an order is withheld", "voided one of two rivals", "finalized while dead, from cross-unsafe", "a block is reprieved",
		"a backup's partial digest completed a block", "no other restore came between",
		"finalized from the index", "a digest from the index is refused",
	}
	checkHistories(t, *histories/10, wanted, func(t *rapid.T, counts map[string]int) {
		h := newHistory(t, map[string]int{})
		h.neverRestored = true
		for range 1 + h.pick(4) {
			h.run(t)
			h.counts = counts
			h.obeyAndMoveOn()
			h.loseTheLog(t)
			h.counts = map[string]int{}
		}
	})
}

// loseTheLog restores a backup, perhaps several times over, and has the history go on from the cluster that catches up.
func (h *history) loseTheLog(t *rapid.T) {
	earlier, latestBase := []*model{h.model}, h.state.NoticeBase()
	for {
		obeyed := slices.DeleteFunc(slices.Clone(h.backups), h.disobeyed)
		from := obeyed[h.pick(len(obeyed))]
		h.count("the backup is older than a restore", from.state.NoticeBase() < latestBase)
		l := h.restore(t, from)
		l.check = func() {
			l.keepsFinality(earlier, false)
			h.undoesNothingFinal(l, earlier)
			if l.state != h.backups[len(h.backups)-1].state {
				h.backups = append(h.backups, backup{l.state, l.model.clone()})
			}
		}
		if l.check(); l.dead != 0 || h.oneIn(2) {
			h.catchUpInTrouble(l, from)
		}
		if h.oneIn(5) {
			l.learn(h.pick(20))
			earlier = append(earlier, l.model)
			h.returnToWhatIsFinal(l.model)
			h.count("the log was lost while catching up", true)
			continue
		}
		h.catchUpWholly(l)
		l.keepsFinality(earlier, true)
		h.countRestore(from, l)
		h.state, h.model, h.restarted, h.sent, h.held = l.state, l.model, nil, nil, nil
		return
	}
}

// catchUpInTrouble has some chains dead, and some abandoned, until nothing more can be learned. Then all is well again.
func (h *history) catchUpInTrouble(l *learner, from backup) {
	l.dead |= uint64(h.pick(1 << len(h.tips)))
	var forced []int
	for range h.pick(4) {
		l.learn(h.pick(12))
		chain := h.anyChain()
		force := !l.isDead(chain) || h.oneIn(2)
		if behind, stale := l.state.Chain(chain).Behind(), l.model.stale; l.deliverNow(l.observeSilence(chain, force, false)) {
			h.count("abandoned while catching up", behind)
			h.count("abandoned before settlement was read", stale)
			forced = append(forced, chain)
		}
	}
	l.learn(math.MaxInt)
	h.finalizesWhatWasCrossSafe(l, from)
	h.finalizesWhatWasCrossUnsafe(l, from)
	if h.oneIn(2) {
		h.consultTheIndex(l)
	}
	l.dead = 0
	for _, chain := range forced {
		l.deliverNow(l.observeReadmit(chain))
	}
}

// finalizesWhatWasCrossSafe wants those blocks final again that needed only settlement's finality when the backup was taken.
// One whose batch follows one that stops at a reprieved block is the open bug A-reprieve-waits. It is judged as if it had been cross-unsafe.
func (h *history) finalizesWhatWasCrossSafe(l *learner, from backup) {
	old, retaken := from.model, from.model.clone()
	retaken.grantReprieves()
	shared := fork(old.settlement, h.finalized)
	wasFinalized := func(b *block) bool {
		return old.wasCrossSafe(b) && !l.awaitsOperator(b) && retaken.countsForGood(retaken.take(b.chain, shared)).extends(b) && h.model.before[b.chain][api.Finalized].extends(b)
	}
	for i, want := range old.supported(wasFinalized) {
		if !l.model.before[i][api.Finalized].extends(want) {
			l.t.Fatalf("%v was cross-safe in the backup and has been finalized, and with the dead chains %b the cluster has %q", want, l.dead, describeChains(l.state))
		}
		h.count("finalized again while dead", l.isDead(i) && want.number > old.final(i))
	}
}

// awaitsOperator reports whether a block is at or above two rivals that the restore left undecided,
// or of which one is misplaced, and no node serves the header that would show it.
func (l *learner) awaitsOperator(b *block) bool {
	first, second := l.model.rivals(b.chain)
	if first == nil || b.number < first.number {
		return false
	}
	return l.uncompared&(1<<b.chain) != 0 || l.isDead(b.chain) && (first.real() != first || second.blocks[0].misplaced)
}

// finalizesWhatWasCrossUnsafe wants the same of blocks that needed a batch too, if their chains' batches could all be taken.
func (h *history) finalizesWhatWasCrossUnsafe(l *learner, from backup) {
	old := from.model
	wasFinalized := func(b *block) bool {
		taken := b.number <= old.final(b.chain) || !l.model.mayHavePostedMore(b.chain)
		return old.before[b.chain][api.CrossUnsafe].extends(b) && taken && h.model.before[b.chain][api.Finalized].extends(b)
	}
	for i, want := range old.supported(wasFinalized) {
		if !l.model.before[i][api.Finalized].extends(want) {
			l.t.Fatalf("%v was cross-unsafe in the backup and has been finalized, and with the dead chains %b the cluster has %q", want, l.dead, describeChains(l.state))
		}
		h.count("finalized while dead, from cross-unsafe", l.isDead(i) && !old.wasCrossSafe(want))
	}
}

// undoesNothingFinal wants no block that earlier clusters finalized to be invalid, or named as replaced, and no chain told to rebuild below one.
func (h *history) undoesNothingFinal(l *learner, earlier []*model) {
	notices, _ := l.state.Notices(l.state.NoticeBase())
	for _, m := range earlier {
		for i, levels := range m.before {
			c, final := l.state.Chain(i), levels[api.Finalized]
			isFinal := func(b api.Block) bool { return final.ancestor(b.Number).ref() == b }
			for _, b := range final.path() {
				if l.model.of(b).invalid {
					l.t.Fatalf("%v was finalized, and is invalid", b)
				}
				waits := func(msg *consumed) bool { return l.model.chains[msg.from.chain].abandoned != nil }
				h.count("a finalized block waits for an abandoned chain", l.model.of(b).digested && slices.ContainsFunc(l.model.awaited(b), waits))
			}
			for _, n := range notices {
				for _, fall := range n.Chains {
					if head := fall.New.Finalized; fall.ChainID == idOf(i) && head != nil && head.Number < final.number {
						l.t.Fatalf("%v was finalized, and notice %d gives %s", final, n.Number, nameOf(head.Hash))
					}
					if fall.ChainID == idOf(i) && fall.FirstReplaced != nil && isFinal(*fall.FirstReplaced) {
						l.t.Fatalf("%v was finalized, and is undone by\n%s", final, describeNotices([]api.Notice{n}))
					}
				}
			}
			order := l.state.Order(i)
			if order != nil && order.RebuildOn.Number < final.number {
				l.t.Fatalf("%v was finalized, and its chain is told to rebuild on %s: %q", final, nameOf(order.RebuildOn.Hash), describeChain(c))
			}
			h.count("an order is withheld", order != c.Owed())
		}
	}
}

// returnToWhatIsFinal has a chain that was not compared go back to a posted block that it had left, and that is now finalized.
// An operator who is asked whether to void a finalized block says no, and has that done first.
func (h *history) returnToWhatIsFinal(m *model) {
	for i, levels := range m.before {
		if final := levels[api.Finalized]; !h.tips[i].extends(final) {
			h.tips[i] = h.build(i, final, final.time+1)
		}
	}
}

// disobeyed reports whether a chain has gone back on a notice in a backup. A log that was restored from
// an older backup may have let it. The promise is only for chains that obeyed their notices.
func (h *history) disobeyed(from backup) bool { return slices.ContainsFunc(h.tips, from.model.forbids) }

// forbids reports whether a branch has a block that a notice has named, and that is invalid.
func (m *model) forbids(tip *block) bool {
	return slices.ContainsFunc(tip.path(), func(b *block) bool { return m.of(b).voided || m.of(b).invalid && m.of(b).reported })
}

func (h *history) countRestore(from backup, l *learner) {
	h.count("a backup's partial digest completed a block", l.model.tookPartial && !from.model.tookPartial)
	h.count("the backup's settlement is gone", !h.settlement.extends(from.model.settlement))
	for i, c := range from.model.chains {
		final := h.model.before[i][api.Finalized]
		h.count("the backup has an abandon", c.abandoned != nil)
		h.count("finalized again", final.number > from.model.final(i))
		h.count("finalized a replacement", slices.ContainsFunc(h.blocks, func(b *block) bool {
			return b.chain == i && b.number <= final.number && l.model.of(b).voided
		}))
	}
}

func TestNoCursorFromBeforeARestoreSkipsANotice(t *testing.T) {
	s := newScript(t, 1)
	s.run("see A1", "see A1'", "backup", "see A1''", "restore", "confirm", "settlement", "head A0")
	for after, want := range map[uint64]bool{0: false, 1: false, 2: false, 999: false, 1000: true, 1001: true, 1002: false} {
		if notices, kept := s.state.Notices(after); kept != want || kept && len(notices) != int(1001-after) {
			t.Errorf("after %d: %d notices, kept %v", after, len(notices), kept)
		}
	}
}

// A validator that runs through a restore may still hold them. The backup is from before any revision, and so are they.
func TestNoConclusionOfALostLogCountsAfterARestore(t *testing.T) {
	s := newScript(t, 1)
	s.run("see A1", "backup", "hold fall head A1'", "hold whole settlement", "restore", "confirm")
	for name, o := range s.held {
		if err := s.apply(o.record); !errors.Is(err, safety.ErrStale) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestABlockThatTheBackupHoldsRolledBackMayHaveReturned(t *testing.T) {
	s := newScript(t, 1)
	s.run("see A1", "see A1'")
	mayHave := func() bool { return s.state.MayHaveReturned(0, s.block("A1").ref()) }
	s.same("whether it may before a restore", mayHave(), false)
	s.run("restore", "confirm")
	s.same("whether it may after one", mayHave(), true)
	s.run("settlement", "see A2'")
	s.same("whether it may once all is read", mayHave(), false)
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
// With no cluster watching, the chain may first go back to a branch that it left, or replace that block by one with the same logs.
func (h *history) obeyAndMoveOn() {
	h.settlement = h.build(settlementChain, h.settlement, 0)
	for i := range h.tips {
		on := h.model.liveHead(i).ancestor(h.model.settled(i).number + uint64(h.pick(3))).real()
		if other := h.anyBlock(i); other.extends(h.model.settled(i)) && !h.model.forbids(other) && h.oneIn(3) {
			on = other
		}
		if on.number > h.model.settled(i).number && h.oneIn(3) {
			twin := h.build(i, on.parent, on.time)
			twin.original, twin.logs = on.original, make([]*consumed, len(on.logs))
			on = twin
		}
		h.tips[i] = h.build(i, on, on.time+1)
	}
}

// restore does what an operator does with a backup.
func (h *history) restore(t *rapid.T, from backup) *learner {
	l := newLearner(t, h.world, from)
	l.now = moment{h.tips, h.settlement, h.finalized}
	t.Log("back to", describeChains(from.state), "in a world of", fmt.Sprint(h.tips, h.settlement, h.finalized))
	ofLatestLog := slices.ContainsFunc(h.backups[h.latestLog:], func(b backup) bool { return b.state == from.state })
	h.latestLog = len(h.backups)
	l.deliverNow(l.observeRestore(ofLatestLog && h.oneIn(2)))
	h.count("no other restore came between", l.model.sole)
	h.count("a block is reprieved", slices.ContainsFunc(l.model.chains, func(c modelChain) bool { return len(c.reprieved) > 0 }))
	for i := len(l.model.chains); i < len(h.tips); i++ {
		h.count("added a chain", l.deliverNow(l.observeNewChain(h.tips[i].ancestor(0))))
	}
	if h.oneIn(2) {
		l.dead = uint64(h.pick(1 << len(h.tips)))
	}
	// The command misses what a chain has left if its nodes or settlement's are behind, or if it rebuilds afterwards.
	misses := h.oneIn(3)
	for _, in := range h.settlement.path() {
		for _, b := range slices.Concat(in.batches...) {
			switch {
			case !h.hasLeft(b):
			case l.isDead(b.chain):
				l.uncompared |= 1 << b.chain
			case misses && h.oneIn(2):
				l.uncompared |= 1 << b.chain
				h.count("the restore missed a block that was left", true)
			default:
				h.count("voided a block", l.deliverNow(l.observeVoid(b)))
			}
		}
	}
	l.deliverNow(l.observeConfirmation())
	return l
}

func (h *history) hasLeft(posted *block) bool {
	tip := h.tips[posted.chain]
	return tip.extends(posted.parent) && !tip.extends(posted) && !posted.misplaced
}

// catchUpWholly has the operator choose between the rivals of each chain that was not compared, when the cluster can learn no more.
// Any other chain must need no operator, and nobody voids a misplaced block, whose hash may be that of a final one.
func (h *history) catchUpWholly(l *learner) {
	for more := true; more; {
		l.learn(math.MaxInt)
		more = false
		for i, tip := range h.tips {
			for _, rival := range l.state.Rivals(i) {
				if b := l.byName[nameOf(rival.Hash)]; !more && !tip.extends(b) && !b.misplaced && l.uncompared&(1<<i) != 0 {
					more = l.deliverNow(l.observeVoid(b))
					h.count("voided one of two rivals", more)
				}
			}
		}
	}
}

// keepsFinality wants each chain that shows its heads, or else every chain, to have finalized what earlier clusters did.
func (l *learner) keepsFinality(earlier []*model, everyChain bool) {
	for _, m := range earlier {
		for i, levels := range m.before {
			c, final := l.state.Chain(i), levels[api.Finalized]
			if (everyChain || !c.Behind()) && !l.byName[nameOf(c.Heads().Finalized.Hash)].extends(final) {
				l.t.Fatalf("%v was finalized, and the restored cluster has %q", final, describeChains(l.state))
			}
		}
	}
}

// The backup is so old that the chain's batches do not all fit until its nodes are back, and have shown their headers.
func TestASkippedChainWithALongBacklogIsFollowedWhenItReturns(t *testing.T) {
	const blocks, inOneBatch = 30_000, 10_000
	s := newScript(t, 1)
	s.run("see A1", "restore", "confirm")
	state, anchor := s.state, s.block("A0").ref()
	head, batches := &safety.Head{Base: anchor}, []safety.Batch{}
	for n, parent := uint64(1), anchor.Hash; n <= blocks; n++ {
		if n%inOneBatch == 1 {
			batches = append(batches, safety.Batch{First: n, Parent: parent})
		}
		parent = common.Hash{0xff, byte(n), byte(n >> 8)}
		batches[len(batches)-1].Hashes = append(batches[len(batches)-1].Hashes, parent)
		head.Headers = append(head.Headers, safety.Header{Hash: parent, Time: n})
	}
	posts := &safety.Settlement{Revision: state.Basis(0).Settlement, Base: state.SettlementAt(0), Whole: true}
	for k := range batches {
		posts.Blocks = append(posts.Blocks, safety.SettlementBlock{Hash: common.Hash{0xfe, byte(k)}, Batches: batches[k : k+1]})
	}
	state = mustApply(t, state, posts)
	conflict, _ := state.Chain(0).Conflict()
	state = mustApply(t, state, &safety.Fall{Settlement: posts.Revision, First: s.block("A1").ref(), Posted: conflict, Newest: state.Newest()})
	head.Revision = state.Chain(0).Revision()
	state = mustApply(t, state, head)
	in, _, _ := state.Chain(0).Unread()
	state = mustApply(t, mustApply(t, state, &safety.Postings{In: in, Batches: batches[2:]}), head)
	if c := state.Chain(0); c.Stale() || c.Posted() != blocks {
		t.Errorf("the chain is posted to %d; stale: %v", c.Posted(), c.Stale())
	}
}

// A1 is rolled back, and then its source is. Its batch is skipped with no notice, as A does not show it. A then goes back to it.
func TestNoBackupHoldsInvalidWithoutANoticeWhatAnotherRestoreHasFinalized(t *testing.T) {
	s := newScript(t, 2)
	s.define([]string{"A1", "B1.0"})
	s.run("backup", "see B1 A1", "head A0", "head B0", "post A1")
	later := backup{s.state, s.model.clone()}
	s.run("restore", "confirm", "post B1", "finalize S2", "see B2 A2")
	s.same("A's finalized block", s.state.Chain(0).Height(api.Finalized), uint64(1))
	s.backup = later
	s.run("restore", "confirm", "settlement", "see B2 A2")
	if c := s.state.Chain(0); !c.Behind() && c.Height(api.Finalized) == 0 {
		t.Errorf("A1 was finalized, and is invalid: %q", describeChains(s.state))
	}
}

// A2 is skipped with no notice. A long batch that is ignored comes just before its own, so that one note stands for both.
func TestAReprievedBlocksBatchIsReadAgainThoughItWasShedWithAnIgnoredOne(t *testing.T) {
	s := newScript(t, 2)
	s.define([]string{"A2", "B1.0"})
	s.run("see B1 A2", "post-final A1", "head A1", "head B0")
	base, _, revision := s.state.SettlementHeads()
	in := api.Block{Number: base.Number + 1, Hash: common.Hash{0xfe}}
	batches := []safety.Batch{
		{First: 1, Hashes: make([]common.Hash, 10_000)},
		{First: 2, Parent: s.block("A1").ref().Hash, Hashes: []common.Hash{s.block("A2").ref().Hash}},
	}
	posts := &safety.Settlement{Revision: revision, Base: base, Finalized: in, Blocks: []safety.SettlementBlock{{Hash: in.Hash, Batches: batches}}}
	state := mustApply(t, s.state, posts, &safety.Restored{NoticeBase: 1000})
	if unread, _, wanted := state.Chain(0).Unread(); !wanted || unread != in {
		t.Errorf("A2's batch is not read again, though another restore may have finalized it: %q", describeChains(state))
	}
}

// A2 is skipped with no notice, and A builds a rival and dies. The restore reprieves A2, so the batch that it shares with A1 is in conflict.
// B's part in that final batch is given.
func reprievedOnADeadChain(t *testing.T, ofB string) *script {
	s := newScript(t, 2)
	s.define([]string{"A2", "B1.0"})
	s.run("see B1 A2", "head A1", "head B0", "see B1'", "post A1..A2"+ofB, "see A2'", "backup", "finalize S1")
	s.same("A's finalized block", s.state.Chain(0).Height(api.Finalized), uint64(1))
	s.run("restore", "confirm", "settlement")
	return s
}

func TestADeadChainsCrossSafeBlockIsFinalizedThoughItsBatchHasAReprievedBlock(t *testing.T) {
	for _, ofB := range []string{"", " B1'"} {
		if s := reprievedOnADeadChain(t, ofB); s.state.Chain(0).Height(api.Finalized) == 0 {
			t.Errorf("with%q, A1 is not finalized again: %q", ofB, describeChains(s.state))
		}
	}
}

// Settlement has since dropped a later block of the backup, by which B1' was cross-safe. That must not cost A1 its digest.
func TestAReorganizationSparesTheBlocksThatAreBelowAReprievedOneInTheirBatch(t *testing.T) {
	s := newScript(t, 2)
	s.define([]string{"A2", "B1.0"})
	s.run("see B1 A2", "head A1", "head B0", "see B1'", "post A1..A2", "see A2'", "post B1'", "backup", "reorg S1 A2''", "finalize S1")
	s.same("A's finalized block", s.state.Chain(0).Height(api.Finalized), uint64(1))
	s.run("restore", "confirm", "settlement")
	if s.state.Chain(0).Height(api.Finalized) == 0 {
		t.Errorf("A1 is not finalized again: %q", describeChains(s.state))
	}
}

// Nothing of B is final, so no other restore can have finalized A2.
func TestADeadChainShowsItsHeadsIfItsReprievedBlocksSourceWasNeverFinal(t *testing.T) {
	if s := reprievedOnADeadChain(t, ""); s.state.Chain(0).Behind() {
		t.Errorf("A shows no heads: %q", describeChains(s.state))
	}
}

// Had A gone back to A2 and another restore finalized it, on the same log in B1', the backup and settlement would be just the same.
func TestADeadChainShowsItsHeadsThoughItsFinalBatchHasAReprievedBlock(t *testing.T) {
	if known.Bug(t, "A-reprieve-waits", `A shows no heads`) {
		return
	}
	if s := reprievedOnADeadChain(t, " B1'"); s.state.Chain(0).Behind() {
		t.Errorf("A shows no heads: %q", describeChains(s.state))
	}
}

// A1 has consumed from B1 and C1, which have both fallen, and is skipped with no notice. Both logs reappear.
// Another restore can have finalized A1 only if both chains have a final batch.
func TestAReprieveEndsIfAnyOfItsBlocksSourcesWasNeverFinal(t *testing.T) {
	for final, stands := range map[string]bool{"B1'": false, "C1'": false, "B1' C1'": true} {
		for _, restores := range []int{1, 2} {
			s := newScript(t, 3)
			s.define([]string{"B1'", "reemits=B1"})
			s.define([]string{"C1'", "reemits=C1"})
			s.run("block A1 B1.0 C1.0", "see B1 C1 A1", "head A0 B0 C0", "see B1' C1'", "post-final A1 "+final)
			for range restores {
				s.run("restore", "confirm", "settlement")
			}
			if s.run("see B1' C1' A1"); s.state.Chain(0).IsLive(s.block("A1").ref()) != stands {
				t.Errorf("with %s final, after %d restores: %q", final, restores, describeChains(s.state))
			}
		}
	}
}
