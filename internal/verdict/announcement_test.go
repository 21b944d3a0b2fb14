package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// announcedToReplicas has three nodes on block 3, none of them marked. An announcement comes from block 2 to a block 5 that none has shown.
func announcedToReplicas(t *testing.T) *scene {
	s := newScene(t, 3)
	s.nodes = Nodes{Agree: 2, Readings: unread(3)}
	s.allShow(2*MaxLag, s.blocks[3])
	s.announce(s.blocks[2].Block(), api.Block{Number: 5})
	return s
}

func (s *scene) allShow(span time.Duration, head *treeBlock) { s.eachShows(span, head, head, head) }

// The announcement is true: the chain has dropped block 3 too, and its nodes keep the old branch until a rival comes.
func TestWithNoNodeMarkedAnAnnouncementOfAnUnseenBlockCountsThoughItsChainBuildsNothing(t *testing.T) {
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

// The announcement is true, and the sequencer has died since.
func TestWithTheSequencersNodeDeadAnAnnouncementOfAnUnseenBlockCountsThoughItsChainBuildsNothing(t *testing.T) {
	s := announcedToReplicas(t)
	s.nodes.BlockTime = 2 * time.Second
	s.replicasShow(2*MaxLag, s.blocks[3])
	s.want(s.blocks[1], 1)
}

func (s *scene) announce(first, last api.Block) {
	s.apply(&safety.Announce{First: first, Last: last, Number: s.state.Chain(0).LastAnnouncement() + 1})
}

func TestAnAnnouncementFallsWhateverTheNodeShowsButAChildOfItsLast(t *testing.T) {
	for name, head := range map[string]func(*stepScene) *treeBlock{
		"nothing":              func(*stepScene) *treeBlock { return nil },
		"the last":             func(s *stepScene) *treeBlock { return s.blocks[3] },
		"a child of the first": func(s *stepScene) *treeBlock { return s.rival(2) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStepScene(t, 0, 0)
			s.announce(s.blocks[1].Block(), s.blocks[3].Block())
			s.head = head(s)
			s.givesNothing(MaxLag, "while settlement's node may trail")
			s.apply(s.gives(3 * tick))
			s.want(s.blocks[0], 1)
		})
	}
	s := newStepScene(t, 0, 0)
	s.announce(s.blocks[1].Block(), s.blocks[3].Block())
	s.head = s.child(s.head, s.now)
	s.givesNothing(forEver, "once the last has a child")
	s.want(s.head, 0)
}

// Settlement had dropped the batch before the chain dropped the block, and its node trails.
func TestAnAnnouncementOfAPostedBlockCountsIfItsBatchProvesDropped(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.post(s.blocks[1:]...)
	s.announce(s.blocks[3].Block(), s.blocks[3].Block())
	s.givesNothing(MaxLag/2, "while the block is posted")
	s.dropBatch()
	s.apply(s.gives(MaxLag))
	s.want(s.blocks[2], 2)
}

func TestAfterARestoreAnAnnouncementWaitsUntilItsChainHasBeenRead(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.apply(&safety.Restored{NoticeBase: 1})
	s.apply(s.state.Confirmation())
	head, _, revision := s.state.SettlementHeads()
	s.apply(&safety.Settlement{Revision: revision, Base: head, Whole: true})
	s.announce(s.blocks[3].Block(), s.blocks[3].Block())
	s.head = nil
	s.givesNothing(forEver, "while the block may have a child")
}
