package peer

import (
	"context"
	"net"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
)

const (
	// StreamTimeout is how long a stream of small talk may be silent before it is given up.
	StreamTimeout = 1500 * time.Millisecond
	redialPause   = 50 * time.Millisecond
)

// Keep calls talk with a stream to a peer, and with a new one each time that it
// returns, until ctx ends. The stream and talk's context end together.
func (t *Transport) Keep(ctx context.Context, addr, path string, talk func(context.Context, net.Conn)) {
	for ctx.Err() == nil {
		dialing, cancel := context.WithTimeout(ctx, StreamTimeout)
		conn, err := t.Dial(dialing, addr, path)
		cancel()
		if err == nil {
			talking, stop := context.WithCancel(ctx)
			context.AfterFunc(talking, func() { _ = conn.Close() })
			talk(talking, conn)
			stop()
		}
		sleep.For(ctx, redialPause)
	}
}
