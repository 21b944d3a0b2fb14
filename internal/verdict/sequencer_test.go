package verdict

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// The chain drops blocks 2 to 4. Block 2 is posted, block 3 has just come, and no node has shown block 4.
func TestARiseFromBeforeAnAnnouncementVouchesForNothing(t *testing.T) {
	s := newSceneOfThree(t, 2)
	s.apply(s.posting(s.blocks[1:]...))
	top := s.child(s.blocks[2], s.now)
	s.allShow(tick, top)
	s.want(top, 0)
	s.announce(s.blocks[2].Block(), api.Block{Number: 4})
	s.nodes.Announced = Learnt{1, s.now}
	if s.poll(tick, s.blocks[1], top, top); s.nodes.sequencerMayHold(s.agreed(), s.now) >= top.Number {
		t.Fatal("block 3 still supports an answer")
	}
	s.poll(2*MaxLag, s.blocks[1], top, top)
	next := s.child(top, s.now)
	if s.poll(tick, s.blocks[1], next, next); s.nodes.sequencerMayHold(s.agreed(), s.now) < top.Number {
		t.Error("it supports none, though the replicas have built on it since")
	}
}

// replicatedSource is a source whose two replicas are polled, and show its head. Its sequencer's node is not.
type replicatedSource struct{ *sourceChain }

func (c replicatedSource) shows(node int, head *treeBlock) {
	c.own.Readings[node] = read(c.own.Readings[node], head, AgreedChain(c.state.Chain(1)), c.now)
}

// Nodes implements [Readings].
func (c replicatedSource) Nodes(chain int) *Nodes {
	if chain == 0 {
		return &c.nodes
	}
	c.shows(1, c.head)
	c.shows(2, c.head)
	return &c.own
}

// The source drops its block, and its sequencer's node goes down. The consumer's chain leaves its posted block 3.
func TestAPostedBlockIsNoProofWhileItsSourcesSequencerWasLastSeenBelowIt(t *testing.T) {
	s := newStepScene(t, 0, 0)
	source := replicatedSource{s.addSourceChain()}
	source.own, s.settlement.Chains.Readings = Nodes{Agree: 2, Sequencer: true, Readings: unread(3)}, source
	source.link()
	for _, head := range []*treeBlock{source.first, source.first.parent} {
		source.shows(0, head)
		source.Nodes(1)
		s.look()
	}
	s.post(s.blocks[1:]...)
	s.head = s.rival(3)
	seen := &Suspicion{Since: s.now}
	s.givesNothing(5*MaxLag, "while block 3 may be doomed")
	s.wantProof(Finding{Block: s.state.Chain(0).At(3)}, seen, false)

	source.head = s.child(source.first, s.now) // Another sequencer has taken over.
	s.gives(2 * MaxLag)
}

// The sequencer goes back to block 2 by way of a sibling, and builds nothing. Its replicas keep block 3.
func TestTheTimeOnASiblingCountsTowardsALowHead(t *testing.T) {
	s := newSceneOfThree(t, 3)
	top := s.blocks[3]
	s.eachShows(lowHeadLasts-2*MaxLag, s.child(s.blocks[1], s.now), top, top)
	for range (2*MaxLag)/tick + 2 {
		s.poll(tick, s.blocks[2], top, top)
	}
	if held := s.nodes.sequencerMayHold(s.agreed(), s.now); held != 2 {
		t.Errorf("after 8 s, the blocks up to %d support an answer", held)
	}
	s.eachShows(2*tick, s.blocks[2], top, top)
	s.want(s.blocks[2], 1)
}

func TestASiblingOfThePostedHeadIsALowHead(t *testing.T) {
	s := newSceneOfThree(t, 3)
	s.apply(s.posting(s.blocks[1:3]...))
	top := s.blocks[3]
	s.eachShows(lowHeadLasts-2*MaxLag, s.child(s.blocks[1], s.now), top, top)
	for range (2*MaxLag)/tick + 2 {
		s.poll(tick, s.blocks[2], top, top)
	}
	if held := s.nodes.sequencerMayHold(s.agreed(), s.now); held != 2 {
		t.Errorf("after 8 s, the blocks up to %d support an answer", held)
	}
	s.eachShows(2*tick, s.blocks[2], top, top)
	s.want(s.blocks[2], 1)
}

func TestAnOutageOnASiblingKeepsNoDroppedBlockValid(t *testing.T) {
	s := newSceneOfThree(t, 3)
	top, sibling := s.blocks[3], s.child(s.blocks[1], s.now)
	s.eachShows(4*MaxLag, sibling, top, top)
	s.poll(2*MaxLag, sibling, top, top)
	s.eachShows(2*MaxLag+2*tick, sibling, top, top)
	if held := s.nodes.sequencerMayHold(s.agreed(), s.now); held != 1 {
		t.Errorf("after 8 s, the blocks up to %d support an answer", held)
	}
}

func TestASequencersNodeBelowFinalityIsOnNoSibling(t *testing.T) {
	s := newSceneOfThree(t, 4)
	s.apply(s.posting(s.blocks[1:4]...))
	s.digestPosted()
	head, _, revision := s.state.SettlementHeads()
	s.apply(&safety.Settlement{Revision: revision, Base: head, Finalized: head})
	top := s.blocks[4]
	s.eachShows(2*MaxLag, s.blocks[1], top, top)
	if held := s.nodes.sequencerMayHold(s.agreed(), s.now); held != 4 {
		t.Errorf("only the blocks up to %d support an answer", held)
	}
}
