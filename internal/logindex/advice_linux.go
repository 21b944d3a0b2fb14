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

// willReadOnce is willRead for a file that is not open.
func willReadOnce(path string, offset, length int64) {
	if file, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		_ = unix.Fadvise(file, offset, length, unix.FADV_WILLNEED)
		_ = unix.Close(file)
	}
}

// readIfCached fills data, and reports so, only if the kernel has those bytes in memory.
func readIfCached(file uintptr, data []byte, offset int64) bool {
	read, _ := unix.Preadv2(int(file), [][]byte{data}, offset, unix.RWF_NOWAIT) // An error is a short read.
	return read == len(data)
}
