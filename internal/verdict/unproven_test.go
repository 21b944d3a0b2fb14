package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/known"
)

// The open bugs of docs/guarantees/known-issues.md.

func TestARollbackIsReportedInTimeThoughSettlementsHeadProvesNothing(t *testing.T) {
	if known.Bug(t, "settlement-overdue", `the gate gives nothing in 10s`) {
		return
	}
	s := newPacedScene(t)
	s.givesNothing(settlementPace, "until the slot that is missed")
	s.head = s.rebuilt(3)
	s.gives(cascadeTime)
}

// The head falls 9.5 s before the timestamp of settlement's next block, which takes a second to reach its node.
func TestALowHeadIsReportedInTimeThoughSettlementsNextBlockIsNearlyDue(t *testing.T) {
	if known.Bug(t, "settlement-overdue", `the gate gives nothing in 10s`) {
		return
	}
	s := slowClockScene(t)
	s.nodes.BlockTime = 0
	s.givesNothing(settlementPace-9500*time.Millisecond, "at first")
	s.head = s.blocks[2]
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
	}{"control": {false, 0, 1}, "first-block": {true, modelBlockTime, 1}, "later-block": {true, modelBlockTime, 2}} {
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
				if s.passes(3 * MaxLag); !s.state.Chain(0).WantsGoal() {
					t.Error("the goal is set by a node that may have read only part of settlement's head")
				}
				s.post()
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

func TestARewindIsReportedInTimeThoughNoSequencerIsMarked(t *testing.T) {
	if known.Bug(t, "unmarked-sequencer", `the gate gives nothing in 10s`) {
		return
	}
	s := newStepScene(t, modelBlockTime, 0)
	s.nodes.Sequencer, s.head = false, s.blocks[2]
	s.gives(cascadeTime)
}

func TestAForgeryIsRefutedInTimeThoughItsSourceIsIdle(t *testing.T) {
	if known.Bug(t, "idle-source", `it is not refuted in 10s`) {
		return
	}
	s := newStepScene(t, 0, 0)
	for seen := (Suspicion{Since: s.now}); !s.stillRefutes(&seen); {
		if s.now.Sub(seen.Since) >= cascadeTime {
			t.Fatalf("it is not refuted in %v", cascadeTime)
		}
	}
}

func TestSettlementIsReadThoughItMissesFourSlots(t *testing.T) {
	if known.Bug(t, "missed-slots", `checks get retry`) {
		return
	}
	s := newPacedScene(t)
	s.givesNothing(5*settlementPace-tick, "until its next block")
	if !s.settlement.IsRecorded(ForSupport(s.now)) {
		t.Error("checks get retry")
	}
}
