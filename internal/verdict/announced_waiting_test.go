package verdict

import "testing"

// The node has yet to leave the announced block, whose replacement may have the log.
func TestAnAnnouncedBlockRefutesNothing(t *testing.T) {
	for _, announced := range []bool{false, true} {
		s := newScene(t, 2, spared)
		if announced {
			s.announce(s.blocks[2].Block(), s.blocks[2].Block())
		}
		suspicion, c := Suspicion{Since: s.now}, s.state.Chain(0)
		s.poll(MaxLag+tick, s.blocks[2])
		if suspicion.Refutes(Finding{Outcome: Absent, Block: c.At(2)}, c, &s.nodes, quietSettlement(s.state, s.now.Add(readLate)), s.now) == announced {
			t.Errorf("that the block is announced is %v, and so is that it refutes", announced)
		}
	}
}
