package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/known"
)

// In each marked test a notice is due before the next block of a slow source. In a twin with the same replies
// it would be false, so the gate waits for that block. journal/gate.md has both worlds.

func TestABatchThatLandsWhileBlocksWaitToReturnDoesNotWaitForSlowSettlement(t *testing.T) {
	s := newStepScene(t, 0, 12*time.Second)
	s.apply(&safety.Rewind{First: s.blocks[3].Block(), Last: s.blocks[3].Block()})
	s.head = s.child(s.blocks[3], s.now)
	s.givesNothing(MaxLag/2, "while they wait")
	s.post(s.blocks[1], s.blocks[2], s.rival(3))
	if record, sentBack := s.gives(2 * MaxLag).(*safety.SendBack); !sentBack {
		t.Errorf("the gate gives %+v", record)
	}
}

func TestAPostedBlockRefutesWithNoSignOfLifeOnlyIfNoneCouldComeInTime(t *testing.T) {
	if known.Bug(t, "C-slow-chain", `with block times of \[12s 12s\], that it refutes should be true`) {
		return
	}
	const quick, slow = quickBlockTime, 12 * time.Second
	for _, blockTimes := range [][2]time.Duration{{quick, slow}, {slow, quick}, {slow, slow}} { // The bug's case is last, so that it hides no other.
		s, want := newStepScene(t, blockTimes[0], blockTimes[1]), blockTimes[0] == blockTimes[1]
		if s.post(s.blocks[1:]...); s.refutes(Finding{Block: s.state.Chain(0).At(1)}, s.now) != want {
			t.Fatalf("with block times of %v, that it refutes should be %v", blockTimes, want)
		}
	}
}

// Settlement drops the batch. The node may have frozen on the rival before the chain built the posted block.
func TestARivalUndoesABlockOfADroppedBatchWithNoSignOfLifeOnlyIfNoneCouldComeInTime(t *testing.T) {
	if known.Bug(t, "C-slow-chain", `with blocks 12s apart, that it falls should be true`) {
		return
	}
	for _, blockTime := range []time.Duration{quickBlockTime, 12 * time.Second} { // The bug's case is last, so that it hides no other.
		s, falls := newScene(t, 1), blockTime > quickBlockTime
		s.nodes.BlockTime = blockTime
		unseen := s.child(s.blocks[1], s.now)
		s.apply(s.posting(s.blocks[1], unseen))
		s.apply(&safety.Digest{Block: unseen.Block(), Parent: unseen.Parent, Time: unseen.Time})
		s.dropBatch()
		if s.shows(s.rebuilt(2), 2*MaxLag); s.state.Chain(0).IsLive(unseen.Block()) == falls {
			t.Fatalf("with blocks %v apart, that it falls should be %v", blockTime, falls)
		}
	}
}

// The chain goes back to a longer branch, and only then is the block that it has left agreed.
func TestANodeThatLeftABlockBeforeItWasAgreedNeedNotMove(t *testing.T) {
	if known.Bug(t, "C-slow-chain", `the block is still live`) {
		return
	}
	s := newScene(t, 3)
	s.nodes.BlockTime = 12 * time.Second
	left := s.child(s.blocks[1], s.now)
	s.poll(tick, left)
	s.poll(tick, s.blocks[3])
	s.othersReport(left)
	if s.shows(s.blocks[3], MaxLag+2*tick); s.state.Chain(0).IsLive(left.Block()) {
		t.Error("the block is still live")
	}
}

// The batch lands just after the chain has left the block, and a consumer draws on it. Settlement's node is healthy, and trails by 0.9 s.
func TestARollbackInvalidatesNoConsumerThatCameJustAfterTheBatch(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.addConsumingChain()
	s.head = s.rebuilt(3)
	s.givesNothing(MaxLag/2, "at first")
	s.spares(s.consume(), MaxLag-LookPace)
}

// Settlement drops the batch, in a block that is followed by one which is slow to be read. The next posts it again, and a consumer comes after that.
func TestAnAbandonedChainsLostBatchInvalidatesNoConsumerThatCameAfterItsReturn(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.addConsumingChain()
	for _, b := range s.blocks[1:] { // Otherwise the consumer would wait for the chain, and fall by the abandon itself.
		s.apply(&safety.Digest{Block: b.Block(), Parent: b.Parent, Time: b.Time})
	}
	unpostedFalls["an abandoned chain's lost batch"](s)
	blocks := s.grow(s.settlementHead, 2)
	s.settlementHead = blocks[1]
	s.givesNothing(2*MaxLag, "while the first is read")
	s.settlementHead = blocks[2]
	s.givesNothing(MaxLag+tick, "while both are")
	consumer := s.consume()
	s.record(blocks[1])
	s.spares(consumer, MaxLag)
}

// Settlement reorganizes, and the second of its new blocks posts the batch again. Two nodes are healthy, of which one gets both blocks half a second late.
func TestAReorganizationIsNotRecordedOnlyAsFarAsANodeThatLagsHasIt(t *testing.T) {
	s := newStepScene(t, 0, 0)
	branch := s.grow(s.settlementHead, 2)
	for _, b := range s.blocks[1:] {
		s.apply(&safety.Digest{Block: b.Block(), Parent: b.Parent, Time: b.Time})
	}
	s.post(s.blocks[1:]...)
	agreed, nodes, gate := AgreedSettlement(s.state), &Nodes{Agree: 2, Readings: unread(3)}, new(Gate)
	answer := func(heads ...*treeBlock) safety.Record {
		s.now = s.now.Add(LookPace)
		for k, head := range heads {
			nodes.Readings[k] = read(nodes.Readings[k], head, agreed, s.now)
		}
		return gate.Settlement(s.state, nodes, s.now).Record
	}
	answer(s.settlementHead, s.settlementHead, s.settlementHead)
	for range 5 {
		if record := answer(branch[2], s.settlementHead, branch[1]); record != nil {
			if s.apply(record); s.state.Chain(0).Height(api.CrossSafe) < 3 {
				t.Fatalf("the third node has had cross-safe fall, with %d notice", s.state.LatestNotice())
			}
		}
	}
	if record, _ := answer(branch[2], branch[2], branch[1]).(*safety.Settlement); record == nil || len(record.Blocks) != 2 {
		t.Errorf("once two have them, the gate gives %+v", record)
	}
}

// A move that was not watched is dated from the last reply before it. The chain builds nothing more, as when its sequencer dies.
func TestANodeThatReturnsOnANewBlockIsNotFrozenBeforeThatBlockIsOld(t *testing.T) {
	if known.Bug(t, "C-returned-node", `it counts as frozen 3s after its head was built`) {
		return
	}
	s := newScene(t, 1)
	s.nodes.BlockTime = 2 * time.Second
	s.now = s.now.Add(5 * time.Second)
	head := s.child(s.blocks[1], s.now)
	if s.shows(head, 2*time.Second); !s.heardForAnswers() {
		t.Fatal("it is not heard on its return")
	}
	if s.shows(head, time.Second+tick); !s.heardForAnswers() {
		t.Error("it counts as frozen 3s after its head was built")
	}
}
