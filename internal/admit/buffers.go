package admit

import "golang.org/x/sys/unix"

// Linux lets one socket's buffers grow to 10 MB, and a client can fill them by sending more than is read, and reading nothing.
// These bound what is unread and what is unsent. Linux doubles the first, which allows 2 MB a second over a round trip of 100 ms.
const unreadBytes, unsentBytes = 128 << 10, 128 << 10

// boundBuffers is for a client that has shown no key.
func (c *Conn) boundBuffers() {
	// It fails only if the connection has been closed, or the kernel lacks an option.
	_ = c.raw.Control(func(fd uintptr) {
		socket := int(fd) //nolint:gosec // A descriptor is small.
		_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, unreadBytes)
		_ = unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
}
