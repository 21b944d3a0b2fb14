package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

// The head changed just as it was polled. The validator cannot tell that from a change just after the poll before.
func TestAForgeryGetsNoRetryUntilItsNodeHasFrozen(t *testing.T) {
	if known.Bug(t, "E5", `a forgery gets retry, though its node is healthy`) {
		return
	}
	s := newScene(t, 1)
	s.nodes.BlockTime = time.Second
	head := s.child(s.blocks[1], s.now)
	s.poll(MaxLag/2, head)
	s.othersReport(head)
	refutedAfter := func(wait time.Duration) bool {
		s.poll(wait, head)
		c, w := s.state.Chain(0), Window{Since: s.now, Now: s.now, ForAnswer: true}
		return Finding{Outcome: Absent, Block: c.At(2)}.Confirmed(c, &s.nodes, quietSettlement(s.state, s.now), w)
	}
	if !refutedAfter(minFrozenAfter - 3*MaxLag/4) {
		t.Fatal("it is not refuted even before the last poll")
	}
	if !refutedAfter(MaxLag / 2) {
		t.Error("a forgery gets retry, though its node is healthy")
	}
}
