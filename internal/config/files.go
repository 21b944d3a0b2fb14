package config

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// ReplaceFile writes a file in one step, so that a running validator never reads half of it.
// The file keeps its owner.
func ReplaceFile(path string, text []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	old, err := os.Stat(path)
	if err != nil {
		return err
	}
	next, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer os.Remove(next.Name())
	_, err = next.Write(text)
	if err := errors.Join(err, GiveToOwnerOf(path, next.Name()), next.Chmod(old.Mode()), next.Sync(), next.Close()); err != nil {
		return err
	}
	if err := os.Rename(next.Name(), path); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(path)) // The new name must outlast a loss of power too.
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// GiveToOwnerOf gives a file the owner of another. That is the validator's user, and often not the operator who makes it.
func GiveToOwnerOf(model, path string) error {
	info, err := os.Stat(model)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return os.Chown(path, int(owner.Uid), int(owner.Gid))
}
