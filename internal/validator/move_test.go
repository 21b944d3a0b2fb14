package validator

import (
	"os"
	"slices"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// The backup holds the records of seed 156 of baa0000's simulation, and the figures are those that baa0000 drew from them.
// A chain is abandoned by force, a reorganization takes its batch, and it is readmitted.
func TestAMoveFromBaa0000KeepsWhatFollowedAnAbandonedChainsLostBatch(t *testing.T) {
	backup, err := os.Open("testdata/baa0000-lost-batch.backup")
	if err != nil {
		t.Fatal(err)
	}
	defer backup.Close()
	var state *safety.State
	cfg := raftlog.Config{Cluster: "old", Name: "voter", Peer: "127.0.0.1:1", Dir: t.TempDir() + "/log"}
	if err := raftlog.Restore(t.Context(), cfg, backup, func(saved raftlog.Contents) (_ raftlog.Contents, err error) {
		state, err = stateOf(saved)
		return saved, err
	}); err != nil {
		t.Fatal(err)
	}

	var heads []uint64
	for i := range state.Network().Chains {
		if state.Chain(i).Forced() {
			t.Errorf("chain %d has lost its readmit", i)
		}
		for _, level := range api.Levels {
			heads = append(heads, state.Chain(i).Height(level))
		}
	}
	if want := []uint64{12, 12, 7, 3, 12, 12, 7, 0, 6, 6, 1, 1}; !slices.Equal(heads, want) || state.LatestNotice() != 13 {
		t.Errorf("the heads are %v after %d notices, and were %v after 13", heads, state.LatestNotice(), want)
	}
}
