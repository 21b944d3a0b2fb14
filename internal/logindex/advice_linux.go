package logindex

import (
	"os"

	"golang.org/x/sys/unix"
)

// readsAtRandom turns off the kernel's read-ahead, which would fill a small page cache with what nobody asked for.
func readsAtRandom(file *os.File) { advise(file, 0, 0, unix.FADV_RANDOM) }

func willRead(file *os.File, offset, length int64) { advise(file, offset, length, unix.FADV_WILLNEED) }

// uncache has the kernel forget what it has read or written of a file, so that the next read reaches the disk.
func uncache(file *os.File) { advise(file, 0, 0, unix.FADV_DONTNEED) }

// advise ignores errors, such as the file's being closed: advice changes no result.
func advise(file *os.File, offset, length int64, advice int) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), offset, length, advice) })
	}
}
