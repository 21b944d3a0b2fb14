package peer

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"
)

const (
	// A connection whose other end acknowledges nothing for this long is dropped.
	// Left alone, TCP doubles its wait throughout a silent partition, and stays
	// asleep about as long again after it has healed.
	silenceLimit = 3 * time.Second
	// For the same reason a dial gives up after the first retransmission.
	dialTimeout = 1500 * time.Millisecond
)

// connect returns a connection to a peer, authenticated if TLS is configured. Any member will do if name is empty.
func (t *Transport) connect(ctx context.Context, name, addr string) (net.Conn, error) {
	conn, err := t.Machine.Dial(ctx, addr, dialTimeout)
	if err != nil {
		return nil, err
	}
	dropWhenSilent(conn)
	if t.credentials == nil {
		return conn, nil
	}
	settings, _ := t.credentials.current()
	settings = settings.Clone()
	settings.VerifyConnection = func(state tls.ConnectionState) error {
		if shown := nameIn(&state); t.refuses(shown) || name != "" && shown != name {
			return fmt.Errorf("it shows the certificate of %q", shown)
		}
		return nil
	}
	settings.ServerName, _, _ = net.SplitHostPort(addr) // the dial has accepted its form
	secured := tls.Client(conn, settings)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("TLS with %s: %w", addr, err)
	}
	return secured, nil
}

// impatientListener accepts connections that are dropped when silent.
type impatientListener struct{ net.Listener }

func (l impatientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		dropWhenSilent(conn)
	}
	return conn, err
}

// dropWhenSilent applies silenceLimit. Where that fails, recovery is only slower.
func dropWhenSilent(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 2})
		limitUnacknowledged(tcp, silenceLimit)
	}
}
