package admit

import "golang.org/x/sys/unix"

// HungUp reports whether the client has closed its end, even if what it sent before is still unread.
func (c *Conn) HungUp() (gone bool) {
	closedHere := c.raw.Control(func(fd uintptr) {
		socket := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}} //nolint:gosec // A descriptor is small.
		_, err := unix.Poll(socket, 0)
		for err == unix.EINTR { //nolint:errorlint // It is never wrapped.
			_, err = unix.Poll(socket, 0)
		}
		gone = socket[0].Revents != 0
	})
	return gone || closedHere != nil
}
