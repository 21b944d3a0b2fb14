package verdict

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// The chain has gone back to the first announced block and built on it, which its node shows throughout. The validator
// is paused while the announcement waits. As it wakes, its last reading is too old to count, and the next has yet to come.
func TestAnAnnouncementThatTheNodesHoldBackOutlastsAPause(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.apply(&safety.Announce{First: s.blocks[2].Block(), Last: api.Block{Number: 5}})
	s.givesNothing(2*MaxLag, "while the node is heard")
	s.now, s.head = s.now.Add(MaxLag*3/2), nil
	s.givesNothing(MaxLag/2, "as it wakes")
	s.head = s.blocks[3]
	s.givesNothing(3*MaxLag, "once the node is heard again")
}
