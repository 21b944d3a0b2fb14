package peer

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// limitUnacknowledged covers a connection with data in flight, which keep-alives don't probe.
// It also has the kernel queue little that it cannot yet send, or megabytes would be sent after they were given up.
func limitUnacknowledged(conn *net.TCPConn, limit time.Duration) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
	socket{raw}.limitUnsent(128 << 10)
}

// limitUnsent makes a write wait while the kernel has so much that it cannot yet send.
func (s socket) limitUnsent(bytes int) {
	s.control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// receivedWithin asks the kernel, as the reader may be waiting for a processor, or for the end of a TLS record.
func (s socket) receivedWithin(lately time.Duration) (received bool) {
	s.control(func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		received = err == nil && showsBytesWithin(info, lately)
	})
	return received
}

// showsBytesWithin allows for what a long queue adds to the round trip, as behind one the bytes come in gusts that far apart.
func showsBytesWithin(info *unix.TCPInfo, lately time.Duration) bool {
	queued := time.Duration(info.Rtt-min(info.Rtt, info.Min_rtt)) * time.Microsecond
	return time.Duration(info.Last_data_recv)*time.Millisecond < lately+queued
}
