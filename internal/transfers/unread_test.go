package transfers

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/meridian-network/belay/internal/logindex/indextest"
)

// savedStore returns the folder of a record whose undone blocks have one entry.
func savedStore(t *testing.T) (dir string) {
	s := newStore(filepath.Join(t.TempDir(), "transfers"), 1<<30)
	s.undone.put(map[string][]byte{"old": {1}})
	must(t, errors.Join(s.undone.flush(), s.undone.close()))
	return s.dir
}

// bbolt gives the same error for a page that the disk failed to read as for one that is wrong.
func TestAFileIsDeletedAsDamagedOnlyIfItCanBeRead(t *testing.T) {
	dir := savedStore(t)
	s := openStore(t, dir, 1<<30)
	path := s.undone.list()[0].path
	place := indextest.Hide(t, path)
	s.undone.scan("old", func(_, _ []byte) error { return errDamaged })
	s.undone.put(map[string][]byte{"new": {1}})
	must(t, s.undone.flush())
	indextest.Unhide(t, path, place)
	if _, err := os.Stat(path); err != nil {
		t.Errorf("it is gone: %v", err)
	}
}

func TestARecordWhoseFolderCouldNotBeListedIsOpenedLater(t *testing.T) {
	s := newStore(savedStore(t), 1<<30)
	place := indextest.Hide(t, s.dir)
	if s.undone.put(map[string][]byte{"new": {1}}); s.open() == nil || s.flush() == nil {
		t.Error("it passes for empty")
	}
	indextest.Unhide(t, s.dir, place)
	must(t, s.flush())
	if !s.undone.has("old") || !s.undone.has("new") {
		t.Error("it lacks an entry")
	}
	must(t, s.each((*series).close))
}
