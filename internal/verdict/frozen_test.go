package verdict

import (
	"testing"
	"time"
)

func (s *scene) heardForAnswers() bool {
	return !s.nodes.Silent(Window{Since: s.now.Add(-MaxLag), Now: s.now, ForAnswer: true})
}

func TestANodeThatIsSeenForTheFirstTimeMayBeFrozen(t *testing.T) {
	s := newScene(t, 1)
	s.nodes.BlockTime = time.Second
	s.nodes.Resume(s.agreed())
	if s.shows(s.blocks[1], tick); s.heardForAnswers() || !s.nodes.Unsure(s.now) {
		t.Error("it vouches for an answer, or is taken for silent")
	}
	if s.shows(s.child(s.blocks[1], s.now), tick); !s.heardForAnswers() {
		t.Error("a new block is not taken for a sign of life")
	}
}

func TestAWitnessVouchesOnlyForItsHeadAndOnlyForFourBlockTimes(t *testing.T) {
	s := newScene(t, 2)
	s.nodes.BlockTime = time.Second
	s.nodes.Resume(s.agreed())
	s.shows(s.blocks[2], tick)
	if s.nodes.Witnessed = (Move{s.blocks[1].Block(), s.now}); s.heardForAnswers() {
		t.Error("a move to another head counts")
	}
	s.nodes.Witnessed = Move{s.blocks[2].Block(), s.now.Add(-time.Second)}
	if s.shows(s.blocks[2], 3*time.Second-tick); !s.heardForAnswers() || s.nodes.LastMove(s.now) != s.nodes.Witnessed {
		t.Error("it is frozen too soon, or the witness's word is not passed on as it came")
	}
	if s.shows(s.blocks[2], tick); s.heardForAnswers() {
		t.Error("it is heard four block times after its move")
	}
}

// A head that changed during a long gap may have changed at its start.
func TestAMoveThatWasNotWatchedIsNotTakenForRecent(t *testing.T) {
	s := newScene(t, 1)
	s.nodes.BlockTime = time.Second
	if s.poll(time.Minute, s.child(s.blocks[1], s.now)); s.heardForAnswers() {
		t.Error("it is")
	}
}

// A validator starts, sees a consumer, and hears a node that froze before the source's new branch was built.
// No wall clock or timestamp is an input, so none can be wrong.
func TestAFrozenNodeRefutesNothingWhateverItsBlockTime(t *testing.T) {
	for _, blockTime := range []time.Duration{250 * time.Millisecond, 2 * time.Second, 5 * time.Second, 12 * time.Second} {
		s := newScene(t, 2)
		s.nodes.BlockTime = blockTime
		s.nodes.Resume(s.agreed())
		for seen := s.now; s.now.Sub(seen) < time.Minute; {
			s.poll(100*time.Millisecond, s.blocks[2])
			c := s.state.Chain(0)
			if (Finding{Outcome: Absent, Block: c.At(1)}).Refutes(c, &s.nodes, quietSettlement(s.state, s.now), seen, s.now) {
				t.Fatalf("with blocks %v apart, a head that never changed is taken for a sign of life", blockTime)
			}
		}
	}
}
