package digest

import (
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

func TestGatheringWaitsOnlyForUndecidedBlocksOfTheSameTimestamps(t *testing.T) {
	w := newWorld(t, 0, 3)
	for chain := range 3 {
		w.publish(chain, 3)
	}
	refuted := func(chain int) finding {
		return finding{record: &safety.Refutation{Chain: uint32(chain), Block: blockOf(chain, 2)}}
	}
	if !moreMayFall(w.state, nil, []finding{refuted(0), refuted(1)}) {
		t.Error("it does not wait for the third chain's block")
	}
	if moreMayFall(w.state, nil, []finding{refuted(0), refuted(1), refuted(2)}) {
		t.Error("it waits for blocks that are refuted, or of other timestamps")
	}
	w.apply(&safety.Digest{Chain: 2, Block: blockOf(2, 2), Parent: blockOf(2, 1).Hash, Time: 2})
	if moreMayFall(w.state, nil, []finding{refuted(0), refuted(1)}) {
		t.Error("it waits for a block whose digest is complete")
	}
}

func TestGatheringDoesNotWaitForTheFallenBlocksReplacement(t *testing.T) {
	w := newWorld(t, 0, 2)
	w.publish(0, 1)
	w.publish(1, 1)
	before, source := w.state, w.state.Chain(0)
	w.apply(&safety.Head{Revision: source.Revision(), Base: blockOf(0, 0), Headers: []safety.Header{{Hash: blockOf(9, 1).Hash, Time: 1}}})
	batch := []finding{{record: &safety.Refutation{Chain: 1, Block: blockOf(1, 1), Source: source.ID(), Lost: blockOf(0, 1)}}}
	if moreMayFall(w.state, []*safety.State{before}, batch) || !moreMayFall(w.state, nil, batch) {
		t.Error("the state from before the notice does not decide what is waited for")
	}
}
