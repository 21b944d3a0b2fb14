package validator

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"reflect"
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

// move restores a log that baa0000 wrote. It returns the notices that baa0000 made of that log, and those that are served now.
func move(t *testing.T, name string) (had, served []api.Notice) {
	file, err := os.Open("testdata/baa0000-" + name + ".json.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var old struct {
		raftlog.Contents
		Notices []api.Notice
	}
	unzipped, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(unzipped).Decode(&old)
	}
	old.Earlier = true
	var state *safety.State
	if err == nil {
		state, err = stateOf(old.Contents)
	}
	if err == nil {
		state, err = state.Apply(restoredRecord(old.Contents, state, safety.Act{}))
	}
	if err != nil {
		t.Fatal(err)
	}
	return old.Notices, state.FormerNotices(uint64(old.Notices[0].Number) - 1)
}

// The last is of a cycle, of which this version says more.
func TestAMoveFromBaa0000ServesTheVeryNoticesThatItHad(t *testing.T) {
	if had, served := move(t, "cycle"); !reflect.DeepEqual(served, had) {
		t.Errorf("the notices were\n%+v\nand are\n%+v", had, served)
	}
}

// One digest closes two cycles at once. This version's search would find the other, and blame other blocks.
func TestAMoveFromBaa0000BlamesTheCycleThatItHadBlamed(t *testing.T) {
	if had, served := move(t, "two-cycles"); !reflect.DeepEqual(served, had) {
		t.Errorf("the notices were\n%+v\nand are\n%+v", had, served)
	}
}

// A digest links to a block that was rolled back before its consumer came. This version would spare that consumer.
func TestAMoveFromBaa0000SparesNoConsumerThatHadFallen(t *testing.T) {
	if had, served := move(t, "late-digest"); !reflect.DeepEqual(served, had) {
		t.Errorf("the notices were\n%+v\nand are\n%+v", had, served)
	}
}

// A second copy of a decree comes after its readmit. This version would refuse it, and give its number to the next notice.
func TestAMoveFromBaa0000KeepsAnAbandonThatFollowedItsReadmit(t *testing.T) {
	if had, served := move(t, "abandoned-again"); !reflect.DeepEqual(served, had) {
		t.Errorf("the notices were\n%+v\nand are\n%+v", had, served)
	}
}

// Each log's checkpoint is from before baa0000 had caught up after a restore of its own. The rules for that time have since been mended.
func TestAMoveFromBaa0000KeepsTheNoticesOfAClusterThatWasJustRestored(t *testing.T) {
	for rule, name := range map[string]string{
		"a notice gave finalized heads":                    "catching-up",
		"an abandon felled blocks at once":                 "restored-abandon",
		"an abandon that came with the backup spared them": "restored-spared",
		"no link was forgotten after the restore":          "restored-links",
		"a chain was sent back at once":                    "restored-sent-back",
	} {
		t.Run(rule, func(t *testing.T) {
			if had, served := move(t, name); !reflect.DeepEqual(served, had) {
				t.Errorf("the notices were\n%+v\nand are\n%+v", had, served)
			}
		})
	}
}
