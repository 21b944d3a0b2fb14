package ethrpc

import (
	"context"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

// forgetful is a listener behind a NAT that can forget the open connections. Their replies are then lost.
type forgetful struct {
	net.Listener
	epoch atomic.Int64
}

type mappedConn struct {
	net.Conn
	nat   *forgetful
	epoch int64
}

func (l *forgetful) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return mappedConn{conn, l, l.epoch.Load()}, err
}

func (c mappedConn) Write(data []byte) (int, error) {
	if c.epoch != c.nat.epoch.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestReceiptsAreNotAskedForOnAConnectionThatWentSilentWithThePolls(t *testing.T) {
	for _, scheme := range []string{"http", "ws"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			n := newNode(t)
			n.server = httptest.NewUnstartedServer(n)
			nat := &forgetful{Listener: n.server.Listener}
			n.server.Listener = nat
			n.server.Start()
			t.Cleanup(n.server.Close)
			c := follow(t, scheme, n)
			for range 2 {
				header := n.add(testReceipt{})
				wantHead(t, c, header)
				ctx, cancel := context.WithTimeout(t.Context(), stallTimeout*9/10)
				defer cancel()
				if _, err := c.Logs(ctx, header); err != nil {
					t.Fatal(err)
				}
				nat.epoch.Add(1)
			}
		})
	}
}
