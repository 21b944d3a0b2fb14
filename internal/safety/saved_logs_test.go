package safety_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// savedLog is what one validator applied in a release's own simulation, and what that release made of it.
// These files are never regenerated: if a change makes this test fail, guard the change by [safety.Rules].
type savedLog struct {
	FirstCheckpoint []byte
	Steps           []savedStep
	LastCheckpoint  []byte
	LastAnswers     []byte // JSON
}

type savedStep struct {
	Record  []byte
	Taken   bool
	Notices []byte // JSON
}

func TestSavedLogsGiveWhatTheirReleaseGave(t *testing.T) {
	paths, _ := filepath.Glob("testdata/logs/*/*.gz")
	if len(paths) < 300 {
		t.Fatalf("there are only %d saved logs", len(paths))
	}
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path))+"/"+filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			saved := readSavedLog(t, path)
			state := mustRestore(t, saved.FirstCheckpoint)
			var log safety.Unsealed
			for k, step := range saved.Steps {
				state = step.replay(t, k, &log, state)
			}
			// One validator may replay the records, while another is given the checkpoint.
			if !bytes.Equal(state.Checkpoint(), mustRestore(t, saved.LastCheckpoint).Checkpoint()) {
				t.Error("the records lead to another state than the release's checkpoint holds")
			}
			sameAsSaved(t, "the last answers", answersOf(state), saved.LastAnswers)
		})
	}
}

func (step savedStep) replay(t *testing.T, k int, log *safety.Unsealed, before *safety.State) *safety.State {
	record, err := safety.Decode(step.Record)
	if err != nil {
		t.Fatalf("record %d: %v", k, err)
	}
	after, _, err := log.Apply(before, record)
	if taken := err == nil; taken != step.Taken {
		t.Fatalf("record %d, %x: taken by its release: %t; now: %v", k, step.Record, step.Taken, err)
	}
	notices, _ := after.Notices(max(before.LatestNotice(), after.OldestNotice()-1))
	if len(notices) > 0 || len(step.Notices) > 0 {
		sameAsSaved(t, "a record's notices", notices, step.Notices)
	}
	return after
}

type savedAnswers struct {
	Notices []api.Notice
	Halts   []api.Halt
	Orders  []*api.Rebuild
	Blocks  []api.BlockReport
}

func answersOf(s *safety.State) (a savedAnswers) {
	a.Notices, _ = s.Notices(s.OldestNotice() - 1)
	a.Halts = s.Halts()
	for i := range s.Network().Chains {
		c := s.Chain(i)
		a.Orders = append(a.Orders, s.Order(i))
		for n := c.Height(api.Finalized); n <= c.Top(); n++ {
			a.Blocks = append(a.Blocks, s.Explain(i, c.At(n).Block))
		}
	}
	return a
}

// sameAsSaved reads the saved JSON into today's type first, as that may have gained fields.
func sameAsSaved[T any](t *testing.T, what string, now T, saved []byte) {
	t.Helper()
	var then T
	err := json.Unmarshal(saved, &then)
	got, _ := json.Marshal(now)
	want, _ := json.Marshal(then)
	if err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s differ:\nnow  %s\nthen %s", what, got, saved)
	}
}

func readSavedLog(t *testing.T, path string) (saved savedLog) {
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	unzipped, err := gzip.NewReader(bytes.NewReader(file))
	if err == nil {
		err = rlp.Decode(unzipped, &saved)
	}
	if err != nil {
		t.Fatal(err)
	}
	return saved
}

func mustRestore(t *testing.T, checkpoint []byte) *safety.State {
	t.Helper()
	state, err := safety.Restore(checkpoint)
	if err != nil {
		t.Fatal(err)
	}
	return state
}

// Two releases compare fingerprints while they run side by side, and seals store them.
func TestFingerprintChangesOnlyWithTheRules(t *testing.T) {
	state := mustRestore(t, readSavedLog(t, "testdata/logs/de916af3/seed-0.gz").LastCheckpoint)
	if got := mustApply(t, state, &safety.Activate{Rules: safety.Rules2}).Fingerprint(); got != 0xad2e6232e2819864 {
		t.Errorf("under rules 2 it has become %#x", got)
	}
}
