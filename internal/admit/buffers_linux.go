package admit

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// bufferedBytes returns the memory of what is unread, and what is unsent or unacknowledged. It is zero for a closed socket.
func (c *Conn) bufferedBytes() int {
	var memory [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(memory))
	_ = c.raw.Control(func(fd uintptr) {
		//nolint:gosec // The library has no wrapper of this option.
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return int(memory[unix.SK_MEMINFO_RMEM_ALLOC]) + int(memory[unix.SK_MEMINFO_WMEM_QUEUED])
}
