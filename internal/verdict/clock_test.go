package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

// standsStill has both of the validator's clocks stop for some time, so only the other voter's shows that.
func (s *stepScene) standsStill(lost time.Duration) { s.peerAhead += lost }

// slowBy is how slow the promises let the clocks be.
const slowBy = 2 * time.Second

// rightClock is the option of a scene whose timestamps are only rounded up.
func rightClock(s *scene) { s.ahead = 0 }

// slowClockScene begins on a whole second, just as settlement's node gets a block. That node trails by slowBy, and the
// voters' clock is as slow. So the block seems to come at once.
func slowClockScene(t *testing.T) *stepScene {
	s := newStepScene(t, modelBlockTime, settlementPace, rightClock)
	s.givesNothing(s.now.Truncate(time.Second).Add(time.Second).Sub(s.now), "at first")
	s.post()
	return s
}

// Settlement's next block came 2 s before its timestamp by the voters' clock. It may have the batch of block 3.
func TestClocksThatAreTwoSecondsSlowHideNoBatch(t *testing.T) {
	s := slowClockScene(t)
	s.givesNothing(settlementPace-slowBy+10*tick, "at first")
	s.head = s.rebuilt(3)
	s.givesNothing(slowBy-10*tick, "while the node lacks a block from before the rollback")
	s.post()
	s.gives(2 * tick)
}

// The chain's node trails by as much too. Its first block was built before the consumer was seen.
func TestClocksThatAreTwoSecondsSlowGiveNoOldSignOfLife(t *testing.T) {
	s := slowClockScene(t)
	seen := Suspicion{Since: s.now.Add(10 * tick)}
	s.givesNothing(slowBy, "at first")
	for _, isSign := range []bool{false, true} {
		s.head = s.child(s.head, s.now)
		if s.givesNothing(time.Second-tick, "while the chain builds"); s.stillRefutes(&seen) != isSign {
			t.Errorf("that the block of %v refutes is %v", s.now.Sub(seen.Since), !isSign)
		}
	}
}

// Settlement posts A3 meanwhile, behind a frozen node. The rival has its sibling's timestamp.
func TestAClockThatStoodStillShowsNothingUnposted(t *testing.T) {
	for _, sole := range []bool{false, true} {
		s := newStepScene(t, 0, settlementPace)
		s.soleVoter = sole
		s.post()
		s.look()
		s.standsStill(settlementPace)
		s.head = s.rebuilt(3)
		s.givesNothing(settlementPace/2, "though settlement's next block is overdue")
		if !sole {
			s.ahead += settlementPace
		}
		s.post()
		s.gives(2 * tick)
	}
}

// The validator has yet to hear from another voter since it woke.
func TestARollbackWaitsUntilTheVotersHaveConfirmedTheTime(t *testing.T) {
	s := newPacedScene(t)
	s.peerSilent, s.head = true, s.rebuilt(3)
	s.givesNothing(3*MaxLag, "while its clocks may have stood still")
	s.peerSilent = false
	s.gives(tick)
}

func TestNoAnswerRestsOnAReadingFromBeforeTheClocksStoodStill(t *testing.T) {
	s := newStepScene(t, time.Minute, 0)
	s.head = s.child(s.head, s.now)
	s.look()
	head := s.head
	s.head = nil
	if s.look(); !s.nodes.Stands(head.Block(), ForSupport(s.now)) {
		t.Fatal("a recent reading supports no answer")
	}
	s.standsStill(SupportAllowance)
	if s.look(); s.nodes.Stands(head.Block(), ForSupport(s.now)) {
		t.Error("one does")
	}
}

// The chain builds block 4 meanwhile, and later block 5.
func TestABlockThatIsFirstSeenAfterBothClocksStoodStillIsNotYoung(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.standsStill(time.Minute)
	s.head = s.child(s.child(s.blocks[3], s.now), s.now.Add(time.Minute))
	if s.look(); s.nodes.young(ForSupport(s.now)) <= 4 {
		t.Errorf("the blocks from %d up are young", s.nodes.young(ForSupport(s.now)))
	}
}

// Settlement's block came just before the rollback.
func TestASoleVoterReportsARollbackInTime(t *testing.T) {
	if known.Bug(t, "sole-voter", `the gate gives nothing in 10s`) {
		return
	}
	s := newStepScene(t, 0, settlementPace)
	s.soleVoter = true
	s.post()
	s.givesNothing(2*MaxLag, "at first")
	s.head = s.rebuilt(3)
	s.gives(cascadeTime)
}

// Two voters of three run, and the other's clock is an hour ahead.
func TestAFastClockBesideADeadVoterStopsNoAnswer(t *testing.T) {
	if known.Bug(t, "wrong-clocks", `settlement is unread`) {
		return
	}
	s := newStepScene(t, 0, modelBlockTime)
	s.peerAhead = time.Hour
	for range 10 {
		s.post()
		s.givesNothing(modelBlockTime, "while settlement builds")
	}
	if !s.settlement.IsRecorded(ForSupport(s.now)) {
		t.Error("settlement is unread")
	}
}

// The chain's timestamps are 30 s ahead, and its node trails by 20 s. The limit that remains has both alike.
func TestTimestampsThatAreAheadShowNothing(t *testing.T) {
	s := newStepScene(t, modelBlockTime, 0)
	for seen := (Suspicion{Since: s.now}); s.now.Sub(seen.Since) < 2*cascadeTime; {
		s.head = s.child(s.head, s.now.Add(10*time.Second))
		s.givesNothing(modelBlockTime, "while the chain builds")
		if s.nodes.Stands(s.head.Block(), ForSupport(s.now)) || s.stillRefutes(&seen) {
			t.Fatal("its node counts as current")
		}
	}
}

// Each node trails by 30 s, and so do most voters' clocks.
func TestANodeThatTrailsAsMuchAsTheClocksSupportsNoAnswer(t *testing.T) {
	if known.Bug(t, "slow-clocks", `it supports one`) {
		return
	}
	s := newStepScene(t, modelBlockTime, 0)
	truth := s.now.Add(outage)
	s.head = s.child(s.head, truth.Add(-outage))
	if s.look(); s.nodes.Stands(s.head.Block(), ForSupport(s.now)) {
		t.Error("it supports one")
	}
}
