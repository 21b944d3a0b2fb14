package digest

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

func (w *world) moreMayFall(batch []finding) bool {
	w.pass(time.Millisecond)
	return w.validators[0].moreMayFall(w.state, batch)
}

func TestGatheringWaitsOnlyForUndecidedBlocksOfTheSameTimestamps(t *testing.T) {
	w := newWorld(t, 1, 3)
	for chain := range 3 {
		w.publish(chain, 3)
	}
	refuted := func(chain int) finding {
		return finding{record: &safety.Refutation{Chain: uint32(chain), Block: blockOf(chain, 2)}}
	}
	if !w.moreMayFall([]finding{refuted(0), refuted(1)}) {
		t.Error("it does not wait for the third chain's block")
	}
	if w.moreMayFall([]finding{refuted(0), refuted(1), refuted(2)}) {
		t.Error("it waits for blocks that are refuted, or of other timestamps")
	}
	w.apply(&safety.Digest{Chain: 2, Block: blockOf(2, 2), Parent: blockOf(2, 1).Hash, Time: 2})
	if w.moreMayFall([]finding{refuted(0), refuted(1)}) {
		t.Error("it waits for a block whose digest is complete")
	}
}

func TestGatheringDoesNotWaitForTheFallenBlocksReplacement(t *testing.T) {
	for _, consumerIsLate := range []bool{false, true} {
		w := newWorld(t, 1, 2)
		w.publish(0, 1)
		if !consumerIsLate {
			w.publish(1, 1)
		}
		w.pass(time.Millisecond)
		w.apply(&safety.Rewind{First: blockOf(0, 1), Last: blockOf(0, 1)})
		w.apply(&safety.Head{Revision: w.state.Chain(0).Revision(), Base: blockOf(0, 0), Headers: []safety.Header{{Hash: blockOf(9, 1).Hash, Time: 1}}})
		if consumerIsLate {
			w.publish(1, 1)
		}
		batch := []finding{{record: &safety.Refutation{Chain: 1, Block: blockOf(1, 1), Source: w.state.Chain(0).ID(), Lost: blockOf(0, 1)}}}
		if w.moreMayFall(batch) != consumerIsLate {
			t.Errorf("with a late consumer %t, it waits: %t", consumerIsLate, !consumerIsLate)
		}
	}
}
