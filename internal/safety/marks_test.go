package safety_test

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

func TestALongFallenBranchReturnsInSeveralRecords(t *testing.T) {
	s := newScript(t, 1)
	s.run("head A4", "abandon A")
	head := s.observeHead(s.block("A2")).record.(*safety.Head)
	for beyond, want := range map[string]uint64{"A4": 0, "A5": 2} {
		head.Beyond = s.block(beyond).ref()
		state, err := s.state.Apply(head)
		if err != nil || state.Chain(0).Top() != want {
			t.Errorf("with the chain at %s, the top is %d: %v", beyond, state.Chain(0).Top(), err)
		}
	}
}

func TestAChainIsAddedWithTheBlocksThatItHasLeft(t *testing.T) {
	s := newScript(t, 1)
	s.run("block B0", "post B1 B1'")
	record := s.observeNewChain(s.block("B0")).record.(*safety.AddChain)
	record.Voided = []common.Hash{s.block("B1").ref().Hash}
	state := mustApply(t, s.state, record)
	s.same("the chain", describeChain(state.Chain(1)), "B: B1' local-unsafe; posted to B1'; unread from B1'")
	s.same("why B1 is skipped", state.Explain(1, s.block("B1").ref()).Cause, api.CauseVoided)
}

func TestWhatANodeHasShownFallsWithItsBranch(t *testing.T) {
	s := newScript(t, 1)
	head := s.observeHead(s.block("A3")).record.(*safety.Head)
	head.Reached = []safety.Reached{{Node: 0, Number: 9}, {Node: 7, Number: 1}}
	s.same("the head's error", s.apply(head), nil)
	shown := func(node uint32, number uint64) bool { return s.state.Chain(0).ShownBy(node, number) }
	s.same("what each node has shown", [...]bool{shown(0, 3), shown(7, 1), shown(7, 2), shown(8, 1)}, [...]bool{true, true, false, false})
	s.same("the rewind's error", s.apply(s.observeRewind(s.block("A2"), s.block("A3")).record), nil)
	s.same("the rival's error", s.apply(s.observeHead(s.block("A2'")).record), nil)
	s.same("what the first has shown of the new branch", [...]bool{shown(0, 1), shown(0, 2)}, [...]bool{true, false})
}

func TestNoticesAreDatedByTheirRecords(t *testing.T) {
	const noon, hour = 1_800_000_000_000, 3_600_000
	l := newLoad(t, 1, 0)
	// The second proposer's clock is a little slow, and the third's is wrong.
	for _, step := range []struct{ clock, want uint64 }{{noon, noon}, {noon - 500, noon}, {noon + hour, noon + hour}, {noon + 1, noon + 1}} {
		l.round()
		record, err := safety.Decode(safety.Encode(&safety.Dated{Record: l.rollback(0, 1), UnixMilli: step.clock}))
		l.apply(record)
		restored, restoreErr := safety.Restore(l.state.Checkpoint())
		if err := errors.Join(err, restoreErr); err != nil {
			t.Fatal(err)
		}
		if notices, _ := restored.Notices(restored.LatestNotice() - 1); uint64(notices[0].Time.UnixMilli()) != step.want {
			t.Errorf("proposed at %d, the notice has the time %v", step.clock, notices[0].Time)
		}
	}
}

func TestAStalledChainSaysWhatItWaitsFor(t *testing.T) {
	s := newScript(t, 3)
	s.run("block A1 B1.0", "block B1 C1.0", "see A1 B1")
	s.same("what A waits for", s.state.WaitsFor(0, api.CrossUnsafe), &api.Wait{For: api.NeedSource, ChainID: idOf(2), Number: 1, NamedBy: &api.ChainBlock{ChainID: idOf(1), Block: s.state.Chain(1).At(1).Block}})
	s.run("see C1", "post A1 B1")
	s.same("what A waits for now", s.state.WaitsFor(0, api.CrossSafe), &api.Wait{For: api.NeedPosting, ChainID: idOf(2), Number: 1})
	s.same("what keeps A from cross-unsafe", s.state.WaitsFor(0, api.CrossUnsafe), (*api.Wait)(nil))
}

func TestABlockThatReturnsIsStillKnownToHaveBeenShown(t *testing.T) {
	s := newScript(t, 1)
	head := s.observeHead(s.block("A1")).record.(*safety.Head)
	head.Reached = []safety.Reached{{Node: 7, Number: 1}}
	s.same("the head's error", s.apply(head), nil)
	s.same("the rewind's error", s.apply(s.observeRewind(s.block("A1"), s.block("A1")).record), nil)
	s.same("the return's error", s.apply(s.observeHead(s.block("A2")).record), nil)
	s.same("whether the node has shown it", s.state.Chain(0).ShownBy(7, 1), true)
}
