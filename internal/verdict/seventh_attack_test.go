package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

// The chain's node is so far away that each validator hears it for only part of the time, and takes a peer to hear it better for the rest.
func TestAnAnnouncementFallsThoughEachValidatorHearsItsChainOnlyInTurn(t *testing.T) {
	s := newStepScene(t, 0, 0)
	throughout := s.now.Add(time.Hour)
	s.head, s.settlement.Peers = nil, &Peers{All: throughout, Most: throughout, Sight: []uint8{fullSight}}
	s.givesNothing(MaxLag, "before the announcement")
	s.apply(&safety.Announce{First: s.blocks[3].Block(), Last: s.blocks[3].Block()})
	for range 4 {
		s.givesNothing(3*MaxLag/5, "while a peer hears the node better")
		if s.head = s.blocks[3]; s.await(MaxLag/5) != nil {
			return
		}
		if s.head = nil; s.await(7*MaxLag/5) != nil {
			return
		}
	}
	t.Error("there is no record after 9 s")
}
