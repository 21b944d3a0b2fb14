// Package openfiles knows the process's limit on open files. Each socket counts as one.
package openfiles

import (
	"errors"
	"os"
	"syscall"
)

// Limit returns how many the process may have. Go has raised that to the hard limit.
func Limit() uint64 {
	files := syscall.Rlimit{Cur: 1 << 20}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for an unknown resource.
	return files.Cur
}

// RanOut reports whether an error is that the process, or its machine, could open no more. That says nothing of the
// file, or of its disk.
func RanOut(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// CanOpen reports whether so many more can be open at this moment.
func CanOpen(count int) bool {
	for range count {
		file, err := os.Open(os.DevNull)
		if err != nil {
			return !RanOut(err)
		}
		defer file.Close() //nolint:gocritic // All must be open at once.
	}
	return true
}
