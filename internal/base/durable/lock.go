package durable

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// LockFolder makes a folder if need be, and locks it until the file is closed. user names the kind of program that
// locks it, for the error.
func LockFolder(path, user string) (*os.File, error) {
	if err := MkdirAll(path); err != nil {
		return nil, err
	}
	folder, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use by a running %s: %w", path, user, err), folder.Close())
	}
	return folder, nil
}
