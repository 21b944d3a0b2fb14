package logindex

import (
	"errors"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// spaceAt returns the free bytes above the reserve, and the reserve, of the file system that a folder is on or would be made on.
func spaceAt(dir string) (spare, reserve int64, _ error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); errors.Is(err, fs.ErrNotExist) && filepath.Dir(dir) != dir {
		return spaceAt(filepath.Dir(dir))
	} else if err != nil {
		return 0, 0, err
	}
	unit := int64(stat.Bsize)
	reserve = min(reserveBytes, int64(stat.Blocks)*unit/20)
	return int64(stat.Bavail)*unit - reserve, reserve, nil
}

// RoomIn returns the size that the index in a folder can reach. It changes nothing, and the folder need not exist.
func RoomIn(dir string, archived bool) (roomBytes int64, _ error) {
	spare, reserve, err := spaceAt(dir)
	if archived {
		spare -= reserve
	}
	_ = filepath.WalkDir(dir, func(_ string, file fs.DirEntry, err error) error { // What cannot be read is not held.
		if err == nil && !file.IsDir() {
			if info, err := file.Info(); err == nil {
				spare += info.Size()
			}
		}
		return nil
	})
	return max(0, spare), err
}
