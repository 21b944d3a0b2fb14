package transfers

import (
	"errors"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/s3test"
)

// withArchived returns a record whose archive has the transactions of chain 0's blocks with some numbers.
func withArchived(t *testing.T, numbers ...uint64) (r *Record, state *safety.State, store *s3test.Server, blocks []api.ChainBlock) {
	r, state, header := idleRecord(t, 1)
	store = s3test.Start(t)
	var err error
	r.Archive, err = bucket.Open(&store.Archive)
	must(t, err)
	t.Cleanup(r.Archive.Close)
	for _, n := range numbers {
		b := api.ChainBlock{ChainID: state.Chain(0).ID(), Block: api.Block{Number: n, Hash: header.Hash}}
		must(t, r.putObject(t.Context(), state, b, newContents(header, []common.Hash{{byte(n)}}, nil)))
		blocks = append(blocks, b)
	}
	return r, state, store, blocks
}

func TestAnArchivedBlockIsNotBelievedUnderAnothersNameOrOnceChanged(t *testing.T) {
	r, state, store, blocks := withArchived(t, 1, 2)
	if c, err := r.getObject(t.Context(), state, blocks[1]); err != nil || c.Transactions()[0] != (common.Hash{2}) {
		t.Fatalf("a sound object gives %v, %v", c, err)
	}
	files := store.Transactions()
	first, err := os.ReadFile(files[0])
	must(t, err)
	must(t, os.WriteFile(files[1], first, 0o600))
	first[len(first)/2] ^= 1
	must(t, os.WriteFile(files[0], first, 0o600))
	for _, b := range blocks {
		if _, err := r.getObject(t.Context(), state, b); !errors.Is(err, errDamaged) {
			t.Errorf("block %d gives %v", b.Block.Number, err)
		}
	}
}

func TestTheSweepDeletesOnlyWhatIsFinal(t *testing.T) {
	r, state, _, blocks := withArchived(t, 0, 1, 2)
	must(t, r.sweep(t.Context(), state.Chain(0), archiveFolder(state, blocks[0].ChainID), nil))
	for k, b := range blocks {
		if _, err := r.getObject(t.Context(), state, b); (err == nil) != (k > 0) {
			t.Errorf("block %d gives %v", k, err)
		}
	}
}

func TestTheSweepLeavesTheHeightsThatANoticeReplaced(t *testing.T) {
	r, state, store, blocks := withArchived(t, 0)
	must(t, r.sweep(t.Context(), state.Chain(0), archiveFolder(state, blocks[0].ChainID), []fall{{blocks[0].Block, 0}}))
	if len(store.Transactions()) != 1 {
		t.Error("an undone block's transactions are gone")
	}
}
