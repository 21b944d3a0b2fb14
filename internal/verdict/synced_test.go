package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/test/known"
)

// finalizes has the node give a block as its finalized tag.
func (s *derivedScene) finalizes(b *treeBlock) {
	s.safe.Finalized, s.safe.UnvettedTime = b.Block(), b.Time
}

// newSyncedScene has both tags leap to block 2, which is newer than settlement's finalized block. Finality then passes it.
func newSyncedScene(t *testing.T) *derivedScene {
	s := newDerivedScene(t)
	s.derives(s.blocks[2], nil)
	s.finalizes(s.blocks[2])
	s.settlesAt(api.CrossSafe, 0, "with no batch")
	s.finalTime = uint64(s.now.Unix())
	return s
}

func TestTagsThatAnExecutionLayerSyncHasSetPostNothing(t *testing.T) {
	s := newSyncedScene(t)
	s.settlesAt(api.CrossSafe, 0, "once finality has passed its timestamp")
	s.derives(s.blocks[3], nil)
	s.finalizes(s.blocks[2])
	s.settlesAt(api.CrossSafe, 0, "while only the safe tag has moved")
	s.finalizes(s.blocks[3])
	s.settlesAt(api.CrossSafe, 3, "once both have")
}

func TestTagsThatLeapToAnOldBlockPostIt(t *testing.T) {
	s := newDerivedScene(t)
	s.derives(s.blocks[2], nil)
	s.finalizes(s.blocks[2])
	s.passes(MaxLag / 2) // Settlement's node trails the one that the rollup reads.
	s.finalTime = s.blocks[2].Time
	s.settlesAt(api.CrossSafe, 2, "though its batch can be final")
}

func TestSyncedTagsPostNothingAfterARestart(t *testing.T) {
	s := newSyncedScene(t)
	s.restart()
	s.nodes.Safe.Readings[0] = SafeReading{}
	s.settlesAt(api.CrossSafe, 0, "after a restart")
	s.derives(s.blocks[3], nil)
	s.finalizes(s.blocks[3])
	s.settlesAt(api.CrossSafe, 3, "once the tags have moved")
}

// The node syncs while it is not served. It comes back with no tags at first.
func TestSyncedTagsPostNothingAfterAnOutageOfTheirNode(t *testing.T) {
	s := newDerivedScene(t)
	s.passes(MaxLag)
	s.now = s.now.Add(time.Hour)
	s.safe, s.finalTime = new(ethrpc.SafeHead), uint64(s.now.Unix())
	s.passes(MaxLag)
	s.derives(s.blocks[2], nil)
	s.finalizes(s.blocks[2])
	s.settlesAt(api.CrossSafe, 0, "though finality has passed its timestamp")
}

// A validator that is far behind is given ancestors in the place of the tags. Those rise though the tags do not.
func TestSyncedTagsPostNothingWhileTheValidatorCatchesUp(t *testing.T) {
	s := newSyncedScene(t)
	s.restart()
	s.nodes.Safe.Readings[0] = SafeReading{}
	for _, b := range s.blocks[1:4] {
		s.derives(b, nil)
		s.safe.Finalized, s.safe.UnvettedTime, s.safe.Lowered = b.Block(), s.finalTime-1, true
		s.settlesAt(api.CrossSafe, 0, "while the tags stand still")
	}
	s.safe.UnvettedTime++
	s.settlesAt(api.CrossSafe, 3, "once they have moved")
}

func TestOnlySettlementShowsThatAnUnwatchedLeapIsADayOld(t *testing.T) {
	const day = 24 * 60 * 60
	s := newDerivedScene(t)
	s.restart()
	s.nodes.Safe.Readings[0], s.finalTime, s.now = SafeReading{}, firstDay+60, time.Unix(firstDay+2*day, 0)
	s.derives(s.blocks[2], nil)
	s.safe.Finalized, s.safe.UnvettedTime = s.safe.Posted, firstDay
	s.settlesAt(api.CrossSafe, 0, "with a clock that is two days ahead")
	s.restart()
	s.finalTime += day
	s.settlesAt(api.CrossSafe, 2, "once the chain has been dead for a day")
}

// The chain has posted nothing in the two days since the sync.
func TestSyncedTagsPostNothingDaysLater(t *testing.T) {
	if known.Bug(t, "synced-tags", `after a restart, the cross-safe head is 2`) {
		return
	}
	s := newSyncedScene(t)
	s.now = s.now.Add(48 * time.Hour)
	s.finalTime = uint64(s.now.Unix())
	s.restart()
	s.nodes.Safe.Readings[0] = SafeReading{}
	s.settlesAt(api.CrossSafe, 0, "after a restart")
}

// The validator gets the very replies of TestSyncedTagsPostNothingAfterARestart, but block 2 has a final batch.
func TestBlocksThatBecameFinalUnwatchedArePostedInTime(t *testing.T) {
	if known.Bug(t, "unwatched-leap", `20 s after a restart, the cross-safe head is 0`) {
		return
	}
	s := newDerivedScene(t)
	s.restart()
	s.nodes.Safe.Readings[0], s.finalTime = SafeReading{}, uint64(s.now.Unix())
	s.derives(s.blocks[2], nil)
	s.finalizes(s.blocks[2])
	s.passes(17 * time.Second)
	s.settlesAt(api.CrossSafe, 2, "20 s after a restart")
}

// The two tags take a request each, so a reply may have one from before the sync.
func TestSyncedTagsPostNothingThoughOneIsReadFirst(t *testing.T) {
	for _, torn := range [][2]int{{0, 2}, {2, 0}} {
		s := newDerivedScene(t)
		s.derives(s.blocks[torn[0]], nil)
		s.finalizes(s.blocks[torn[1]])
		s.passes(MaxLag / 4)
		s.derives(s.blocks[2], nil)
		s.finalizes(s.blocks[2])
		s.settlesAt(api.CrossSafe, 0, "with no batch")
	}
}

// Settlement is final at once, so every batch is a leap.
func TestTagsThatKeepLeapingPostTheirBlocks(t *testing.T) {
	s := newDerivedScene(t)
	for range 30 {
		s.finalTime = s.head.Time
		s.head = s.child(s.head, s.now)
		s.derives(s.head, nil)
		s.finalizes(s.head)
		s.passes(MaxLag / 5)
	}
	if s.state.Chain(0).Posted() == 0 {
		t.Error("none is posted")
	}
}

// The chain has built nothing for as long as settlement takes to finalize. Its op-node then syncs to the unposted head.
func TestAWatchedSyncToAnIdleChainsHeadPostsNothing(t *testing.T) {
	if known.Bug(t, "synced-tags", `with no batch, the cross-safe head is 3`) {
		return
	}
	s := newDerivedScene(t)
	s.finalTime = uint64(s.now.Unix())
	s.passes(MaxLag)
	s.derives(s.blocks[3], s.settlementHead)
	s.finalizes(s.blocks[3])
	s.settlesAt(api.CrossSafe, 0, "with no batch")
}
