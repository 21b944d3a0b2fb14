// Package absent tells a file that is not there from one that could not be looked at. The second may well be sound.
package absent

import (
	"errors"
	"io/fs"
	"syscall"
)

// Is reports whether an error proves that there is no such file.
func Is(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) }

// Ignore returns nil for such an error, and any other as it is.
func Ignore(err error) error {
	if Is(err) {
		return nil
	}
	return err
}
