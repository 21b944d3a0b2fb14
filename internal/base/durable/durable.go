// Package durable writes files and folders that outlast a loss of power from the moment that the call returns.
//
// That takes two syncs: of the file, for its content, and of its folder, for its name.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Create writes a new file that only its owner can read. It never replaces one.
func Create(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return syncFolderOf(path)
}

// Replace puts a file in place in one step, once write has filled it. If write fails, any old file stays.
func Replace(path string, write func(*os.File) error) error {
	draft, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	if err := errors.Join(write(draft), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), path); err != nil {
		return err
	}
	return syncFolderOf(path)
}

// Mkdir makes a new folder that only its owner can read.
func Mkdir(path string) error {
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	return syncFolderOf(path)
}

// MkdirAll is [Mkdir] for a folder that may be there already, and for any above it that are not.
func MkdirAll(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || filepath.Dir(path) == path {
		return err
	}
	if err := MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	if err := Mkdir(path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func syncFolderOf(path string) error {
	folder, err := os.Open(filepath.Dir(filepath.Clean(path)))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// ReplaceWith is [Replace] for contents that are at hand.
func ReplaceWith(path string, content []byte) error {
	return Replace(path, func(draft *os.File) error {
		_, err := draft.Write(content)
		return err
	})
}
