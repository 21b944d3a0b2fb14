package intake

import (
	"context"
	"io"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// A late read is asked of a second sender too, in case the first is to blame. On a full link it is not, and the second
// reply would only make every read later. So a read that keeps pace with the others of the same moment is left alone.
//
// A link also looks full while its only senders are slow. So one such read at a time is raced all the same. If that
// was needless, none is for sparePause times as long, which holds what is thrown away to under a tenth.

const (
	// A transfer keeps pace while it gets one part in paceParts of an even share. It is starved once it has not for starvedAfter.
	paceParts    = 8
	starvedAfter = 500 * time.Millisecond
	// The share is that among those which keep pace, or get one part in mostSharers of the link. Were it only the first,
	// a dozen equal ones that had all been behind for a moment would stay so.
	mostSharers = paceParts * paceParts
	// Lost packets starve transfers too, and races lose more packets. So that time doubles with each race, up to maxDoublings.
	// A link that overflows gets them all, and no spare race, as it has shown that it is the limit.
	maxDoublings = 3
	// It also grows by the link's delay, which a reply on a new connection meets tripsToBegin times before its first byte.
	tripsToBegin = 3
	// The spare race is another's after maxSpareWait, whatever has become of it.
	sparePause   = 10
	maxSpareWait = 20 * time.Second
)

// Transfer is one read, from however many senders. It is safe for concurrent use.
type Transfer struct {
	link *Link

	begun atomic.Bool

	// The link's lock guards the rest. The transfer last had its share at keptPace, and has now had it up to the link's fair.
	keptPace time.Time
	fair     int64
	// came is when its latest bytes did.
	came time.Time
	// counted is the number of the last tick in which it was a sharer.
	counted int
	// races is its part of the link's.
	races int
	// front, unless nil, is the reply that is furthest on.
	front *Reply
	// spareBegan is zero unless it has the spare race.
	spareBegan time.Time
}

// Begin returns a transfer.
func (l *Link) Begin() *Transfer {
	t := &Transfer{link: l}
	if l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		t.keptPace, t.fair = time.Now(), l.fair
	}
	return t
}

// HasBegun reports whether any of it has come.
func (t *Transfer) HasBegun() bool { return t.begun.Load() }

// IsArriving reports whether any of it has just come, so that its request was not lost. A nil one is not.
func (t *Transfer) IsArriving() bool {
	if t == nil || t.link == nil {
		return false
	}
	t.link.mu.Lock()
	defer t.link.mu.Unlock()
	return time.Since(t.came) < starvedAfter+t.link.delay
}

// Excused reports whether the link, and not the sender, explains why the transfer is late. A nil one has no excuse.
func (t *Transfer) Excused() bool {
	if t == nil || t.link == nil {
		return false
	}
	t.link.mu.Lock()
	defer t.link.mu.Unlock()
	return t.isExcused(time.Now())
}

func (t *Transfer) isExcused(now time.Time) bool {
	l := t.link
	l.advance(now)
	doublings := min(l.races, maxDoublings)
	if l.overflows() {
		doublings = maxDoublings
	}
	return l.isFull() && now.Sub(t.keptPace) < starvedAfter<<doublings+tripsToBegin*l.delay
}

// MayRepeat reports whether a late transfer may be asked of another sender too. The caller then does so, and calls [Transfer.End].
func (t *Transfer) MayRepeat() bool {
	if t == nil || t.link == nil {
		return true
	}
	l := t.link
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if t.isExcused(now) {
		if now.Before(l.nextSpare) || l.overflows() {
			return false
		}
		t.spareBegan, l.nextSpare = now, now.Add(maxSpareWait)
	}
	if l.isFull() {
		t.races++
		l.races++
	}
	return true
}

// End says whether a repeat has won.
func (t *Transfer) End(repeatWon bool) {
	if t == nil || t.link == nil {
		return
	}
	l := t.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.races, t.races = l.races-t.races, 0; !l.nextSpare.Equal(t.spareBegan.Add(maxSpareWait)) {
		return
	}
	if l.nextSpare = time.Now(); !repeatWon {
		l.nextSpare = l.nextSpare.Add(min(sparePause*time.Since(t.spareBegan), maxSpareWait))
	}
}

// Reply is what one sender gives of a transfer. Only one goroutine may use it at a time. A nil one counts nothing.
type Reply struct {
	transfer *Transfer
	limit    *limit
	// bytes is how much of it has come. The rest are as in rivals.go.
	bytes            int64
	trial            trial
	doubted, trailed bool
	// conn is nil if its window cannot be set. tickBytes have come in the tick with the number tick.
	conn      *net.TCPConn
	tick      int
	tickBytes int64
	// pace is the bytes that it has had in a tick, on average over about the round trip before that one.
	pace int64
	// outOfOrder is nil until its path has been looked at.
	outOfOrder *uint32
	clamped    atomic.Bool
	// first is when its first byte came.
	first time.Time
	// AtSendersPace is set while the sender is still making the reply. That it lingers then says nothing of the link.
	AtSendersPace bool
}

// On returns the transfer's reply on a connection, which is nil if it is not known. If it is, call [Reply.End].
// Its bytes put off the limits that [Within] has set on ctx.
func (t *Transfer) On(ctx context.Context, conn net.Conn) *Reply {
	r := &Reply{transfer: t, limit: limitOf(ctx), conn: tcpOf(conn)}
	if t.link != nil {
		r.fitWindow()
	}
	return r
}

// HandTo makes a reply that was read ahead a part of the transfer that now waits for it. ctx is as in [Transfer.On].
func (r *Reply) HandTo(ctx context.Context, t *Transfer) {
	r.transfer, r.limit, r.AtSendersPace = t, limitOf(ctx), false
}

// Count takes the bytes that have just been read.
func (r *Reply) Count(n int) {
	if r == nil || n == 0 {
		return
	}
	t, l, bytes := r.transfer, r.transfer.link, int64(n)
	t.begun.Store(true)
	if r.limit.count(bytes); l == nil {
		return
	}
	l.mu.Lock()
	now := time.Now()
	if l.advance(now); r.first.IsZero() || r.AtSendersPace {
		r.first = now
	}
	l.count(r, bytes, now)
	r.bytes += bytes
	r.notePlace()
	newTick := r.tick != l.number
	if newTick {
		ticks := int64(l.number - r.tick)
		r.pace += (r.tickBytes - r.pace*ticks) / max(ticks, int64(l.roundTicks()-1))
		r.tick, r.tickBytes = l.number, 0
	}
	l.mu.Unlock()
	if newTick {
		r.fitWindow()
	}
	r.tickBytes += bytes
}

func (l *Link) count(r *Reply, bytes int64, now time.Time) {
	t, present := r.transfer, l.ago(0)
	present.bytes, t.came = present.bytes+bytes, now
	l.fair += bytes / l.sharers()
	// What it missed long ago says nothing of its sender now.
	mostOwed := l.peak * int64(starvedAfter/tick) / l.sharers()
	if t.fair = min(l.fair, max(t.fair, l.fair-max(mostOwed, bytes))+paceParts*bytes); t.fair == l.fair {
		t.keptPace = now
	}
	if now.Sub(r.first) < lingersAfter {
		return
	}
	shares := t.fair == l.fair || r.pace >= l.peak/mostSharers
	if present.lingering += bytes; shares && (t.counted == 0 || l.number-t.counted >= l.roundTicks()) {
		t.counted = l.number
		present.sharers++
	}
}

// Reader returns a body whose reads are counted.
func (r *Reply) Reader(body io.Reader) io.Reader { return counted{body, r} }

// Body is a reply over HTTP.
type Body struct {
	*Reply
	body io.ReadCloser
}

// Open is [Transfer.On] for the body that a request gives, which must be made with the context that it is passed.
func (t *Transfer) Open(ctx context.Context, request func(context.Context) (io.ReadCloser, error)) (*Body, error) {
	var conn net.Conn
	body, err := request(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn = got.Conn }}))
	if err != nil {
		return nil, err
	}
	return &Body{t.On(ctx, conn), body}, nil
}

func (b *Body) Read(p []byte) (int, error) { return counted{b.body, b.Reply}.Read(p) }

// Close ends the reply.
func (b *Body) Close() error {
	b.End()
	return b.body.Close()
}

type counted struct {
	io.Reader
	reply *Reply
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.reply.Count(n)
	return n, err
}
