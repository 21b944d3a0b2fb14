package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/known"
)

// announcedToReplicas has three nodes on block 3, none of them marked. An announcement comes from block 2 to a block 5 that none has shown.
func announcedToReplicas(t *testing.T) *scene {
	s := newScene(t, 3)
	s.nodes = Nodes{Agree: 2, Readings: unread(3)}
	s.allShow(2*MaxLag, s.blocks[3])
	s.apply(&safety.Announce{First: s.blocks[2].Block(), Last: api.Block{Number: 5}, Newest: s.state.Newest()})
	return s
}

func (s *scene) allShow(span time.Duration, head *treeBlock) { s.eachShows(span, head, head, head) }

// The chain may have dropped blocks 2 to 5, gone back to block 2, and built block 3, all before the announcement came. Its next blocks tell.
func TestWithNoNodeMarkedALateAnnouncementFellsNoBranchThatWasBuiltSince(t *testing.T) {
	for _, rebuilt := range []bool{true, false} {
		s := announcedToReplicas(t)
		s.allShow(2*MaxLag, s.blocks[3])
		s.want(s.blocks[3], 0)
		next, notices := s.grow(s.blocks[3], 2)[2], uint64(0)
		if !rebuilt {
			next, notices = s.child(s.blocks[1], s.now), 1
		}
		s.allShow(MaxLag/2, next)
		s.want(next, notices)
		s.allShow(2*momentAge, next)
		s.want(next, notices)
	}
}

// The announcement is true: the chain has dropped block 3 too, and its nodes keep the old branch until a rival comes.
func TestWithNoNodeMarkedAnAnnouncementOfAnUnseenBlockCountsThoughItsChainBuildsNothing(t *testing.T) {
	if known.Bug(t, "C-announce-ignored", `is agreed after 0 notices`) {
		return
	}
	s := announcedToReplicas(t)
	s.allShow(10*time.Second, s.blocks[3])
	s.want(s.blocks[1], 1)
}

// The announcement is late, and only the replicas are heard. They would show the same if it were true, and it must then count.
func TestALateAnnouncementFellsNoNewBranchThoughTheSequencersNodeIsDead(t *testing.T) {
	if known.Bug(t, "B-late-announcement", `is agreed after 1 notices`) {
		return
	}
	s := announcedToReplicas(t)
	s.nodes.Sequencer = true
	for range 3 * MaxLag / tick {
		s.now = s.now.Add(tick)
		for k := 1; k < 3; k++ {
			s.nodes.Readings[k] = read(s.nodes.Readings[k], s.blocks[3], s.agreed(), s.now)
		}
		if record := s.rule().Record; record != nil {
			s.state, _ = s.state.Apply(record)
		}
	}
	s.want(s.blocks[3], 0)
}
