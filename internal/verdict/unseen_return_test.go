package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/test/known"
)

// The chain may have left block 3 in any gap between two polls, and come back.
func TestASafeHeadFromBeforeAnyGapVouchesForNothing(t *testing.T) {
	for _, gap := range []time.Duration{tick, 250 * time.Millisecond, 510 * time.Millisecond, MaxLag, 2 * MaxLag} {
		s := newDerivedScene(t)
		s.derives(s.blocks[3], s.settlementHead)
		s.settlesAt(api.CrossSafe, 3, "at first")
		s.poll(gap, s.head)
		came := Window{Since: s.now, Now: s.now, ForAnswer: true}
		if s.nodes.SafeThrough(s.agreed(), came) == 3 {
			t.Errorf("after a gap of %v it still vouches", gap)
		}
		if s.passes(tick); s.nodes.SafeThrough(s.agreed(), came) != 3 {
			t.Errorf("after a gap of %v a newer safe head vouches for nothing", gap)
		}
	}
}

func TestASlowReplyDoesNotReplaceANewerSafeHead(t *testing.T) {
	s := newDerivedScene(t)
	s.derives(s.blocks[3], s.settlementHead)
	s.settlesAt(api.CrossSafe, 3, "at first")
	r := &s.nodes.Safe.Readings[0]
	*r = r.WithLatest(s.blocks[2].Block(), s.now.Add(2*tick)).Next(*s.safe, s.now.Add(tick))
	if got := s.nodes.SafeThrough(s.agreed(), Window{Since: s.now, Now: s.now, ForAnswer: true}); got != 2 {
		t.Errorf("block %d is taken for posted", got)
	}
}

// The chain has left block 3 and returned, unseen. Its node then syncs, and calls all safe, though it has no records.
func TestASyncedNodeVouchesForNoBlockThatItHasNoRecordOf(t *testing.T) {
	if known.Bug(t, "unseen-return", `it still vouches`) {
		return
	}
	s := newDerivedScene(t)
	s.derives(s.blocks[3], s.settlementHead)
	s.settlesAt(api.CrossSafe, 3, "at first")
	s.head = s.child(s.head, s.now)
	clear(s.records)
	s.safe = &ethrpc.SafeHead{Posted: s.head.Block(), Verified: s.head.Block(), Origin: s.settlementHead.Block()}
	came := Window{Since: s.now, Now: s.now, ForAnswer: true}
	if s.passes(MaxLag); s.nodes.SafeThrough(s.agreed(), came) >= 3 {
		t.Error("it still vouches")
	}
}
