package intake

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// onSocket does nothing if the connection has closed.
func onSocket(conn *net.TCPConn, do func(fd int)) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { do(int(fd)) })
	}
}

func pathOf(conn *net.TCPConn) (p path, known bool) {
	if conn == nil {
		return p, false
	}
	remote, _ := conn.RemoteAddr().(*net.TCPAddr)
	onSocket(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		p, known = path{remote.AddrPort().Addr(), time.Duration(info.Min_rtt) * time.Microsecond, int(info.Advmss), info.Rcv_ooopack}, err == nil
	})
	return p, known
}

// clamp leaves the connection's buffer as it is, so nothing that is on its way is dropped. If it fails, the queue is only longer.
func clamp(conn *net.TCPConn, bytes int) {
	onSocket(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, bytes) })
}
