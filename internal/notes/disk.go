package notes

import (
	"errors"
	"io"
	"os"

	"github.com/meridian-network/belay/internal/base/durable"
)

// Only this file and birth_linux.go touch the disk. The simulation replaces each of their functions.

func (f File) open() (io.ReadCloser, error) { return os.Open(string(f)) }

func (f File) replace(text []byte) error { return durable.ReplaceWith(string(f), text) }

func (f File) replaceUnsynced(text []byte) error {
	next := string(f) + ".next"
	if err := os.WriteFile(next, text, 0o600); err != nil {
		return err
	}
	return os.Rename(next, string(f))
}

func (f File) overwrite(text []byte) error {
	file, err := os.OpenFile(string(f), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Truncate(int64(len(text))), file.Close())
}

// Sync follows [File.Overwrite], which has told of a disk that fails.
func (f File) Sync() {
	if file, err := os.Open(string(f)); err == nil {
		_, _ = file.Sync(), file.Close()
	}
}

// Remove deletes the note, if there is one and it can.
func (f File) Remove() { _ = os.Remove(string(f)) }

// Make creates the folder, unless it is there.
func (f Folder) Make() error { return durable.MkdirAll(string(f)) }

func (f Folder) names() (names []string) {
	entries, _ := os.ReadDir(string(f))
	for _, entry := range entries {
		if entry.Type().IsRegular() || entry.Type() == os.ModeSymlink {
			names = append(names, entry.Name())
		}
	}
	return names
}

func (f Folder) isWritable() bool {
	probe, err := os.CreateTemp(string(f), ".probe")
	return err == nil && errors.Join(probe.Close(), os.Remove(probe.Name())) == nil
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, os.ErrNotExist)
}
