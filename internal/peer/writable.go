package peer

import (
	"crypto/tls"
	"net"

	"golang.org/x/sys/unix"
)

// roomTest returns a function that reports whether the socket beneath a connection would take a small write at once.
func roomTest(conn net.Conn) func() bool {
	switch conn := conn.(type) {
	case *stream:
		return roomTest(conn.Conn)
	case *tls.Conn:
		return roomTest(conn.NetConn())
	case *guest:
		return roomTest(conn.Conn)
	case *net.TCPConn:
		if raw, err := conn.SyscallConn(); err == nil {
			return func() (room bool) {
				_ = raw.Control(func(fd uintptr) { room = writable(fd) }) // A closed socket has none.
				return room
			}
		}
	}
	return func() bool { return false }
}

func writable(fd uintptr) bool {
	sockets := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}
	_, err := unix.Poll(sockets, 0)
	return err == nil && sockets[0].Revents == unix.POLLOUT
}
