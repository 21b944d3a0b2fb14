package verdict

import (
	"errors"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

// A validator judges, and is paused or cut off before its record reaches the log. The chain goes back by itself, and builds nothing. Another validator sees that.
func TestARecordThatWasHeldUpIsRefusedOnceItsChainHasLongBeenBack(t *testing.T) {
	for name, posted := range map[string]bool{"a rollback": false, "a sending back": true} {
		t.Run(name, func(t *testing.T) {
			s := newStepScene(t, 0, 0)
			if posted {
				s.post(s.blocks[1:]...)
			}
			rival := s.rebuilt(3)
			s.head = rival
			held := s.gives(2 * MaxLag)
			s.head = s.blocks[3]
			s.givesNothing(2*MaxLag, "with the chain back on its block")
			if _, err := s.state.Apply(held); !errors.Is(err, safety.ErrStale) {
				t.Fatalf("%+v is not refused: %v", held, err)
			}
			if s.givesNothing(cascadeTime, "with the chain still there"); s.state.Chain(0).Retractions() != 1 {
				t.Errorf("%d retractions are recorded", s.state.Chain(0).Retractions())
			}
			s.head = rival
			s.apply(s.gives(2 * MaxLag))
		})
	}
}

// A retraction may be held up too, or come from a validator that has ceased to hear the chain.
func TestARetractionMakesNoWaitBeginAgain(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.head = s.blocks[2]
	s.givesNothing(lowHeadLasts+MaxLag/2, "before settlement has been read")
	s.apply(&safety.Retraction{})
	s.apply(s.gives(MaxLag))
	if s.givesNothing(cascadeTime, "after the rollback"); s.state.Chain(0).Retractions() != 1 {
		t.Error("a proof that has had its notice is retracted")
	}
}

// Only the validator that has fallen silent saw the chain leave.
func TestARecordThatWasHeldUpIsRefusedOnceItsValidatorHasFallenSilent(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.head = s.rebuilt(3)
	held := s.gives(2 * MaxLag)
	s.head, s.gate, s.settlement.Peers = s.blocks[3], Gate{looked: s.now}, &Peers{Lost: s.now}
	s.givesNothing(lostPeerDelay+2*MaxLag, "with the chain back on its block")
	if _, err := s.state.Apply(held); !errors.Is(err, safety.ErrStale) {
		t.Errorf("%+v is not refused: %v", held, err)
	}
}

// The others were down at that time, so none of them saw it fall silent.
func TestARecordThatWasHeldUpIsRefusedOnceTheOtherValidatorsHaveRestarted(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.head = s.rebuilt(3)
	held := s.gives(2 * MaxLag)
	s.head, s.gate, s.settlement.Peers = s.blocks[3], Gate{}, new(Peers)
	s.givesNothing(lostPeerDelay+2*MaxLag, "with the chain back on its block")
	if _, err := s.state.Apply(held); !errors.Is(err, safety.ErrStale) {
		t.Errorf("%+v is not refused: %v", held, err)
	}
}

// The chain may have built the same log again, and posted it just before the abandon. Settlement's node may trail by a second.
func TestAnAbandonedLogIsInvalidOnlyOnceSettlementIsKnownAsOfTheAbandon(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.apply(&safety.Abandon{Force: true})
	s.nodes.Abandoned = Learnt{s.state.LatestNotice(), s.now}
	invalid := func(after time.Duration) bool {
		s.givesNothing(after, "after the abandon")
		lost := Finding{Outcome: Absent, Lost: s.blocks[3].Block(), Unbuilt: 3, Abandoned: true}
		return lost.Confirmed(s.state.Chain(0), &s.nodes, s.settlement, Window{Since: s.now, Now: s.now, ForAnswer: true})
	}
	if invalid(MaxLag / 2) {
		t.Error("it is invalid while settlement's node may trail")
	}
	if !invalid(MaxLag) {
		t.Error("it is not invalid once that node cannot")
	}
}
