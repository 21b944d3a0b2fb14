package admit

import "golang.org/x/sys/unix"

func (c *Conn) socketHungUp() (gone bool) {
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
