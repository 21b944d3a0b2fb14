package logindex_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
)

// The folder's name follows from formatName. Its files may be the only copy of a dead chain's logs.
func TestOpenKeepsAnotherFormatsFiles(t *testing.T) {
	dir := t.TempDir()
	x := manual(t, dir, logindex.Options{})
	store(t, x, newSample(chainA, 1, 0, 5))
	if err := os.Rename(x.Disk.Root(), filepath.Join(dir, logindex.FormatPrefix+"0123456789abcdef")); err != nil {
		t.Fatal(err)
	}
	before := folderBytes(t, dir)
	manual(t, dir, logindex.Options{})
	if after := folderBytes(t, dir); after < before {
		t.Errorf("%d of %d bytes are left", after, before)
	}
}
