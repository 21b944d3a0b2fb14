package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// agentScene has one node, which is the sequencer's, and an agent that has released the blocks up to a height.
type agentScene struct {
	*stepScene
	released uint64
}

func newAgentScene(t *testing.T) *agentScene {
	s := &agentScene{stepScene: newStepScene(t, slowBlockTime, 0)}
	s.nodes.Sequencer = true
	return s
}

// agentSpeaks is given the reading that the validator had before it asked.
func (s *agentScene) agentSpeaks(after *Reading) {
	released := s.released
	s.nodes.Agent = &AgentWord{Sequencer: after, Unsent: func(number, _ uint64) bool { return number > released }}
}

func (s *agentScene) dropsThird() {
	s.head = s.rival(3)
	s.givesNothing(4*RivalLasts, "before the agent has spoken")
}

func TestAnUnsentBlockFallsAsSoonAsItsAgentHasSpoken(t *testing.T) {
	s := newAgentScene(t)
	s.released = 2
	s.dropsThird()
	s.agentSpeaks(s.nodes.Readings[0])
	s.apply(s.gives(tick))
	s.want(s.blocks[2], 1)
}

func TestAnAgentsWordShortensNoWaitUnlessItIsProof(t *testing.T) {
	for name, spoil := range map[string]func(s *agentScene){
		"the block was sent": func(s *agentScene) {
			s.released = 3
			s.agentSpeaks(s.nodes.Readings[0])
		},
		"the agent was asked before the drop was proven": func(s *agentScene) {
			s.agentSpeaks(read(new(Reading), s.head, s.agreed(), s.now.Add(-4*RivalLasts)))
		},
		"the sequencer has gone back, and the others trail": func(s *agentScene) {
			s.agentSpeaks(read(new(Reading), s.blocks[3], s.agreed(), s.now))
		},
		"the sequencer's node is only behind": func(s *agentScene) {
			s.agentSpeaks(read(new(Reading), s.blocks[2], s.agreed(), s.now))
		},
		"no node is the sequencer's": func(s *agentScene) { s.nodes.Sequencer = false },
		"a validator has read its batch": func(s *agentScene) {
			s.settlement.HasRead = func(int, api.Block) bool { return true }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newAgentScene(t)
			s.dropsThird()
			s.agentSpeaks(s.nodes.Readings[0])
			spoil(s)
			s.givesNothing(MaxLag/2, "before settlement has been read")
			s.gives(MaxLag)
		})
	}
}

func TestAnAgentAndTheSequencersNodeAloneUndoNothing(t *testing.T) {
	s := newSceneOfThree(t, 2)
	top, madeUp := s.blocks[2], s.child(s.blocks[1], s.now)
	for range 2 * MaxLag / tick {
		s.nodes.Agent = &AgentWord{Sequencer: s.nodes.Readings[0], Unsent: func(_, _ uint64) bool { return true }}
		s.eachShows(tick, madeUp, top, top)
	}
	s.want(top, 0)
}

func TestALateConsumerIsRefutedAtOnceOnlyByAWordFromAfterItWasSeen(t *testing.T) {
	s := newAgentScene(t)
	s.dropsThird()
	s.apply(s.gives(2 * MaxLag))
	s.givesNothing(2*tick, "for the rival")
	s.agentSpeaks(s.nodes.Readings[0])
	seen, c := s.now.Add(time.Millisecond), s.state.Chain(0)
	refutes := func(lost api.Block) bool {
		s.look()
		finding := Finding{Outcome: Absent, Block: c.At(3), Lost: lost}
		return (&Suspicion{Since: seen}).Refutes(finding, c, &s.nodes, s.settlement, s.now)
	}
	lost := s.blocks[3].Block()
	if refutes(lost) {
		t.Error("an older word refutes it")
	}
	if s.agentSpeaks(read(new(Reading), s.rival(3), s.agreed(), s.now)); refutes(lost) {
		t.Error("it is refuted though the sequencer has another block, which may have the log")
	}
	if s.agentSpeaks(s.nodes.Readings[0]); !refutes(lost) || refutes(api.Block{}) {
		t.Error("it is not refuted, or a forgery is too")
	}
	s.released = 3
	if s.agentSpeaks(s.nodes.Readings[0]); refutes(lost) {
		t.Error("it is refuted though a batch may bring the log")
	}
}

func TestTheWarningLastsOnlyWhileABlockIsDropped(t *testing.T) {
	s := newStepScene(t, 0, 0)
	warns := func(want api.Block) {
		t.Helper()
		s.givesNothing(4*RivalLasts, "meanwhile")
		if got := s.gate.Chain(s.state, 0, &s.nodes, s.settlement, s.now).Falling; got != want {
			t.Errorf("the warning is of %v, and not of %v", got, want)
		}
	}
	warns(api.Block{})
	s.head = s.rival(2)
	warns(s.blocks[2].Block())
	s.head = s.blocks[3]
	warns(api.Block{})
}

func TestTheSequencersNodeAloneGivesOnlyABriefWarning(t *testing.T) {
	s := newSceneOfThree(t, 2)
	low, top := s.blocks[1], s.blocks[2]
	if s.eachShows(tick, low, top, top); s.rule().Falling != top.Block() {
		t.Error("it gives none")
	}
	if s.eachShows(MaxLag+tick, low, top, top); s.rule().Falling != (api.Block{}) {
		t.Error("the warning lasts")
	}
}
