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
	// maxHosts bounds the distances that are remembered, as a name may keep getting new addresses.
	maxHosts = 1 << 14
)

// adjustDepth follows each tick. If replies wait and the link is not busy, their windows may be why: a path has become
// longer, or other traffic has a standing queue. They then widen at once, by enough to reach the peak again, and narrow slowly.
// But if packets are being lost, that is why, and wider windows would lose more.
func (l *Link) adjustDepth() {
	slack := func(t *tally) bool { return !t.busy && t.lingering >= leastTickBytes }
	switch {
	case l.lossyTicks() > 0:
		l.depth /= 2
	case slack(l.ago(0)) && slack(l.ago(1)):
		l.depth = min(maxDepth, 4*l.depth+leastDepth)
	case l.ago(0).lingering > 0:
		l.depth -= l.depth / 16
	default:
		l.depth /= 2
	}
}

// path is what the kernel knows of a connection.
type path struct {
	host        netip.Addr
	roundTrip   time.Duration
	packetBytes int
	// outOfOrder counts the packets that have come after a gap.
	outOfOrder uint32
}

// tcpOf returns nil if there is no such connection underneath.
func tcpOf(conn net.Conn) *net.TCPConn {
	if secured, is := conn.(*tls.Conn); is {
		conn = secured.NetConn()
	}
	tcp, _ := conn.(*net.TCPConn)
	return tcp
}

// distance is the least round trip to a host, over all connections.
type distance struct {
	roundTrip time.Duration
	// trusted is set once it has been seen on a quiet link. Until then it may be mostly the link's own queue.
	trusted bool
}

// onWire returns how much of a reply's time a window should allow for. Two round trips let a distant sender speed up as
// it would from a slow start. Half of one drains any queue that it has in it.
func (d distance) onWire() time.Duration {
	if d.trusted {
		return 2 * d.roundTrip
	}
	return d.roundTrip / 2
}

// NotePath learns how far away a new connection's host is.
func (l *Link) NotePath(conn net.Conn) {
	if p, known := pathOf(tcpOf(conn)); known && l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.advance(time.Now())
		l.noteDistance(p)
	}
}

func (l *Link) noteDistance(p path) distance {
	if l.distances == nil || len(l.distances) > maxHosts {
		l.distances = map[netip.Addr]distance{}
	}
	d, known := l.distances[p.host]
	if !known || p.roundTrip < d.roundTrip {
		d.roundTrip = p.roundTrip
	}
	d.trusted = d.trusted || l.isQuiet()
	l.distances[p.host] = d
	return d
}

// window returns the bytes that a reply may have on a path, given what it has had in the last tick.
// It keeps that rate, as others may be unable to use their shares.
func (l *Link) window(now time.Time, p path, lastTickBytes int64) int {
	d, share := l.noteDistance(p), l.rate(now)/l.sharers()
	if share == 0 {
		return unbounded
	}
	rate := max(share, lastTickBytes*int64(time.Second/tick))
	return max(leastPackets*p.packetBytes, int(min(float64(rate)*(d.onWire()+leastDepth+l.depth).Seconds(), unbounded)))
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
	if r.outOfOrder != nil && p.outOfOrder > *r.outOfOrder {
		l.ago(0).lossy = true
	}
	bytes := l.window(now, p, r.tickBytes)
	l.mu.Unlock()
	r.tickBytes, r.outOfOrder = 0, new(p.outOfOrder)
	r.setWindow(bytes)
}

func (r *Reply) setWindow(bytes int) {
	if bounded := bytes < unbounded; r.clamped.Swap(bounded) || bounded {
		clamp(r.conn, bytes)
	}
}

// End lifts the window, for the connection's next use.
func (r *Reply) End() { r.setWindow(unbounded) }
