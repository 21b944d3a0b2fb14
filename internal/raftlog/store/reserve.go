package store

import (
	"crypto/rand"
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
		filling := make([]byte, reserveBytes)
		rand.Read(filling)                     // A file system may compress zeros.
		_ = os.WriteFile(path, filling, 0o600) // It holds as much as there is.
	}
	return err
}
