package admit

import (
	"cmp"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// transfer is one read or write of a socket. It makes the system calls itself, so that these too are in the turn, and only the waits are not.
type transfer struct {
	conn  *Conn
	bytes []byte
	done  int
	err   error
	// stall is set once a write has had to wait.
	stall *chan struct{}
	// read and write are tryRead and tryWrite. They are bound once, or each request would allocate seven times.
	read, write func(fd uintptr) (over bool)
}

var transfers = sync.Pool{New: func() any {
	t := new(transfer)
	t.read, t.write = t.tryRead, t.tryWrite
	return t
}}

func (c *Conn) newTransfer(p []byte) *transfer {
	t := transfers.Get().(*transfer)
	t.conn, t.bytes = c, p
	return t
}

func (t *transfer) release() {
	*t = transfer{read: t.read, write: t.write}
	transfers.Put(t)
}

// call makes one system call, which does not block. ready is false if it would have.
func (t *transfer) call(call func(int, []byte) (int, error), fd uintptr) (ready bool) {
	for {
		n, err := call(int(fd), t.bytes[t.done:])                    //nolint:gosec // A descriptor is small.
		if errno, _ := err.(syscall.Errno); errno != syscall.EINTR { //nolint:errorlint // Nothing has wrapped it.
			t.done, t.err = t.done+max(n, 0), err
			return errno != syscall.EAGAIN
		}
	}
}

func (c *Conn) read(p []byte) (int, error) {
	if c.raw == nil {
		return c.readPlain(p)
	}
	t := c.newTransfer(p)
	defer t.release()
	failure := c.raw.Read(t.read)
	if c.aside.Load() {
		c.reader.End()
	}
	if t.done > 0 || len(p) == 0 {
		return t.done, nil
	}
	c.reader.End()
	return 0, cmp.Or(failure, t.err, io.EOF)
}

func (t *transfer) tryRead(fd uintptr) (over bool) {
	if !t.conn.isBehind {
		t.conn.behindSince = time.Now()
	}
	if !t.conn.Yield() {
		t.err = net.ErrClosed
		return true
	}
	if over = t.call(syscall.Read, fd); !over {
		t.conn.reader.End()
	}
	t.conn.isBehind = t.done == len(t.bytes) || (over && time.Since(t.conn.behindSince) > peekAfter && hasMore(fd))
	return over
}

// A read that empties a full socket lets more in at once. So a reader that has been behind for peekAfter looks again.
const peekAfter = 2 * time.Millisecond

func hasMore(fd uintptr) bool {
	var next [1]byte
	n, _, _ := syscall.Recvfrom(int(fd), next[:], syscall.MSG_PEEK) //nolint:gosec // A descriptor is small.
	return n > 0
}

// Write never waits for a turn, since a reply that is ready only holds memory. If the writer has none, it is charged afterwards.
func (c *Conn) Write(p []byte) (int, error) {
	if c.raw == nil {
		return c.writePlain(p)
	}
	t := c.newTransfer(p)
	defer t.release()
	failure := c.raw.Write(t.write)
	if t.stall != nil {
		c.stall.CompareAndSwap(t.stall, nil)
		close(*t.stall)
	}
	if c.listener.policy.SleepsAfterWrites {
		c.reader.End()
	}
	return t.done, cmp.Or(failure, t.err)
}

func (t *transfer) tryWrite(fd uintptr) (over bool) {
	c := t.conn
	if account := c.account.Load(); account != nil && !c.reader.held() && !c.sender.Load().held() {
		defer account.work.charge(time.Now())
	}
	for over, t.err = true, nil; t.err == nil && t.done < len(t.bytes); {
		over = t.call(syscall.Write, fd)
	}
	if !over && t.stall == nil {
		t.stall = new(make(chan struct{}))
		c.stall.Store(t.stall)
		c.reader.End()
		c.sender.Load().End()
	}
	return over
}
