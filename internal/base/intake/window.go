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
	// A delay of longQueue is no chance.
	longQueue = 100 * time.Millisecond
	// With a window of fewer packets, a sender waits for delayed acknowledgements.
	leastPackets = 3
	unbounded    = math.MaxInt32 / 2
	// maxHosts bounds the distances that are remembered, as a name may keep getting new addresses.
	maxHosts = 1 << 14
)

// widening is one attempt to get back to the peak with wider windows.
type widening struct {
	// delayBefore is the link's as it began. Its latest step was in the tick with the number stepped.
	delayBefore time.Duration
	stepped     int
	underWay    bool
}

// adjustDepth follows each tick. If replies wait and the link is not busy, their windows may be why: a path has become
// longer, or other traffic has a standing queue. They then widen at once, by enough to reach the peak again, and narrow slowly.
// But if packets are being lost, that is why, and wider windows would lose more.
func (l *Link) adjustDepth() {
	w := &l.widening
	w.underWay = w.underWay && l.number-w.stepped <= 2*l.slackTicks()
	switch {
	case l.lossyTicks() > 0:
		l.depth /= 2
	case l.isSlack():
		l.takeUpSlack()
	case l.ago(0).lingering > 0:
		l.depth -= l.depth / 16
	default:
		l.depth /= 2
	}
}

// slackTicks is how many ticks it takes to show slack. A few are not enough, as some bytes are never counted, such as those of a reply that was given up.
func (l *Link) slackTicks() int { return max(l.roundTicks(), peakTicks) }

// isSlack reports whether replies have waited throughout those, on a link that was not busy.
func (l *Link) isSlack() bool {
	round := l.slackTicks()
	sum, earlier := l.sum(0, round), l.sum(round/2, round)
	mean := tally{bytes: sum.bytes / int64(round), lingering: sum.lingering / int64(round)}
	return min(l.ago(0).lingering, earlier.lingering) >= leastTickBytes && !l.isBusy(&mean)
}

// takeUpSlack widens the windows, once in a round trip. If wide ones have only made a queue, the link has become
// narrower, and the peak is out of date.
func (l *Link) takeUpSlack() {
	w, bounded := &l.widening, l.rate(l.began) > 0
	switch round := l.slackTicks(); {
	case !bounded && l.delay >= longQueue, w.underWay && l.delay >= 2*w.delayBefore+longQueue:
		l.forgetFrom(round)
		l.findPeak()
		for k := range round {
			l.ago(k).busy = l.isBusy(l.ago(k))
		}
		l.depth, *w = 0, widening{}
	case !bounded:
	case !w.underWay:
		l.depth, *w = min(maxDepth, l.depth+tick), widening{l.delay, l.number, true}
	case l.number-w.stepped >= round:
		l.depth, w.stepped = min(maxDepth, max(2*l.depth, l.delay)), l.number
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
		// A late poll is repeated on a new connection. So while polls run out of time, handshakes still tell the delay.
		l.ago(0).noteCall(p.roundTrip - l.noteDistance(p).roundTrip)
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

// window returns the bytes that a reply may have on a path, given what it has lately had in a tick.
// It keeps that rate, as others may be unable to use their shares.
func (l *Link) window(now time.Time, p path, tickBytes int64) int {
	d, share := l.noteDistance(p), l.rate(now)/l.sharers()
	if share == 0 {
		return unbounded
	}
	rate := max(share, tickBytes*int64(time.Second/tick))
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
	bytes := l.window(now, p, r.pace)
	l.mu.Unlock()
	r.outOfOrder = new(p.outOfOrder)
	r.setWindow(bytes)
}

func (r *Reply) setWindow(bytes int) {
	if bounded := bytes < unbounded; r.clamped.Swap(bounded) || bounded {
		clamp(r.conn, bytes)
	}
}

// End lifts the window, for the connection's next use.
func (r *Reply) End() {
	r.setWindow(unbounded)
	r.Doubt() // If its transfer goes on, it has failed.
}
