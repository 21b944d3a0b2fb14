package store

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
)

// When all voters start, each must write a promise in its state. So one full disk would keep the whole cluster down,
// but for the room that this file holds.
const reserveFile, reserveBytes = "reserve", 64 << 10

// withReserve gives the reserve to a write that fails without, and then takes it back.
func (f *Folder) withReserve(write func() error) error {
	path := filepath.Join(f.path, reserveFile)
	err := write()
	if err != nil && os.Remove(path) == nil {
		err = write()
	}
	if held, missing := os.Stat(path); missing != nil || held.Size() < reserveBytes {
		_ = f.writeReserve() // With no room for it now, the next write tries again.
	}
	return err
}

func (f *Folder) writeReserve() error {
	d, err := f.newDraft()
	if err != nil {
		return err
	}
	defer d.discard()
	// It holds as much as there is room for. A file system may compress zeros.
	_, _ = io.CopyN(d, rand.Reader, reserveBytes)
	return f.install(d, reserveFile)
}
