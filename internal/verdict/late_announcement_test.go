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

// replicasShow is [scene.allShow], but the first node is the sequencer's, and is dead.
func (s *scene) replicasShow(span time.Duration, head *treeBlock) {
	s.nodes.Sequencer = true
	for range span / tick {
		s.now = s.now.Add(tick)
		for k := 1; k < 3; k++ {
			s.nodes.Readings[k] = read(s.nodes.Readings[k], head, s.agreed(), s.now)
		}
		if record := s.rule().Record; record != nil {
			s.state, _ = s.state.Apply(record)
		}
	}
}

// The announcement is late, only the replicas are heard, and the chain stalls. They would show the same if it were true.
func TestALateAnnouncementFellsNoNewBranchThoughTheSequencersNodeIsDead(t *testing.T) {
	s := announcedToReplicas(t)
	s.replicasShow(10*time.Second, s.blocks[3])
	s.want(s.blocks[3], 0)
}

func TestWithTheSequencersNodeDeadItsReplicasNextBlockShowsThatAnAnnouncementIsLate(t *testing.T) {
	s := announcedToReplicas(t)
	s.nodes.BlockTime = 2 * time.Second
	s.replicasShow(3*MaxLag, s.blocks[3])
	s.want(s.blocks[3], 0)
	next := s.grow(s.blocks[3], 2)
	s.replicasShow(6*MaxLag, next[1])
	s.replicasShow(3*MaxLag, next[2])
	s.want(next[2], 0)
}

// The announcement is true, and the sequencer has died since.
func TestWithTheSequencersNodeDeadAnAnnouncementOfAnUnseenBlockCountsThoughItsChainBuildsNothing(t *testing.T) {
	if known.Bug(t, "C-announce-ignored", `is agreed after 0 notices`) {
		return
	}
	s := announcedToReplicas(t)
	s.nodes.BlockTime = 2 * time.Second
	s.replicasShow(3*MaxLag, s.blocks[3])
	s.want(s.blocks[3], 0)
	s.replicasShow(2*MaxLag, s.blocks[3])
	s.want(s.blocks[1], 1)
}

// The announcement is true, and the replicas keep the old branch. The sequencer's low head ends the wait in time.
func TestALowHeadBearsOutAnAnnouncementOfAnUnseenBlock(t *testing.T) {
	s := announcedToReplicas(t)
	s.nodes.Sequencer = true
	s.eachShows(10*time.Second, s.blocks[1], s.blocks[3], s.blocks[3])
	s.want(s.blocks[1], 1)
}

// The new block is not agreed, as the announcement keeps it out while it waits.
func TestALateAnnouncementFellsNothingThoughItComesBeforeTheNewBlockIsAgreed(t *testing.T) {
	for _, marked := range []bool{true, false} {
		s := newScene(t, 3)
		s.nodes = Nodes{Agree: 2, Sequencer: marked, Readings: unread(3)}
		s.allShow(2*MaxLag, s.blocks[3])
		s.apply(&safety.Announce{First: s.blocks[3].Block(), Last: api.Block{Number: 5}, Newest: s.state.Newest()})
		next := s.grow(s.blocks[3], 2)
		s.allShow(3*MaxLag, next[1])
		s.want(s.blocks[3], 0)
		s.allShow(MaxLag, next[2])
		s.want(next[2], 0)
	}
}

// Another chain's head may wait for blocks that are closed, and that chain's low head for this one's.
func TestALowHeadClosesNoBlockThatTheReplicasHaveBuiltOn(t *testing.T) {
	s := newScene(t, 3)
	s.nodes = Nodes{Agree: 2, Sequencer: true, Readings: unread(3)}
	s.allShow(2*MaxLag, s.blocks[3])
	look := func(span time.Duration, replicas *treeBlock) (closed uint64) {
		for range span / tick {
			s.poll(tick, s.blocks[2], replicas, replicas)
			closed = s.rule().Closed
		}
		return closed
	}
	if look(dipLasts+MaxLag/2, s.blocks[3]) != 3 {
		t.Fatal("the low head closes nothing")
	}
	if look(MaxLag/2, s.child(s.blocks[3], s.now)) != 0 {
		t.Error("the block stays closed, though it cannot fall")
	}
}
