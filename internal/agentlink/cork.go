package agentlink

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"
)

// TLS writes each 16 kB by itself, and each write wakes the validator. A corked connection gathers them.
const corkBytes = 256 << 10

var corks = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, corkBytes) }}

type corkableListener struct{ net.Listener }

func (l corkableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &corkable{Conn: conn}, nil
}

type corkable struct {
	net.Conn
	mu sync.Mutex
	// cork is nil unless writes are being gathered.
	cork *bufio.Writer
}

func (c *corkable) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cork != nil {
		return c.cork.Write(p)
	}
	return c.Conn.Write(p)
}

type corkableKey struct{}

// ConnContext is for an [http.Server] on a listener from [Listen]. It lets the handlers call [Corked].
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		return context.WithValue(ctx, corkableKey{}, secure.NetConn())
	}
	return ctx
}

// Corked sends what a function writes to a request's connection in few system calls.
func Corked(request context.Context, write func() error) error {
	c, ok := request.Value(corkableKey{}).(*corkable)
	if !ok {
		return write()
	}
	cork := corks.Get().(*bufio.Writer)
	defer corks.Put(cork)
	cork.Reset(c.Conn)
	c.mu.Lock()
	c.cork = cork
	c.mu.Unlock()

	err := write()

	c.mu.Lock()
	defer c.mu.Unlock()
	c.cork = nil
	if failure := cork.Flush(); failure != nil {
		_ = c.Close() // TLS takes those bytes for sent.
		return failure
	}
	return err
}
