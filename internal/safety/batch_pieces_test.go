package safety_test

import (
	"fmt"
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

// piece posts some of chain A's blocks.
func piece(first, last uint64, later bool) safety.Batch {
	batch := safety.Batch{First: first, Parent: nameAt(0, 0, first-1).Hash, LaterPiece: later}
	for n := first; n <= last; n++ {
		batch.Hashes = append(batch.Hashes, nameAt(0, 0, n).Hash)
	}
	return batch
}

// withSoundBlocks returns a state in which chain A has so many.
func withSoundBlocks(t *testing.T, count uint64) *bare {
	b := newBare(t)
	b.must(b.head(0, 0, count))
	for n := uint64(1); n <= count; n++ {
		b.must(&safety.Digest{Block: nameAt(0, 0, n), Parent: nameAt(0, 0, n-1).Hash, Time: 1 + n})
	}
	return b
}

// postInTurn adds a settlement block. Each of its batches comes in a record of its own, after a restart.
func (b *bare) postInTurn(final bool, batches ...safety.Batch) {
	b.Helper()
	base, _, revision := b.state.SettlementHeads()
	in := nameAt(settlementChain, 0, base.Number+1)
	record := &safety.Settlement{
		Revision: revision, Base: base, Blocks: []safety.SettlementBlock{{Hash: in.Hash, Omitted: []uint32{0}}},
	}
	if final {
		record.Finalized = in
	}
	b.must(record)
	for k := range batches {
		var err error
		if b.state, err = safety.Restore(b.state.Checkpoint()); err != nil {
			b.Fatal(err)
		}
		b.must(&safety.Postings{In: in, Skipped: uint64(k), Batches: batches[k : k+1], More: k+1 < len(batches)})
	}
}

// A1 and A2 are settled. With finality, the core has forgotten each piece by the time that the next one comes.
func TestABatchInPiecesCountsAsItWouldWhole(t *testing.T) {
	for name, c := range map[string]struct {
		batches []safety.Batch
		settled uint64
	}{
		"it extends nothing":   {[]safety.Batch{piece(1, 2, false), piece(3, 4, true), piece(5, 6, true)}, 2},
		"it extends the head":  {[]safety.Batch{piece(3, 4, false), piece(5, 6, true), piece(7, 8, true)}, 8},
		"it repeats its block": {[]safety.Batch{piece(3, 4, false), piece(3, 4, false), piece(5, 6, true)}, 4},
		"another batch counts": {[]safety.Batch{piece(1, 2, false), piece(3, 4, true), piece(3, 3, false)}, 3},
	} {
		for _, final := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, final %v", name, final), func(t *testing.T) {
				b := withSoundBlocks(t, 8)
				b.postInTurn(final, piece(1, 2, false))
				b.postInTurn(final, c.batches...)
				heads := b.state.Chain(0).Heads()
				if heads.CrossSafe.Number != c.settled || (final && heads.Finalized.Number != c.settled) {
					t.Errorf("%v is cross-safe and %v finalized, want block %d", heads.CrossSafe, heads.Finalized, c.settled)
				}
			})
		}
	}
}

func TestALaterPieceCountsIfTheAnchorEndsThePieceBefore(t *testing.T) {
	b := withSoundBlocks(t, 2)
	upToAnchor := safety.Batch{}
	upToAnchor.Hashes = append(upToAnchor.Hashes, nameAt(0, 0, 0).Hash)
	b.postInTurn(true, upToAnchor, piece(1, 2, true))
	if final := b.state.Chain(0).Heads().Finalized; final.Number != 2 {
		t.Errorf("%v is finalized, want block 2", final)
	}
}
