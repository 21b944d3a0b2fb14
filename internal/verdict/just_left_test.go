package verdict

import (
	"testing"

	"github.com/meridian-network/belay/api"
)

// The chain shows X, which is not agreed because the block that it replaces has yet to fall. It posts X, drops it and builds Y.
// Settlement's nodes are healthy, and may take a second to show that batch. X would then have been canonical all along.
func TestNoLogIsAbsentFromABlockThatHasJustReplacedOneThatWasNeverAgreed(t *testing.T) {
	for name, c := range map[string]struct {
		showX    int
		absentAt bool
	}{"every node showed it": {3, false}, "only a liar did": {1, true}, "none did": {0, true}} {
		s := newSceneOfThree(t, 2)
		head := s.blocks[2]
		x, y := s.child(head, s.now), s.child(head, s.now)
		before := []*treeBlock{head, head, head}
		for k := range c.showX {
			before[2-k] = x
		}
		s.poll(tick, before...)
		s.poll(tick, y, y, y)
		s.othersReport(y)
		absent := func() bool {
			chain := s.state.Chain(0)
			f := Finding{Outcome: Absent, Block: chain.At(3), Reason: api.ReasonNoSuchLog}
			return f.Confirmed(chain, &s.nodes, quietSettlement(s.state, s.now), Window{Since: s.now, Now: s.now, ForAnswer: true})
		}
		if s.poll(tick, y, y, y); absent() && !c.absentAt {
			t.Errorf("%s: the log is absent at once", name)
		} else if !absent() && c.absentAt {
			t.Errorf("%s: a forgery gets retry", name)
		}
		if s.poll(MaxLag, y, y, y); !absent() {
			t.Errorf("%s: the log is not absent once settlement can no longer trail", name)
		}
	}
}
