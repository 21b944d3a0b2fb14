package check

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// A block waits for a source block that was rolled back before Belay saw it, and no record can be agreed.
func TestABlockIsVouchedForOnlyBrieflyWhileItWaits(t *testing.T) {
	vouched := func(watched bool, after time.Duration) bool {
		s := newScene(t, 2)
		if watched {
			s.shows(1, s.heads[1])
		}
		consumer := s.publish(1)
		digest := digestOf(1, consumer)
		digest.Messages, digest.Waits = 1, []safety.Wait{{Number: 1}}
		s.apply(digest)
		s.now = epoch.Add(after)
		s.settlementShowsHead()
		s.shows(0, s.heads[0])
		s.shows(1, consumer)
		return s.evidence(new(Supports)).Vouches(1, s.state.Chain(1).At(1))
	}
	if !vouched(true, verdict.SupportAllowance-time.Second) {
		t.Error("it is not valid though it is new")
	}
	if vouched(true, verdict.SupportAllowance) || vouched(false, time.Second) {
		t.Error("it is valid though it is old, or of unknown age")
	}
}

// An observation is kept for a while, and must be right at both ends of that.
func TestASharedSupportEndsJustAsTheNodesFreeze(t *testing.T) {
	s := newScene(t, 1)
	s.nodes[0].BlockTime = time.Second
	s.shows(0, s.heads[0])
	head := s.publish(0)
	s.shows(0, head)
	s.apply(digestOf(0, head))
	frozen, supports := s.now.Add(8*time.Second), new(Supports)
	for _, after := range []time.Duration{-2 * quietSpan, -quietSpan / 2, -time.Millisecond, time.Millisecond} {
		s.now = frozen.Add(after)
		s.shows(0, head)
		s.settlementShowsHead()
		if stands := s.evidence(supports).support().stands()[0] > 0; stands != (after < 0) {
			t.Errorf("%v after its node has frozen, that the block stands is %v", after, stands)
		}
	}
}

func TestSupportIsNotReusedForAnotherStateOrALaterQuestion(t *testing.T) {
	s := newScene(t, 1)
	b := s.publish(0)
	support := &Support{state: s.state, at: s.now}
	if !support.Serves(s.state, s.now) || support.Serves(s.state, s.now.Add(1)) {
		t.Error("it is not reused just for the questions that came before it")
	}
	s.apply(&safety.Rewind{First: b.Block(), Last: b.Block()})
	if support.Serves(s.state, s.now) {
		t.Error("it is reused after a rollback")
	}
}

func TestABlockThatStopsStandingIsInDoubtInTheNextRound(t *testing.T) {
	s, supports := newScene(t, 1).withThreeNodes(), new(Supports)
	s.allShowHeads()
	b := s.publish(0)
	s.apply(digestOf(0, b))
	vouches := func() bool {
		s.now = s.now.Add(time.Microsecond)
		return s.evidence(supports).Vouches(0, s.state.Chain(0).At(1))
	}
	if s.allShowHeads(); !vouches() {
		t.Fatal("it does not stand at first")
	}
	if s.shows(0, s.child(b.parent)); vouches() {
		t.Error("it stands though the nodes show a rival")
	}
}

func TestASupportFromBeforeAPollCausesNoRetry(t *testing.T) {
	s, supports := newScene(t, 1), new(Supports)
	s.allShowHeads()
	s.apply(digestOf(0, s.publish(0)))
	for _, polled := range []bool{false, true} {
		e := s.evidence(supports)
		if e.polled = polled; e.Vouches(0, s.state.Chain(0).At(1)) != polled {
			t.Errorf("that it has polled is %v, and that it vouches is not", polled)
		}
		s.allShowHeads()
	}
}

func TestACheckThatHasWaitedSpoilsNoObservationForLaterOnes(t *testing.T) {
	s, supports := newScene(t, 1), new(Supports)
	waited := s.evidence(supports)
	s.now = s.now.Add(time.Second)
	s.publish(0)
	s.allShowHeads()
	s.evidence(supports).support().crossUnsafe()
	waited.beat = s.now
	if waited.support().crossUnsafe(); !supports.heard.chains[0].from.Equal(s.now) {
		t.Errorf("the chain is observed as of %v ago", s.now.Sub(supports.heard.chains[0].from))
	}
}
