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

// The support is shared for 5 ms, and must be right at both ends of that.
func TestASharedSupportEndsJustAsTheNodesFreeze(t *testing.T) {
	s := newScene(t, 1)
	s.nodes[0].BlockTime = time.Second
	s.shows(0, s.heads[0])
	head := s.publish(0)
	s.shows(0, head)
	s.apply(digestOf(0, head))
	frozen, supports := s.now.Add(8*time.Second), new(Supports)
	for _, after := range []time.Duration{-2 * supportLife, -time.Millisecond, time.Millisecond} {
		s.now = frozen.Add(after)
		s.shows(0, head)
		s.settlementShowsHead()
		if stands := s.evidence(supports).support().stands()[0] > 0; stands != (after < 0) {
			t.Errorf("%v after its node has frozen, that the block stands is %v", after, stands)
		}
	}
}

func TestSupportIsNotReusedForAnotherStateOrForLong(t *testing.T) {
	s := newScene(t, 1)
	b := s.publish(0)
	support := &Support{state: s.state, at: s.now}
	if !support.Serves(s.state, s.now) || support.Serves(s.state, s.now.Add(supportLife)) {
		t.Error("it is not reused just for its life")
	}
	s.apply(&safety.Rewind{First: b.Block(), Last: b.Block()})
	if support.Serves(s.state, s.now) {
		t.Error("it is reused after a rollback")
	}
}
