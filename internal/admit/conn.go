package admit

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Conn gives a turn to the goroutine that reads it, which keeps that turn until it next has to wait for the socket.
// So whatever is above is charged with no word from it: TLS, the parser, the handler and the writing of the reply.
// That goroutine must close the connection when it is done.
type Conn struct {
	net.Conn
	// raw is nil if the connection is no socket.
	raw      syscall.RawConn
	listener *Listener
	port     int
	ctx      context.Context
	cancel   context.CancelFunc

	account atomic.Pointer[Account]
	// activeAt is when the last request came.
	activeAt atomic.Int64
	bounding sync.Once

	reader Turn
	// behindSince is when the reader first asked for what has come since the socket was last empty. isBehind is false while it is empty.
	behindSince time.Time
	isBehind    bool
	// aside is set while reads are made in the background, by a goroutine that will not go on to end its turn.
	aside atomic.Bool
	// sending is held during [Conn.Send], and sender is then the caller's turn.
	sending sync.Mutex
	sender  atomic.Pointer[Turn]
	// stall is set while a write waits for the client to read, and closed afterwards. Nobody has a turn
	// meanwhile: they might wait for that write behind a library's lock, slot in hand.
	stall atomic.Pointer[chan struct{}]

	// viaProxy is set if each request may be another client's. preamble is set until a proxy's header, and what came with it, have been read.
	viaProxy bool
	preamble *bufio.Reader
	// relayed is what that header said of the client, or nil.
	relayed *relayed

	// The listener's lock guards these. index is its place among the closable, or -1.
	origin  *origin
	index   int
	kept    Reservation
	buffers buffers
	unwatch func() bool
	closed  bool
}

// ConnOf returns the Conn under a connection that a [Listener] gave, perhaps through TLS.
func ConnOf(conn net.Conn) *Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*Conn)
}

// Context ends when the connection is closed at this end. It has the reader's turn.
func (c *Conn) Context() context.Context { return c.ctx }

// BehindSince returns a time before which none of what has just been read was waiting for its turn. Only the reader may call it.
func (c *Conn) BehindSince() time.Time { return c.behindSince }

// Probes returns its address's account for probes.
func (c *Conn) Probes() *Account { return c.origin.probes }

// Public returns its address's account among the public.
func (c *Conn) Public() *Account { return c.origin.public }

// Serve says on whose account a request has come, and waits for that account's turn. Only the reader may call it.
// It fails if the connection is closed meanwhile.
func (c *Conn) Serve(account *Account) bool {
	c.activeAt.Store(time.Now().UnixNano())
	c.assign(account)
	return c.Yield()
}

// assign keeps the connection from being closed to make room, if the account has [Connections] to spare, or is nil.
func (c *Conn) assign(account *Account) {
	if c.account.Swap(account) == account {
		return
	}
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	if c.closed {
		return
	}
	if account != nil && account == c.origin.public && !c.viaProxy && c.raw != nil {
		c.bounding.Do(c.boundBuffers)
	}
	c.kept.Resize(0)
	keep := account == nil || account.holds[Connections] != nil
	if keep {
		c.kept = account.Borrow(Connections)
		keep = c.kept.Resize(1)
	}
	c.listener.setClosable(c, !keep)
	if policy := &c.listener.policy; account != nil && account.holds[Connections] != nil && account != policy.Proxy && account != policy.ProxyOpens {
		c.listener.noteKey(c.origin, account)
	}
	if account != nil && account.life != nil {
		c.unwatch()
		c.unwatch = context.AfterFunc(account.life, c.abort)
	}
}

// Yield lets others go first, if the reader's turn has been long. Only the reader may call it. It fails if the connection is closed meanwhile.
func (c *Conn) Yield() bool {
	for c.reader.Take(c.ctx, c.account.Load()) {
		stall := c.stall.Load()
		if stall == nil {
			return true
		}
		c.reader.End()
		<-*stall
	}
	return false
}

// StepAside ends the reader's turn, and lets no read keep one until back is called. It is for a handler of net/http
// that waits for a slot. A read in the background would otherwise keep that slot until the handler had ended.
func (c *Conn) StepAside() (back func()) {
	c.aside.Store(true)
	c.reader.End()
	return func() { c.aside.Store(false) }
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.preamble != nil {
		return c.readAfterPreamble(p)
	}
	return c.read(p)
}

// Send is for a goroutine other than the reader. It calls write in that goroutine's turn, and for one of them
// at a time. It ends the turn if the client is slow to read.
func (c *Conn) Send(ctx context.Context, write func() error) error {
	turn := TurnOf(ctx)
	if !c.sending.TryLock() {
		turn.End()
		c.sending.Lock()
		turn.Resume()
	}
	defer c.sending.Unlock()
	c.sender.Store(turn)
	defer c.sender.Store(nil)
	if c.stall.Load() != nil {
		turn.End()
	}
	return write()
}

// CloseWrite ends the reader's turn, and no more. net/http calls it just before it sleeps, whenever it leaves a body unread.
func (c *Conn) CloseWrite() error {
	c.reader.End()
	return nil
}

// Close implements [net.Conn].
func (c *Conn) Close() error {
	c.abort()
	c.reader.End()
	return nil
}

// abort closes the socket, but leaves the reader its turn, since it may be at work.
func (c *Conn) abort() {
	c.cancel()
	c.listener.forget(c)
	_ = c.Conn.Close()
}
