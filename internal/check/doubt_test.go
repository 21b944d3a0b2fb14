package check

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

func TestNobodysHeldChecksLengthenASequencersPause(t *testing.T) {
	var w waiting
	for _, other := range []common.Hash{{}, {1}} {
		if pause := w.doubt(other, 100_000); pause <= minDoubtPause {
			t.Errorf("100,000 checks are made again after %v", pause)
		}
	}
	if keyed := w.doubt(common.Hash{2}, 1); keyed != minDoubtPause {
		t.Errorf("a sequencer's one check is made again after %v", keyed)
	}
}
