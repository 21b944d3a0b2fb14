package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/known"
)

// The open bugs of docs/known-issues/gate.md.

func TestARollbackIsReportedInTimeThoughSettlementsHeadProvesNothing(t *testing.T) {
	if known.Bug(t, "settlement-overdue", `the gate gives nothing in 10s`) {
		return
	}
	s := newPacedScene(t)
	s.givesNothing(settlementPace, "until the slot that is missed")
	s.head = s.rival(3)
	s.gives(cascadeTime)
}

func TestAChainIsSentBackInTimeThoughNoNodeServesThePostedBlocksReceipts(t *testing.T) {
	if known.Bug(t, "unproven-posted-block", `the gate gives nothing in 10s`) {
		return
	}
	s := newStepScene(t, 0, 0)
	s.undigested = true
	s.post(s.blocks[1:]...)
	s.head = s.rival(3)
	s.gives(cascadeTime)
}

func TestAnAnnouncementIsReportedInTimeThoughTheRollupNodeTrailsSettlement(t *testing.T) {
	if known.Bug(t, "trailing-rollup-node", `the local-unsafe head is 3`) {
		return
	}
	s := newDerivedScene(t)
	s.post()
	s.announce(s.blocks[3].Block(), s.blocks[3].Block())
	s.passes(cascadeTime)
	s.settlesAt(api.LocalUnsafe, 2, "after 10 s")
}

// The invalid block is newer than the restore, so no lost log can have finalized it.
func TestAfterARestoreARebuildIsOrderedInTimeThoughTheRollupNodeTrailsSettlement(t *testing.T) {
	open := known.Table{"first-block": {Bug: "rebuild-after-a-restore", Failure: `no rebuild is ordered`}}
	for name, c := range map[string]struct {
		trails    bool
		blockTime time.Duration
		blocks    uint64
	}{"control": {false, 0, 1}, "first-block": {true, 0, 1}, "later-block": {true, modelBlockTime, 2}} {
		t.Run(name, func(t *testing.T) {
			if open.Bug(t) {
				return
			}
			s := newDerivedScene(t)
			s.nodes.BlockTime = c.blockTime
			s.apply(&safety.Restored{NoticeBase: 1})
			s.apply(s.state.Confirmation())
			s.post()
			head, _, revision := s.state.SettlementHeads()
			if s.apply(&safety.Settlement{Revision: revision, Base: head, Whole: true}); !c.trails {
				s.derives(s.blocks[0], s.settlementHead)
			}
			s.passes(cascadeTime)
			for k := range c.blocks {
				s.head = s.child(s.head, s.now)
				s.settlesAt(api.LocalUnsafe, 4+k, "after the restore")
			}
			s.apply(&safety.Refutation{Block: s.head.Block(), Reason: api.ReasonMalformed})
			if s.passes(cascadeTime); s.state.Order(0) == nil {
				t.Fatal("no rebuild is ordered")
			}
		})
	}
}
