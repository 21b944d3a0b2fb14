package admit

import (
	"net"
	"time"
)

// A connection need not be a socket. Its waits cannot then be told from its work, so it is read and written outside the turn.

func (c *Conn) readPlain(p []byte) (int, error) {
	c.reader.End()
	n, err := c.Conn.Read(p)
	if !c.isBehind {
		c.behindSince = time.Now()
	}
	c.isBehind = n == len(p)
	if n > 0 && !c.aside.Load() && !c.Yield() {
		return 0, net.ErrClosed
	}
	if c.aside.Load() {
		c.reader.End()
	}
	return n, err
}

func (c *Conn) writePlain(p []byte) (int, error) {
	if c.listener.policy.SleepsAfterWrites {
		defer c.reader.End()
	}
	return c.Conn.Write(p)
}

// HungUp reports whether the client has closed its end, even if what it sent before is still unread.
func (c *Conn) HungUp() bool {
	if c.raw != nil {
		return c.socketHungUp()
	}
	knowing, knows := c.Conn.(interface{ HungUp() bool })
	return knows && knowing.HungUp()
}
