package logindex

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback has the kernel begin to write a file's changes, and does not wait. Left alone it holds
// them for half a minute, and if all validators lose power they must all fetch that much from the chains.
func startWriteback(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // only a hint
}
