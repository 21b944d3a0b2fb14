package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/known"
)

// outage is how far behind the clock each of these tests begins.
const outage = 30 * time.Second

// settlementCatchesUp has the chain leave block 3 during an outage of settlement's node.
// That node then goes through the first blocks that it missed, at four times their pace.
func (s *stepScene) settlementCatchesUp() {
	s.Helper()
	built, pace := s.now, s.settlement.BlockTime
	s.now = s.now.Add(outage)
	s.head = s.rebuilt(3)
	for range outage / 2 / pace {
		built = built.Add(pace)
		s.settlementHead = s.child(s.settlementHead, built)
		s.record(s.settlementHead)
		s.givesNothing(pace/4, "while a block that the node has yet to reach may have the batch")
	}
}

func TestASettlementNodeThatCatchesUpShowsNothingUnposted(t *testing.T) {
	for name, c := range map[string]struct {
		pace     time.Duration
		restarts bool
	}{
		"watched":     {pace: modelBlockTime},
		"restart":     {pace: modelBlockTime, restarts: true},
		"fast-blocks": {pace: time.Second / 4},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStepScene(t, 0, c.pace)
			s.post()
			if s.look(); c.restarts {
				s.restart()
				s.settlement.Readings = unread(1)
			}
			s.settlementCatchesUp()
		})
	}
}

// A voter and its node of settlement were both down for two days, in which a takeover may have been posted.
func TestASettlementNodeThatIsDaysBehindIsNotCurrent(t *testing.T) {
	s := newStepScene(t, 0, settlementPace)
	built := time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)
	s.restart()
	s.now, s.settlement.Readings = built.Add(48*time.Hour), unread(1)
	for range 10 {
		built = built.Add(settlementPace)
		s.settlementHead = s.child(s.settlementHead, built)
		s.look()
		s.record(s.settlementHead)
		if s.look(); s.settlement.IsRecorded(ForSupport(s.now)) {
			t.Fatal("settlement counts as read, so checks may be valid")
		}
	}
	s.head = s.rebuilt(3)
	s.givesNothing(cascadeTime, "while a block that the node has yet to reach may have the batch")
	s.post()
	s.gives(3 * MaxLag)
}

// The node is at the true head. Its sequencer has stopped for a while, and builds at twice its pace.
func TestAForgeryIsRefutedInTimeThoughItsSourcesSequencerCatchesUp(t *testing.T) {
	if known.Bug(t, "sequencer-off-pace", `it is not refuted`) {
		return
	}
	s := newStepScene(t, modelBlockTime, 0)
	built, refuted := s.now, false
	s.now = s.now.Add(outage)
	for seen := (Suspicion{Since: s.now}); !refuted; {
		if s.now.Sub(seen.Since) >= cascadeTime {
			t.Fatalf("it is not refuted in %v", cascadeTime)
		}
		built = built.Add(modelBlockTime)
		s.head = s.child(s.head, built)
		s.othersReport(s.head)
		for range modelBlockTime / 2 / tick {
			refuted = s.stillRefutes(&seen) || refuted
		}
	}
}

// The node gets a block when the next is almost due, and gets no more.
func TestASettlementNodeThatTrailsByUnderABlockShowsNothingUnposted(t *testing.T) {
	s := newPacedScene(t)
	s.givesNothing(settlementPace, "at first")
	next := s.child(s.settlementHead, s.now)
	s.givesNothing(settlementPace-2*MaxLag, "while the node trails")
	s.settlementHead = next
	s.record(next)
	s.givesNothing(4*MaxLag, "once it has that block")
	s.head = s.rebuilt(3)
	s.givesNothing(settlementPace, "while the block after it may have the batch")
	s.post()
	s.gives(tick)
}

// The node is cut off at block 5, and restarts on block 4.
func TestAStepBackGivesAFrozenNodeNoMoreTime(t *testing.T) {
	for _, stood := range []time.Duration{minFrozenAfter - MaxLag, outage} {
		s := newStepScene(t, modelBlockTime, 0, rightClock)
		for range 2 {
			s.head = s.child(s.head, s.now)
			s.givesNothing(modelBlockTime, "while the chain builds")
		}
		s.givesNothing(stood-modelBlockTime, "while the node stands still")
		s.head, s.now = s.head.parent, s.now.Add(2*MaxLag)
		if s.look(); s.nodes.Stands(s.blocks[3].Block(), ForSupport(s.now)) {
			t.Errorf("after %v and a restart, its blocks support an answer", stood)
		}
		s.head = s.child(s.head, s.now)
		if s.look(); !s.nodes.Stands(s.blocks[3].Block(), ForSupport(s.now)) {
			t.Error("they support none once it has a new block")
		}
	}
}

// The node gets one more block, 6 s late. The takeover was posted just after that block.
func TestALateBlockOfSettlementDoesNotOutlastATakeoversWait(t *testing.T) {
	s := newStepScene(t, 0, time.Second, rightClock)
	s.post()
	posted, last := s.now, s.child(s.settlementHead, s.now)
	s.givesNothing(6*time.Second, "while the node is stuck")
	s.settlementHead = last
	s.look()
	s.record(last)
	s.givesNothing(posted.Add(TakeoverWait(time.Second)-MaxLag).Sub(s.now), "once it is stuck again")
	if s.settlement.IsRecorded(ForSupport(s.now)) {
		t.Error("settlement counts as read, so checks may be valid")
	}
}

// sequencerCatchesUp has the sequencer stop, and then fill in its first timestamps at twice their pace.
func (s *stepScene) sequencerCatchesUp(passes func(time.Duration)) {
	built := s.now
	s.now = s.now.Add(outage)
	for range 4 {
		built = built.Add(modelBlockTime)
		s.head = s.child(s.head, built)
		passes(modelBlockTime / 2)
	}
}

func TestAnAbandonedChainIsFollowedWhileItsSequencerCatchesUp(t *testing.T) {
	s := newStepScene(t, modelBlockTime, 0)
	s.post(s.blocks[1:]...)
	s.digestPosted()
	s.apply(&safety.Abandon{Basis: s.state.Basis(0), Last: s.head.Block()})
	s.sequencerCatchesUp(func(span time.Duration) { s.givesNothing(span, "while it catches up") })
	if !s.agreed().Has(s.head.Block()) {
		t.Error("its new blocks are not agreed, so their rollback would be missed")
	}
	if s.nodes.Stands(s.head.Block(), ForSupport(s.now)) {
		t.Error("they support an answer, though it may be the node that is catching up")
	}
}

func TestADerivedChainsPostedBlocksStandWhileItsSequencerCatchesUp(t *testing.T) {
	if known.Bug(t, "sequencer-off-pace", `its posted block gets retry`) {
		return
	}
	s := newDerivedScene(t)
	s.derives(s.blocks[2], s.settlementHead)
	s.settlesAt(api.CrossSafe, 2, "at first")
	s.nodes.BlockTime = modelBlockTime
	s.sequencerCatchesUp(s.passes)
	if !s.nodes.Stands(s.blocks[2].Block(), ForSupport(s.now)) {
		t.Error("its posted block gets retry")
	}
}

// The node comes back on its old head, imports one block that is 12 s old, and gets no more.
func TestOneLateHeadAfterALongOutageIsNotUsual(t *testing.T) {
	s := newStepScene(t, modelBlockTime, 0)
	for range 3 {
		s.head = s.child(s.head, s.now)
		s.givesNothing(modelBlockTime, "while the chain builds")
	}
	s.now = s.now.Add(time.Minute)
	s.look()
	s.head = s.child(s.head, s.now.Add(-12*time.Second))
	if s.look(); s.nodes.Stands(s.head.Block(), ForSupport(s.now)) {
		t.Error("that block supports an answer")
	}
}

// trailsBy has the chain's node come to each block some time after it was built, at the chain's own pace.
func (s *stepScene) trailsBy(lag time.Duration, blocks int, each func()) {
	for range blocks {
		s.head = s.child(s.head, s.now.Add(-lag))
		for range modelBlockTime / tick {
			s.givesNothing(tick, "while the node trails")
			each()
		}
	}
}

func TestANodeThatTrailsSteadilySupportsNoAnswer(t *testing.T) {
	for _, blockTime := range []time.Duration{0, modelBlockTime} {
		s := newStepScene(t, blockTime, 0)
		s.now = s.now.Add(outage)
		s.trailsBy(outage, 20, func() {
			if s.nodes.Stands(s.blocks[3].Block(), ForSupport(s.now)) {
				t.Fatalf("with a block time of %v, it supports one", blockTime)
			}
		})
		s.head = s.child(s.head, s.now)
		if s.look(); !s.nodes.Stands(s.head.Block(), ForSupport(s.now)) {
			t.Error("it supports none once it has caught up")
		}
	}
}

func TestAFrozenNodeSupportsNoAnswerThoughItsChainHasNoBlockTime(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.head = s.child(s.head, s.now)
	s.givesNothing(minFrozenAfter+2*tick, "while the node stands still")
	if s.nodes.Stands(s.head.Block(), ForSupport(s.now)) {
		t.Error("it supports one")
	}
	if s.nodes.Silent(Lately(s.now)) {
		t.Error("it is silent, so abandon_after would roll an idle chain back")
	}
}

// The chain may have replaced the block compared just before the consumer came.
func TestANodeThatTrailsRefutesOnlyOnceItHasABlockFromAfterTheConsumer(t *testing.T) {
	const lag = 2700 * time.Millisecond
	s := newStepScene(t, modelBlockTime, 0)
	s.trailsBy(lag, 5, func() {})
	s.givesNothing(modelBlockTime/2, "between two blocks")
	seen, refutedAfter := Suspicion{Since: s.now}, time.Duration(0)
	s.givesNothing(modelBlockTime/2+tick, "until the next")
	s.trailsBy(lag, 3, func() {
		if refutedAfter == 0 && s.stillRefutes(&seen) {
			refutedAfter = s.now.Sub(seen.Since)
		}
	})
	if refutedAfter < lag {
		t.Errorf("it refutes after %v", refutedAfter)
	}
}

func TestASettlementNodeThatTrailsSteadilyShowsNothingUnposted(t *testing.T) {
	s := newStepScene(t, 0, modelBlockTime)
	s.now = s.now.Add(outage)
	trails := func(blocks int) {
		for range blocks {
			s.settlementHead = s.child(s.settlementHead, s.now.Add(-outage))
			s.record(s.settlementHead)
			s.givesNothing(modelBlockTime, "while a block that the node has yet to get may have the batch")
		}
	}
	trails(5)
	s.head = s.rebuilt(3)
	trails(20)
	s.post()
	s.gives(2 * tick)
}

// Settlement builds a block every 2 s, and its node then freezes.
func TestSettlementsNextBlockIsDueAfterItsLeastGapWhateverIsConfigured(t *testing.T) {
	for _, configured := range []time.Duration{0, settlementPace} {
		s := newStepScene(t, 0, configured)
		s.anyGap, s.settlement.Readings = true, unread(1)
		for range 4 {
			s.post()
			s.givesNothing(modelBlockTime, "while settlement builds")
		}
		s.head = s.rebuilt(3)
		s.givesNothing(settlementPace/2, "while the block that is due may have the batch")
		s.settlement.Readings[0] = &Reading{HeadBefore: s.settlement.Heads()[0], MovedBefore: s.settlement.Moves()[0]}
		s.givesNothing(MaxLag, "after a restart")
		s.post()
		s.gives(2 * tick)
	}
}

// The chain is dead. Its node restarts, imports two old blocks, and stands still.
func TestANodeThatImportsOldBlocksEndsNoAbandon(t *testing.T) {
	s := newStepScene(t, modelBlockTime, 0)
	s.post(s.blocks[1:]...)
	s.digestPosted()
	s.apply(&safety.Abandon{Basis: s.state.Basis(0), Last: s.head.Block()})
	s.sequencerCatchesUp(func(span time.Duration) { s.givesNothing(span, "while it moves") })
	if !s.state.Chain(0).Abandoned() {
		t.Fatal("it does")
	}
	if record := s.look(); record != nil {
		t.Errorf("the gate keeps giving %T", record)
	}
	s.apply(s.gives(minFrozenAfter + MaxLag))
	s.want(s.blocks[3], 2)

	s.head = s.child(s.head, s.now)
	if s.givesNothing(2*MaxLag, "as the chain returns"); s.state.Chain(0).Abandoned() {
		t.Error("nor does a current block")
	}
}

func TestAMadeUpBranchOfSettlementLeavesItsLeastGapAlone(t *testing.T) {
	s := newStepScene(t, 0, settlementPace)
	s.anyGap, s.settlement.Readings = true, unread(1)
	for range 2 {
		s.givesNothing(settlementPace, "while settlement builds")
		s.post()
	}
	s.look()
	head := s.settlementHead
	s.settlementHead = s.grow(head, 3)[3]
	s.look()
	s.settlementHead = head
	s.givesNothing(settlementPace, "once the node is honest")
	s.post()
	s.givesNothing(2*MaxLag, "after the next block")
	s.head = s.rebuilt(3)
	s.gives(2 * MaxLag)
}

// The node's reply takes so long that its block is newer than the request.
func TestADistantNodesHeadIsNotTakenToBeAhead(t *testing.T) {
	s := newScene(t, 1)
	last, answered := s.nodes.Readings[0], s.now.Add(2*maxEarly)
	r := last.Next(replyOf(last, s.child(s.blocks[1], answered), s.agreed(), s.now, answered), s.agreed())
	if s.nodes.currentAt(&r.stay, r.Asked).IsZero() {
		t.Error("it is")
	}
}
