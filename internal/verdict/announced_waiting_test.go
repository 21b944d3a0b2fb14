package verdict

import "testing"

// Settlement may have dropped the batch of the second block, which must then fall too.
func TestAnAgentsWordEndsNoAnnouncementOfAPostedBlockWhileSettlementIsUnread(t *testing.T) {
	s := newAgentScene(t)
	s.post(s.blocks[1:3]...)
	s.released, s.settlementHead, s.head = 2, nil, s.rival(3)
	s.announce(s.blocks[2].Block(), s.blocks[3].Block())
	s.givesNothing(4*RivalLasts, "before the agent has spoken")
	s.agentSpeaks(s.nodes.Readings[0])
	s.apply(s.gives(tick))
	if s.want(s.blocks[2], 1); len(s.state.Chain(0).Announcements()) == 0 {
		t.Error("the announcement no longer waits")
	}
}

// The node has yet to leave the announced block, whose replacement may have the log.
func TestAnAnnouncedBlockRefutesNothing(t *testing.T) {
	for _, announced := range []bool{false, true} {
		s := newScene(t, 2, undated)
		if announced {
			s.announce(s.blocks[2].Block(), s.blocks[2].Block())
		}
		suspicion, c := Suspicion{Since: s.now}, s.state.Chain(0)
		s.poll(MaxLag+tick, s.blocks[2])
		if suspicion.Refutes(Finding{Outcome: Absent, Block: c.At(2)}, c, &s.nodes, quietSettlement(s.state, s.now), s.now) == announced {
			t.Errorf("that the block is announced is %v, and so is that it refutes", announced)
		}
	}
}
