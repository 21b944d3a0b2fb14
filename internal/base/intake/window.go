package intake

import (
	"crypto/tls"
	"math"
	"net"
	"net/netip"
	"time"
)

// Left alone, TCP fills the queue of a narrow link. Heartbeats, polls and halts then wait in it, or are dropped.
// So the replies' receive windows together allow for what is on the wire, and only leastDepth more.

const (
	leastDepth, maxDepth = 8 * time.Millisecond, time.Second
	// With a window of fewer packets, a sender waits for delayed acknowledgements.
	leastPackets = 3
	unbounded    = math.MaxInt32 / 2
	// maxHosts bounds the round trips that are remembered, as a name may keep getting new addresses.
	maxHosts = 1 << 14
)

// adjustDepth follows each tick. If replies wait and the link is not busy, their windows may be why: a path has become
// longer, or other traffic has a standing queue. They then widen at once, by enough to reach the peak again, and narrow slowly.
func (l *Link) adjustDepth() {
	slack := func(t *tally) bool { return !t.busy && t.lingering >= leastTickBytes }
	if slack(l.ago(0)) && slack(l.ago(1)) {
		l.depth = min(maxDepth, 4*l.depth+leastDepth)
	} else {
		l.depth -= l.depth / 6
	}
}

// path is what the kernel knows of a connection.
type path struct {
	host        netip.Addr
	roundTrip   time.Duration
	packetBytes int
}

// tcpOf returns nil if there is no such connection underneath.
func tcpOf(conn net.Conn) *net.TCPConn {
	if secured, is := conn.(*tls.Conn); is {
		conn = secured.NetConn()
	}
	tcp, _ := conn.(*net.TCPConn)
	return tcp
}

// NotePath learns how far away a new connection's host is.
func (l *Link) NotePath(conn net.Conn) {
	if p, known := pathOf(tcpOf(conn)); known && l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.leastRoundTrip(p)
	}
}

// leastRoundTrip goes by all connections to a host. One that was opened behind a long queue takes that for distance.
func (l *Link) leastRoundTrip(p path) time.Duration {
	if l.roundTrips == nil || len(l.roundTrips) > maxHosts {
		l.roundTrips = map[netip.Addr]time.Duration{}
	}
	if least, known := l.roundTrips[p.host]; known && least <= p.roundTrip {
		return least
	}
	l.roundTrips[p.host] = p.roundTrip
	return p.roundTrip
}

// window returns the bytes that a reply may have on a path, given what it has had in the last tick.
// It keeps that rate, as others may be unable to use their shares.
func (l *Link) window(now time.Time, p path, lastTickBytes int64) int {
	roundTrip, share := l.leastRoundTrip(p), l.rate(now)/l.sharers()
	if share == 0 {
		return unbounded
	}
	rate := max(share, lastTickBytes*int64(time.Second/tick))
	return max(leastPackets*p.packetBytes, int(min(float64(rate)*(roundTrip*5/4+leastDepth+l.depth).Seconds(), unbounded)))
}

// fitWindow follows a reply's beginning, and each of its ticks.
func (r *Reply) fitWindow() {
	p, known := pathOf(r.conn)
	if !known {
		return
	}
	l := r.transfer.link
	l.mu.Lock()
	now := time.Now()
	l.advance(now)
	// Unless the link has been narrow at some time, there is no window to lift either.
	bytes, needed := l.window(now, p, r.tickBytes), !l.narrowAt.IsZero()
	l.mu.Unlock()
	if r.tickBytes = 0; needed {
		clamp(r.conn, bytes)
	}
}
