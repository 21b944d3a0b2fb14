package judge

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
)

// Settlement has the batch for a moment, and Belay gives no notice. The chain never leaves its block, which is canonical again.
func TestABlockIsValidAgainOnceTheBatchThatDisplacedItIsDropped(t *testing.T) {
	if known.Bug(t, "B14-judge", `cascade/no-late-valid`) {
		return
	}
	s := newStory(t)
	a := s.grow(chainA)
	b := s.grow(chainB, a.log(0))
	rival := s.build(a.parent)
	s.post(rival)
	s.at(0.1).reorganize()
	s.at(11).answer(unsafe, b.log(0))
	s.at(14).post(rival)
	s.at(16).notice(api.CauseSettlementConflict, replacing(a), replacing(b))
	for _, violation := range s.judge().Violations {
		t.Error(violation)
	}
}
