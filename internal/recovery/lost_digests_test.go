package recovery

import (
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/notes"
)

func TestANoteOfDigestsIsSetAsideUnlessWhatTheNextLacksHasExpired(t *testing.T) {
	noteOf := func(firsts ...uint64) digestsNote {
		note := digestsNote{Digests: map[uint64]common.Hash{}}
		for _, first := range firsts {
			note.Digests[first] = common.Hash{1}
		}
		return note
	}
	old := noteOf(0, 256, 512)
	for name, c := range map[string]struct {
		last, next digestsNote
		setAside   bool
	}{
		"a richer one":               {next: noteOf(0, 256, 512, 768)},
		"the lowest has expired":     {last: old, next: noteOf(256, 512)},
		"a start without the lowest": {next: noteOf(256, 512), setAside: true},
		"a start without the newest": {next: noteOf(0), setAside: true},
		"the log has gone back":      {last: old, next: noteOf(0), setAside: true},
	} {
		folder := t.TempDir()
		path := notes.Folder(folder).File("note.json")
		if err := path.Replace(old); err != nil {
			t.Fatal(err)
		}
		setAside, err := c.next.replace(path, c.last, nil)
		written := notes.Recall[digestsNote](path)
		if err != nil || setAside != c.setAside || len(written.Digests) != len(c.next.Digests) {
			t.Fatalf("%s: set aside %v, wrote %v, error %v", name, setAside, written, err)
		}
		var kept digestsNote
		if others, _ := filepath.Glob(filepath.Join(folder, "note-*.json")); len(others) == 1 {
			kept = notes.Recall[digestsNote](notes.File(others[0]))
		}
		if c.setAside != (len(kept.Digests) == len(old.Digests)) {
			t.Errorf("%s: kept %v", name, kept)
		}
	}
}

func TestAnObjectIsCoveredByTheFirstFinalizedHeadThatWasSeenAboveAllItsBlocks(t *testing.T) {
	var heads finalHeads
	for _, number := range []uint64{1000, 254, 266, 300, 510, 800} { // The log goes back once.
		heads = heads.with(api.Block{Number: number})
	}
	for first, want := range map[uint64]uint64{0: 266, 256: 800, 512: 800, 768: 0} {
		if got := heads.covering(first).Number; got != want {
			t.Errorf("object %d is covered by %d, not %d", first, got, want)
		}
	}
}
