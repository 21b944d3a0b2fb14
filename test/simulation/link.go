package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/meridian-network/belay/test/simulation/sched"
)

const (
	// A connection sends a piece at a time, which spares events.
	packetBytes, pieceBytes, firstWindow = 1500, 4 * packetBytes, 10 * packetBytes
	// smallBytes is a request, or a header, with all that wraps it.
	smallBytes = 600
	// A connection waits from leastResend to mostResend after it has lost its only packet.
	leastResend, mostResend = 200 * ms, 3200 * ms
	// mostUnsent is how many messages wait for a connection to a peer, before further ones are dropped.
	mostUnsent = 256
)

// pipe is one direction of a validator's link, which all its connections share. The zero pipe has no limit.
type pipe struct {
	bytesPerSecond float64
	// queue is the longest that a packet waits. One that would wait longer is dropped.
	queue     time.Duration
	busyUntil time.Duration
	// carried is the bytes since the trace last told of them.
	carried int
}

func (p *pipe) String() string {
	if !p.narrow() {
		return "unlimited"
	}
	return fmt.Sprintf("%.0f kB/s, with a queue of %v", p.bytesPerSecond/1000, p.queue)
}

func (p *pipe) narrow() bool { return p != nil && p.bytesPerSecond > 0 }

// clears returns how long it would be until some more bytes had passed, and whether the queue has room for them.
func (p *pipe) clears(bytes int) (after time.Duration, fits bool) {
	if !p.narrow() {
		return 0, true
	}
	waits := max(p.busyUntil-now(), 0)
	after = waits + time.Duration(float64(bytes)/p.bytesPerSecond*float64(time.Second))
	return after, after <= p.queue || (waits == 0 && bytes <= packetBytes)
}

func (p *pipe) take(bytes int) {
	if after, _ := p.clears(bytes); p.narrow() {
		p.busyUntil, p.carried = now()+after, p.carried+bytes
	}
}

// connection carries parcels in order, as TCP does: it sends more and more at once until a queue overflows, and then
// half as much. A node's own pipe is nil.
type connection struct {
	from, to *pipe
	// open is false once nobody wants the rest. What is in a queue by then has taken its time all the same.
	open func() bool
	// moved is told of the bytes that arrive, unless it is nil.
	moved func(bytes int)

	parcels []parcel
	// Of the parcels' bytes, flying are in a queue, and unsent have yet to be. window is the most that may fly.
	flying, unsent, window int
	// congested is set by the first loss, after which the window grows slowly.
	congested bool
	// resend is how long it last waited, having nothing in flight and no room in a queue. It is waiting until then.
	resend  time.Duration
	waiting bool
}

type parcel struct {
	bytes  int
	arrive func()
}

// send calls arrive once the bytes have passed both pipes. With no narrow one that is at once.
func (c *connection) send(bytes int, arrive func()) {
	if len(c.parcels) == 0 && !c.from.narrow() && !c.to.narrow() {
		arrive()
		return
	}
	c.parcels, c.unsent, c.window = append(c.parcels, parcel{bytes, arrive}), c.unsent+bytes, cmp.Or(c.window, firstWindow)
	c.pump()
}

func (c *connection) pump() {
	for c.unsent > 0 && c.flying < c.window && !c.waiting && c.open() {
		bytes := min(c.unsent, c.window, pieceBytes)
		left, leaves := c.from.clears(bytes)
		came, enters := c.to.clears(bytes)
		if !leaves || !enters {
			c.lose(bytes)
			continue
		}
		c.from.take(bytes)
		c.to.take(bytes)
		c.flying, c.unsent, c.resend = c.flying+bytes, c.unsent-bytes, 0
		sched.At(max(left, came), func() { c.deliver(bytes) })
	}
}

func (c *connection) lose(bytes int) {
	c.window, c.congested = c.flying/2, true
	if c.flying > 0 {
		c.window = max(c.window, min(c.flying, packetBytes))
		return
	}
	if c.window = packetBytes; bytes <= packetBytes {
		c.resend, c.waiting = min(max(2*c.resend, leastResend), mostResend), true
		sched.At(c.resend, func() { c.waiting = false; c.pump() })
	}
}

func (c *connection) deliver(bytes int) {
	if c.flying -= bytes; c.congested {
		c.window += packetBytes * bytes / max(c.window, packetBytes)
	} else {
		c.window += bytes
	}
	if c.moved != nil {
		c.moved(bytes)
	}
	var whole []parcel
	for ; len(c.parcels) > 0 && bytes >= c.parcels[0].bytes; c.parcels = c.parcels[1:] {
		whole, bytes = append(whole, c.parcels[0]), bytes-c.parcels[0].bytes
	}
	if len(c.parcels) > 0 {
		c.parcels[0].bytes -= bytes
	}
	c.pump()
	for _, p := range whole {
		p.arrive()
	}
}
