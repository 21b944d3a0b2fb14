package testnet

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// conn is one end of a connection.
type conn struct {
	host          *Host
	local, remote netip.AddrPort
	in, out       *pipe
}

// pipe is one direction of a connection.
type pipe struct {
	mu sync.Mutex
	// unread is in order of arrival.
	unread                      []packet
	readDeadline, writeDeadline time.Time
	readerClosed, writerClosed  bool
	// changed wakes the readers. alarm does so when the time that they wait for has come.
	changed sync.Cond
	alarm   *time.Timer
}

// packet is what one write has sent.
type packet struct {
	data    []byte
	arrives time.Time
}

func newPipe() *pipe {
	p := new(pipe)
	p.changed.L = &p.mu
	p.alarm = time.AfterFunc(0, func() { p.change(func() {}) })
	return p
}

func (p *pipe) change(by func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	by()
	p.changed.Broadcast()
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (c *conn) Read(into []byte) (int, error) {
	p := c.in
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		wake := p.readDeadline
		switch {
		case p.readerClosed:
			return 0, failure("read", c.remote, net.ErrClosed)
		case passed(p.readDeadline):
			return 0, failure("read", c.remote, os.ErrDeadlineExceeded)
		case len(into) == 0, p.hasArrivals():
			return p.take(into), nil
		case len(p.unread) == 0 && p.writerClosed:
			return 0, io.EOF
		case len(p.unread) > 0 && (wake.IsZero() || p.unread[0].arrives.Before(wake)):
			wake = p.unread[0].arrives
		}
		if !wake.IsZero() {
			p.alarm.Reset(time.Until(wake))
		}
		p.changed.Wait()
	}
}

func (p *pipe) hasArrivals() bool { return len(p.unread) > 0 && passed(p.unread[0].arrives) }

func (p *pipe) take(into []byte) (taken int) {
	for taken < len(into) && p.hasArrivals() {
		first := &p.unread[0]
		n := copy(into[taken:], first.data)
		if taken, first.data = taken+n, first.data[n:]; len(first.data) == 0 {
			p.unread[0], p.unread = packet{}, p.unread[1:]
		}
	}
	return taken
}

func (c *conn) Write(data []byte) (written int, err error) {
	p := c.out
	p.change(func() {
		switch {
		case p.writerClosed:
			err = failure("write", c.remote, net.ErrClosed)
		case passed(p.writeDeadline):
			err = failure("write", c.remote, os.ErrDeadlineExceeded)
		case p.readerClosed:
			err = failure("write", c.remote, os.NewSyscallError("write", syscall.EPIPE))
		case len(data) > 0:
			written, p.unread = len(data), append(p.unread, packet{bytes.Clone(data), time.Now().Add(latency)})
		}
	})
	return written, err
}

func (c *conn) Close() error {
	c.host.forget(c)
	c.in.change(func() { c.in.readerClosed, c.in.unread = true, nil })
	c.out.change(func() { c.out.writerClosed = true })
	return nil
}

// HungUp reports whether either end is closed, even if some data is still unread.
func (c *conn) HungUp() bool {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	return c.in.writerClosed || c.in.readerClosed
}

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.change(func() { c.in.readDeadline = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.change(func() { c.out.writeDeadline = t })
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }
