package watch

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// A validator of the release before cannot read the mark.
func TestTheLaterPiecesOfALongBatchAreMarkedOnceTheRulesAllow(t *testing.T) {
	whole := ethrpc.Batch{First: 1, Hashes: make([]common.Hash, 2*maxChainPostedBlocks+1)}
	for rules, marked := range map[safety.Rules]bool{safety.Rules3: false, safety.Rules4: true} {
		pieces := piecesOf(whole, 0, rules)
		if len(pieces) != 3 || countPosted(pieces) != len(whole.Hashes) {
			t.Fatalf("%d pieces have %d blocks", len(pieces), countPosted(pieces))
		}
		for k, piece := range pieces {
			if piece.First != uint64(1+k*maxChainPostedBlocks) || piece.LaterPiece != (marked && k > 0) {
				t.Errorf("by rules %d, piece %d begins at %d, and its mark is %v", rules, k, piece.First, piece.LaterPiece)
			}
		}
	}
}
