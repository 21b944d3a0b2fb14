package peer

import (
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// socket is the kernel's end of a connection. It is zero for one that is not TCP.
type socket struct{ raw syscall.RawConn }

func socketOf(conn net.Conn) socket {
	switch conn := conn.(type) {
	case *stream:
		return socketOf(conn.Conn)
	case *tls.Conn:
		return socketOf(conn.NetConn())
	case *guest:
		return socketOf(conn.Conn)
	case *net.TCPConn:
		if raw, err := conn.SyscallConn(); err == nil {
			return socket{raw}
		}
	}
	return socket{}
}

// control does nothing if the socket is closed.
func (s socket) control(use func(fd int)) {
	if s.raw != nil {
		_ = s.raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}

// hasRoom reports whether a small write would return at once.
func (s socket) hasRoom() (room bool) {
	s.control(func(fd int) {
		sockets := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}
		_, err := unix.Poll(sockets, 0)
		room = err == nil && sockets[0].Revents == unix.POLLOUT
	})
	return room
}
