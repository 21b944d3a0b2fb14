package safety_test

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/safety"
)

// TestCheckpointFormatIsPinned fails if the format changes. Clusters hold such
// bytes, so a change needs a new version, and a way to read the old one.
func TestCheckpointFormatIsPinned(t *testing.T) {
	const path = "testdata/checkpoint-v2"
	state := busyScript(t).state
	if flag.Lookup("rewrite").Value.String() == "true" {
		if err := os.WriteFile(path, state.Checkpoint(), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	pinned, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	restored, err := safety.Restore(pinned)
	if err != nil || restored.Fingerprint() != state.Fingerprint() || !bytes.Equal(pinned, state.Checkpoint()) {
		t.Errorf("%s no longer holds the state that wrote it: %v", path, err)
	}
}

func TestCheckpointOfVersion1IsRead(t *testing.T) {
	old, err := os.ReadFile("testdata/checkpoint-v1")
	if err != nil {
		t.Fatal(err)
	}
	state, err := safety.Restore(old)
	if err != nil {
		t.Fatal(err)
	}
	chains := describeChains(state)
	want := []string{
		"A: A1 finalized, A2 cross-safe, A3' local-unsafe; posted to A3'",
		"B: B1 finalized, B2 cross-safe, B3 invalid; owes a rebuild on B2 (notice 1)",
		"C: C1 finalized, C2 cross-unsafe, C4 local-unsafe",
	}
	if !slices.Equal(chains, want) || len(state.HaltsInForce()) != 1 || state.Chain(1).LastNotice() != state.LatestNotice() {
		t.Errorf("it holds %q, %d halts and %d notices", chains, len(state.HaltsInForce()), state.LatestNotice())
	}
}

// The records were written by the version before, and so was the checkpoint, just before the last
// of them. That one closes a circle, through edges that do not name their source block.
func TestRecordsOfVersion1GiveTheSameState(t *testing.T) {
	text, err := os.ReadFile("testdata/records-v1")
	checkpoint, checkpointErr := os.ReadFile("testdata/checkpoint-v1-with-edges")
	restored, restoreErr := safety.Restore(checkpoint)
	if err := errors.Join(err, checkpointErr, restoreErr); err != nil {
		t.Fatal(err)
	}
	lines := strings.Fields(string(text))
	for state, lines := range map[*safety.State][]string{new(safety.State): lines, restored: lines[len(lines)-1:]} {
		for _, line := range lines {
			record, err := safety.Decode(common.Hex2Bytes(line))
			if err != nil {
				t.Fatal(err)
			}
			state, _ = state.Apply(record) // Two of the halts were refused then too.
		}
		want := []string{
			"A: A1 finalized, A2 cross-safe, A3 invalid; owes a rebuild on A2 (notice 2)",
			"B: B1 finalized, B2 cross-unsafe, B3 invalid; owes a rebuild on B2 (notice 2)",
			"C: C1 finalized, C2 invalid; owes a rebuild on C1 (notice 1)",
			"D: at its anchor",
		}
		if got := describeChains(state); !slices.Equal(got, want) || len(state.Halts()) != 1 {
			t.Errorf("%d records give %q and %d halts", len(lines), got, len(state.Halts()))
		}
	}
}

func TestDamagedCheckpointIsRefused(t *testing.T) {
	checkpoint := busyScript(t).state.Checkpoint()
	for k := range checkpoint {
		flipped := bytes.Clone(checkpoint)
		flipped[k] ^= 1 << (k % 8)
		want := "damaged"
		if k == 0 {
			want = "version"
		}
		if _, err := safety.Restore(flipped); err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("a flip in byte %d: got %v", k, err)
		}
		if _, err := safety.Restore(checkpoint[:k]); err == nil && k > 0 {
			t.Fatalf("the first %d bytes were taken for a checkpoint", k)
		}
	}
	if state, err := safety.Restore(new(safety.State).Checkpoint()); err != nil || state.Network() != nil {
		t.Errorf("the zero state: %v", err)
	}
}
