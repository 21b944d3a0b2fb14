package peer

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// limitUnacknowledged covers a connection with data in flight, which keep-alives don't probe.
// It also has the kernel queue little that it cannot yet send, or an urgent message would wait behind megabytes.
func limitUnacknowledged(conn *net.TCPConn, limit time.Duration) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 128<<10)
	})
}
