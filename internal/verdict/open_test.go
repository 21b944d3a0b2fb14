package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/known"
)

// In each of these a notice is due before the next block of a slow source. In a twin with the same replies
// it would be false, so the gate waits for that block. journal/gate.md has both worlds.

func TestABatchThatLandsWhileBlocksWaitToReturnDoesNotWaitForSlowSettlement(t *testing.T) {
	if known.Bug(t, "C-slow-settlement", `the gate gives nothing in 2s`) {
		return
	}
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
	for blockTimes, want := range map[[2]time.Duration]bool{{quick, slow}: false, {slow, quick}: false, {slow, slow}: true} {
		s := newStepScene(t, blockTimes[0], blockTimes[1])
		if s.post(s.blocks[1:]...); s.refutes(Finding{Block: s.state.Chain(0).At(1)}, s.now) != want {
			t.Errorf("with block times of %v, that it refutes should be %v", blockTimes, want)
		}
	}
}

// Settlement drops the batch. The node may have frozen on the rival before the chain built the posted block.
func TestARivalUndoesABlockOfADroppedBatchWithNoSignOfLifeOnlyIfNoneCouldComeInTime(t *testing.T) {
	if known.Bug(t, "C-slow-chain", `with blocks 12s apart, that it falls should be true`) {
		return
	}
	for blockTime, falls := range map[time.Duration]bool{quickBlockTime: false, 12 * time.Second: true} {
		s := newScene(t, 1)
		s.nodes.BlockTime = blockTime
		unseen := s.child(s.blocks[1], s.now)
		s.apply(s.posting(s.blocks[1], unseen))
		s.apply(&safety.Digest{Block: unseen.Block(), Parent: unseen.Parent, Time: unseen.Time})
		s.reorganize()
		if s.shows(s.child(s.blocks[1], s.now), 2*MaxLag); s.state.Chain(0).IsLive(unseen.Block()) == falls {
			t.Errorf("with blocks %v apart, that it falls should be %v", blockTime, falls)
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
