package safety_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/safety"
)

func restoreFile(t *testing.T, path string) *safety.State {
	t.Helper()
	old, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	state, err := safety.Restore(old)
	if err != nil {
		t.Fatal(err)
	}
	return state
}

// Each was written by its own version. In the second, a batch was waiting for its trial, and now waits to displace blocks.
func TestCheckpointsOfEarlierVersionsAreRead(t *testing.T) {
	for path, want := range map[string][]string{
		"testdata/checkpoint-v1": {
			"A: A1 finalized, A2 cross-safe, A3' local-unsafe; posted to A3'; unread from A3'",
			"B: B1 finalized, B2 cross-safe, B3 invalid; owes a rebuild on B2 (notice 1)",
			"C: C1 finalized, C2 cross-unsafe, C4 local-unsafe",
		},
		"testdata/checkpoint-v2": {
			"A: A1 finalized, A2 cross-safe, A3' local-unsafe; posted to A3'; unread from A3'",
			"B: B1 finalized, B2 cross-safe, B3 invalid; batches missing; owes a rebuild on B2 (notice 1)",
			"C: C1 finalized, C2 cross-unsafe, C4 local-unsafe; in conflict with C2'",
		},
	} {
		state := restoreFile(t, path)
		chains := describeChains(state)
		if !slices.Equal(chains, want) || len(state.HaltsInForce()) != 1 || state.Chain(1).LastNotice() != state.LatestNotice() {
			t.Errorf("%s holds %q, %d halts and %d notices", path, chains, len(state.HaltsInForce()), state.LatestNotice())
		}
		survives(t, state, &safety.Restored{NoticeBase: 1000})
	}
}

func oldRecords(t *testing.T) (records [][]byte) {
	text, err := os.ReadFile("testdata/records-v1")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.FieldsSeq(string(text)) {
		records = append(records, common.Hex2Bytes(line))
	}
	return records
}

// The checkpoint was written just before the last of the old records. That one closes a circle, through edges that do not name their source block.
func TestEdgesOfVersion1StillCloseACircle(t *testing.T) {
	records := oldRecords(t)
	last, err := safety.Decode(records[len(records)-1])
	if err != nil {
		t.Fatal(err)
	}
	state := mustApply(t, restoreFile(t, "testdata/checkpoint-v1-with-edges"), last)
	want := []string{
		"A: A1 finalized, A2 cross-safe, A3 invalid; owes a rebuild on A2 (notice 2)",
		"B: B1 finalized, B2 cross-unsafe, B3 invalid; owes a rebuild on B2 (notice 2)",
		"C: C1 finalized, C2 invalid; owes a rebuild on C1 (notice 1)",
		"D: at its anchor",
	}
	if got := describeChains(state); !slices.Equal(got, want) || len(state.Halts()) != 1 {
		t.Errorf("that gives %q and %d halts", got, len(state.Halts()))
	}
}

// To skip a record that an earlier version applied, or to apply it by other rules, would be to diverge.
func TestAnOldRecordMeansWhatItDidOrIsKnownToBeOld(t *testing.T) {
	kinds := map[string]bool{}
	for _, data := range oldRecords(t) {
		record, err := safety.Decode(data)
		if err != nil && !errors.Is(err, safety.ErrOldRecord) {
			t.Fatal(err)
		}
		kinds[fmt.Sprintf("%T", record)] = true
	}
	want := []string{"*safety.AddChain", "*safety.Digest", "*safety.Halt", "*safety.Network", "*safety.Resume", "<nil>"}
	if got := slices.Sorted(maps.Keys(kinds)); !slices.Equal(got, want) {
		t.Errorf("the old records are read as %q", got)
	}
}

func TestDamagedCheckpointIsRefused(t *testing.T) {
	checkpoint := busyScript(t).state.Checkpoint()
	for k := range checkpoint {
		flipped := bytes.Clone(checkpoint)
		flipped[k] ^= 1 << ((k + 7) % 8)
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
	for version := range checkpoint[0] {
		if _, err := safety.Restore(append([]byte{version}, checkpoint[1:]...)); err == nil {
			t.Errorf("it was taken for one of version %d", version)
		}
	}
	if state, err := safety.Restore(new(safety.State).Checkpoint()); err != nil || state.Network() != nil {
		t.Errorf("the zero state: %v", err)
	}
}
