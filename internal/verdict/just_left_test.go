package verdict

import (
	"testing"
	"time"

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

// As above, but X comes and goes while the nodes show nothing new.
func TestNoLogIsAbsentFromABlockThatHasJustEndedAGapInWhatTheNodesShowed(t *testing.T) {
	const blockTime, gap = time.Second, 3 * time.Second
	for name, pass := range map[string]func(s *scene, head *treeBlock){
		"the nodes were stuck": func(s *scene, head *treeBlock) {
			s.nodes.BlockTime = blockTime
			s.eachShows(gap, head, head, head)
		},
		"they were unheard": func(s *scene, _ *treeBlock) { s.now = s.now.Add(gap) },
	} {
		s := newSceneOfThree(t, 2)
		pass(s, s.blocks[2])
		y := s.child(s.blocks[2], s.now)
		s.poll(tick, y, y, y)
		s.othersReport(y)
		absentAfter := func(wait time.Duration) bool {
			s.poll(wait, y, y, y)
			chain, w := s.state.Chain(0), Window{Since: s.now, Now: s.now, ForAnswer: true}
			f := Finding{Outcome: Absent, Block: chain.At(3), Reason: api.ReasonNoSuchLog}
			return f.Confirmed(chain, &s.nodes, quietSettlement(s.state, s.now), w)
		}
		if absentAfter(tick) {
			t.Errorf("%s: the log is absent at once", name)
		}
		if !absentAfter(MaxLag) {
			t.Errorf("%s: the log is not absent once settlement can no longer trail", name)
		}
	}
}
