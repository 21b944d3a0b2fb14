package sequencer

import (
	"slices"
	"testing"

	"github.com/meridian-network/belay/meridian/internal/history"
)

func TestAFlapMovesBetweenSiblingsAndSparesWhatIsPosted(t *testing.T) {
	n := startNetwork(t, "")
	n.awaitBlock(2)
	n.inject("{do: flap, chain: 0, per_second: 20, for: 4s}")
	from := n.read().head(0).Number
	f := n.await("blocks from after the flap settled", func(f *facts) bool { return f.settled(0) > from+5 })

	flaps := 0
	for i, move := range f.moves[0] {
		if move.Move != history.Flap {
			continue
		}
		flaps++
		left, taken := f.blocks[f.moves[0][i-1].Block.Hash], f.blocks[move.Block.Hash]
		if left == taken || left.Parent != taken.Parent {
			t.Fatalf("it flapped from %s to %s", ref(left), ref(taken))
		}
		for _, block := range f.settlement {
			if block.At < move.At && slices.ContainsFunc(block.Batches, func(b history.Batch) bool { return slices.Contains(b.Hashes, left.Hash) }) {
				t.Fatalf("it flapped away from %s, which was posted", ref(left))
			}
		}
	}
	if flaps < 4 || flaps%2 != 0 {
		t.Errorf("%d flaps, want several, and as many back as forth", flaps)
	}
}
