package admit

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"
)

const (
	// The price of reading or writing a socket.
	callPrice, bytePrice = 6 * time.Microsecond, time.Nanosecond
	// maxOwed is what a connection may run up between turns. Above that, what it has read waits for one.
	maxOwed = 100 * time.Microsecond
)

// Conn charges its reads and writes to an account. So work that never becomes a request, such
// as a header that comes a byte at a time, waits for its turn too.
type Conn struct {
	net.Conn
	listener *Listener
	origin   *origin
	ctx      context.Context
	cancel   context.CancelFunc

	account atomic.Pointer[Account]
	// owed is a duration that has yet to be charged, and activeAt is when the last request came.
	owed, activeAt atomic.Int64

	// The listener's lock guards these. index is its place among the closable, or -1.
	index  int
	kept   Loan
	closed bool
}

// ConnOf returns the Conn under a connection that a [Listener] gave, perhaps through TLS.
func ConnOf(conn net.Conn) *Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*Conn)
}

// Context ends when the connection is closed at this end.
func (c *Conn) Context() context.Context { return c.ctx }

// Stranger returns its address's account among the strangers.
func (c *Conn) Stranger() *Account { return c.origin.stranger }

// Public returns its address's account among the public.
func (c *Conn) Public() *Account { return c.origin.public }

// Serve says on whose account a request has come. The connection is kept from being closed
// to make room if that account has [Connections] to spare, or is nil.
func (c *Conn) Serve(account *Account) {
	if c.activeAt.Store(time.Now().UnixNano()); c.account.Swap(account) == account {
		return
	}
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	if c.closed {
		return
	}
	c.kept.Resize(0)
	keep := account == nil || account.holds[Connections] != nil
	if keep {
		c.kept = account.Borrow(Connections)
		keep = c.kept.Resize(1)
	}
	c.listener.setClosable(c, !keep)
}

// Settle returns what the connection has run up, for the caller to charge. A nil Conn owes nothing.
func (c *Conn) Settle() time.Duration {
	if c == nil {
		return 0
	}
	return time.Duration(c.owed.Swap(0))
}

// Pay adds to what the connection owes. If that is then much, it waits for a turn, and fails only if the connection is closed.
func (c *Conn) Pay(price time.Duration) bool {
	return c.owed.Add(int64(price)) <= int64(maxOwed) || c.account.Load().Turn(c.ctx, c.Settle(), 0)
}

func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err == nil && !c.Pay(callPrice+time.Duration(n)*bytePrice) {
		return 0, net.ErrClosed
	}
	return n, err
}

// Write never waits: a reply that is ready only holds memory. The next read or request pays for it.
func (c *Conn) Write(p []byte) (int, error) {
	c.owed.Add(int64(callPrice + time.Duration(len(p))*bytePrice))
	return c.Conn.Write(p)
}

// Close implements [net.Conn].
func (c *Conn) Close() error {
	c.cancel()
	if account := c.account.Load(); account != c.origin.stranger { // A stranger may owe for a handshake that never began.
		account.Charge(c.Settle())
	}
	l := c.listener
	l.mu.Lock()
	if !c.closed {
		c.closed = true
		c.kept.Resize(0)
		l.setClosable(c, false)
		if c.origin.open--; c.origin.open == 0 {
			delete(l.origins, c.origin.address)
		}
	}
	l.mu.Unlock()
	return c.Conn.Close()
}
