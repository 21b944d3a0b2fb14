package admit

import (
	"net"

	"golang.org/x/sys/unix"
)

// hasLongQueue reports whether the kernel's queue of connections to accept is over a quarter full.
func hasLongQueue(listener net.Listener) (long bool) {
	tcp, ok := listener.(*net.TCPListener)
	if !ok {
		return false
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(fd uintptr) {
		// For a listener, these two fields are the queue's length and its limit.
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) //nolint:gosec // A descriptor is small.
		long = err == nil && info.Unacked > info.Sacked/4
	})
	return long
}
