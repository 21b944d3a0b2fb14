package indextest

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
)

func ContentOf(t *testing.T, file string) []byte {
	t.Helper()
	content, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func Overwrite(t *testing.T, file string, content []byte) {
	t.Helper()
	if err := os.WriteFile(file, content, 0o600); err != nil {
		t.Fatal(err)
	}
}

func Flip(data []byte, at int) []byte {
	data = slices.Clone(data)
	data[at] ^= 1 << (at % 8)
	return data
}

func FolderBytes(t testing.TB, dir string) (total int64) {
	t.Helper()
	err := filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() {
			var info fs.FileInfo
			if info, err = os.Stat(path); err == nil {
				total += info.Size()
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return total
}

func SegmentPath(x *logindex.Index) string { return x.Disk.Path(logindex.SegmentOf(ChainA, 0)) }

// Hide makes each attempt to open a file or a folder fail, even root's, and not for its absence: a link to itself takes
// its place. It returns where it has moved the file.
func Hide(t testing.TB, path string) (place string) {
	t.Helper()
	place = filepath.Join(t.TempDir(), "hidden")
	if err := errors.Join(os.Rename(path, place), os.Symlink(path, path)); err != nil {
		t.Fatal(err)
	}
	return place
}

// Unhide undoes [Hide], unless the file has been deleted meanwhile.
func Unhide(t testing.TB, path, place string) {
	t.Helper()
	err := os.Remove(path)
	if err == nil {
		err = os.Rename(place, path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
}
