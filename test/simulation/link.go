package main

import (
	"time"

	"github.com/meridian-network/belay/test/simulation/sched"
)

const (
	packetBytes = 1500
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
		p.busyUntil = now() + after
	}
}

// connection carries parcels in order, as TCP does: it sends more and more at once until a queue overflows, and then
// half as much. A node's own pipe is nil.
type connection struct {
	from, to *pipe
	// open is false once nobody wants the rest. What is in a queue by then has taken its time all the same.
	open func() bool
	// moved, unless nil, is called whenever some bytes have arrived.
	moved func()

	parcels        []parcel
	unsent, window int
	// congested is set by the first loss, after which the window grows slowly.
	congested bool
	resend    time.Duration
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
	c.parcels, c.unsent = append(c.parcels, parcel{bytes, arrive}), c.unsent+bytes
	if len(c.parcels) == 1 {
		c.pump()
	}
}

func (c *connection) pump() {
	if !c.open() {
		c.parcels, c.unsent = nil, 0
		return
	}
	if c.window == 0 {
		c.window = 10 * packetBytes
	}
	bytes := min(c.window, c.unsent)
	left, leaves := c.from.clears(bytes)
	came, enters := c.to.clears(bytes)
	if !leaves || !enters {
		c.lose(bytes)
		return
	}
	c.from.take(bytes)
	c.to.take(bytes)
	if c.resend = 0; bytes == c.window && c.congested {
		c.window += packetBytes
	} else if bytes == c.window {
		c.window *= 2
	}
	sched.At(max(left, came), func() { c.deliver(bytes) })
}

func (c *connection) lose(bytes int) {
	c.window, c.congested = max(bytes/2, packetBytes), true
	if bytes > packetBytes {
		sched.At(ms, c.pump)
		return
	}
	c.resend = min(max(2*c.resend, leastResend), mostResend)
	sched.At(c.resend, c.pump)
}

func (c *connection) deliver(bytes int) {
	var whole []parcel
	for c.unsent -= bytes; len(c.parcels) > 0 && bytes >= c.parcels[0].bytes; c.parcels = c.parcels[1:] {
		whole, bytes = append(whole, c.parcels[0]), bytes-c.parcels[0].bytes
	}
	if len(c.parcels) > 0 {
		c.parcels[0].bytes -= bytes
		c.pump()
	}
	if c.moved != nil {
		c.moved()
	}
	for _, p := range whole {
		p.arrive()
	}
}
