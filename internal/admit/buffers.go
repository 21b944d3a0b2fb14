package admit

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meridian-network/belay/internal/base/sleep"
)

// Linux lets one socket's buffers grow to over 10 MB, and a client can fill them by sending more than is read, and reading nothing.
// Small ones would slow every large request. So they are left room to grow, and what they do hold is counted.

const (
	// These bound what is unread and what is unsent. Linux doubles the first, which allows 2 MB a second over a round trip of 100 ms.
	unreadBytes, unsentBytes = 128 << 10, 128 << 10
	// freeBufferBytes count as part of the connection itself.
	freeBufferBytes = 32 << 10
	// countingPace is how often they are counted. A connection must be beyond its client's share twice in a row to be reset.
	countingPace = 250 * time.Millisecond
)

// boundBuffers is for a client that has shown no key.
func (c *Conn) boundBuffers() {
	// It fails only if the connection has been closed, or the kernel lacks an option.
	_ = c.raw.Control(func(fd uintptr) {
		socket := int(fd) //nolint:gosec // A descriptor is small.
		_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, unreadBytes)
		_ = unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
}

// buffers is what the kernel was last found to hold for a connection.
type buffers struct {
	loan Reservation
	on   *Account
	// excessive is set if the loan fell short of that.
	excessive bool
}

func (l *Listener) watchBuffers(c *Conn) {
	if c.raw != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.sockets[c] = struct{}{}
	}
}

// KeepCountingBuffers holds each client to its share of [Buffers], until the listener's context ends. It is for a
// policy whose Public has those.
func (l *Listener) KeepCountingBuffers() {
	for sleep.For(l.ctx, countingPace) {
		l.countBuffers()
	}
}

func (l *Listener) countBuffers() {
	l.mu.Lock()
	all := slices.Collect(maps.Keys(l.sockets))
	l.mu.Unlock()
	for _, c := range all {
		if !l.coverBuffers(c, max(0, c.bufferedBytes()-freeBufferBytes)) {
			l.forget(c)
			go func() { // Closing waits for its reader to wake.
				reset(c.Conn)
				c.abort()
			}()
		}
	}
}

// coverBuffers reports whether the connection may stay. One that has yet to show whose it is always may, as it could be
// a sequencer's. Its address pays, and its buffers have not grown.
func (l *Listener) coverBuffers(c *Conn, bytes int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	account, b := c.account.Load(), &c.buffers
	if account == nil || c.closed {
		return true
	}
	isNew := account.class == l.policy.Strangers || account.class == l.policy.Regulars || account == l.policy.ProxyOpens
	if account.holds[Buffers] == nil {
		account = c.origin.public
	}
	if b.on != account {
		b.loan.Resize(0)
		b.loan, b.on = account.Borrow(Buffers), account
	}
	wasExcessive := b.excessive
	b.excessive = !b.loan.Resize(bytes)
	return isNew || !wasExcessive || !b.excessive
}
