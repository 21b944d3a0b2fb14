// Package intake owns a validator's bytes in flight. It tells a sender that is slow from a link that is full, so that
// lateness is not taken for loss.
//
// It goes by the bytes that come, and so needs to be told nothing of the link or of its queues. A validator that is short of
// CPU reads no faster either, and its link counts as full too: either way, more requests would bring no more bytes.
//
//	link.go       whether the link is full
//	delay.go      how long it holds everything up
//	transfer.go   whether one read is to blame for being late, and when it may be repeated
//	rivals.go     when a reply is given up for another with the same bytes
//	window.go     how much each connection may have on its way
//	limit.go      when a read has failed
//	shortage.go   what a validator that is behind is short of
package intake

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Bytes are counted by the tick. The ticks that are kept span a round of blocks.
	tick, ticksKept = 50 * time.Millisecond, 64
	// One tick can show more than the link carries, as a lost packet or a busy reader has held bytes up. So the peak is the mean of some.
	peakTicks = 6
	// A reply lingers once it has been arriving for lingersAfter. On a link with room, few do.
	lingersAfter = 25 * time.Millisecond
	// leastTickBytes is the least that can fill a link, at 320 kbit/s.
	leastTickBytes = 2 << 10
	// If overflowTicks of the recent ones have lost packets, the link carries no more than it has in those.
	overflowTicks = 3
	// The link has proved narrow once it was busy for steadyTicks of the last recentTicks. That holds for narrowFor.
	steadyTicks, recentTicks = 6, 10
	narrowFor                = 15 * time.Second
)

// Link is all that one validator receives in bulk. It is safe for concurrent use. The zero Link is ready, and a nil one is never full.
type Link struct {
	reserved atomic.Bool

	mu sync.Mutex
	// ticks is a ring, in which the present one has the index number%ticksKept. It began at began.
	ticks  [ticksKept]tally
	number int
	began  time.Time
	// peak is about the most bytes that a tick has lately had.
	peak int64
	// delay is how long it has lately held up even the quickest call.
	delay time.Duration
	// narrowPeak is what that was at narrowAt, when the link last proved narrow.
	narrowPeak int64
	narrowAt   time.Time
	// fair is how many bytes a transfer would have had so far, if it had always got an even share.
	fair int64
	// lastSharers counts those of the round trip that ended with the last tick.
	lastSharers int64
	// races counts the repeats that are under way, of those that began on a full link.
	races int
	// nextSpare is when a transfer that keeps pace may next be raced.
	nextSpare time.Time
	// depth is how much of the link's time the windows allow for, beyond the least. See window.go.
	depth     time.Duration
	widening  widening
	distances map[netip.Addr]distance
}

// tally is what has come in one tick.
type tally struct {
	bytes, lingering int64
	// sharers counts the lingering transfers that had a share, each once in a round trip.
	sharers int64
	// busy is set as the tick ends.
	busy bool
	// lossy is set if a reply has lost a packet.
	lossy bool
	// delay is the least that [Link.NoteCall] has been given, if timed is set.
	delay time.Duration
	timed bool
}

func (l *Link) ago(ticks int) *tally { return &l.ticks[(l.number+ticksKept-ticks)%ticksKept] }

// isBusy reports whether a tick has had about as much as any, and replies have had to wait for that.
// One node that drips among quick ones does not make it so.
func (l *Link) isBusy(t *tally) bool {
	return t.bytes >= l.peak/2 && t.lingering >= max(l.peak/8, leastTickBytes)
}

// advance ends the ticks that have passed. The caller holds the lock.
func (l *Link) advance(now time.Time) {
	if now.Sub(l.began) >= ticksKept*tick {
		l.ticks, l.began, l.peak, l.delay, l.lastSharers = [ticksKept]tally{}, now, 0, 0, 0
		l.number++
	}
	for ; now.Sub(l.began) >= tick; l.began = l.began.Add(tick) {
		l.endTick()
		l.number++
		*l.ago(0) = tally{}
	}
}

func (l *Link) endTick() {
	if l.delay = l.leastDelay(); l.overflows() {
		l.forgetFrom(recentTicks)
	}
	l.findPeak()
	l.ago(0).busy, l.lastSharers = l.isBusy(l.ago(0)), l.sum(0, l.roundTicks()).sharers
	l.adjustDepth()
	if l.ago(0).busy && l.isSteady() {
		l.narrowPeak, l.narrowAt = l.peak, l.began
	}
}

// forgetFrom leaves the older ticks out of the peak, as the link has shown that it no longer carries so much.
func (l *Link) forgetFrom(ticks int) {
	for k := ticks; k < ticksKept; k++ {
		l.ago(k).bytes = 0
	}
}

func (l *Link) findPeak() {
	var run int64
	l.peak = 0
	for k := range ticksKept {
		if run += l.ago(k).bytes; k >= peakTicks {
			run -= l.ago(k - peakTicks).bytes
		}
		l.peak = max(l.peak, run/peakTicks)
	}
}

// sum adds up the ticks from one to just before another, counting back.
func (l *Link) sum(from, to int) (sum tally) {
	for k := from; k < to; k++ {
		t := l.ago(k)
		sum.bytes, sum.lingering, sum.sharers = sum.bytes+t.bytes, sum.lingering+t.lingering, sum.sharers+t.sharers
	}
	return sum
}

// lately counts the recent ticks of some kind.
func (l *Link) lately(is func(*tally) bool) (count int) {
	for k := range recentTicks {
		if is(l.ago(k)) {
			count++
		}
	}
	return count
}

func (l *Link) lossyTicks() int { return l.lately(func(t *tally) bool { return t.lossy }) }

func (l *Link) overflows() bool { return l.lossyTicks() >= overflowTicks }

func (l *Link) isSteady() bool { return l.lately(func(t *tally) bool { return t.busy }) >= steadyTicks }

// isQueued reports whether the link is full of something, in a gap between the gusts of its replies.
func (l *Link) isQueued() bool {
	return l.delay >= longQueue && l.rate(l.began) > 0 && l.sum(0, l.slackTicks()).lingering >= leastTickBytes
}

func (l *Link) isFull() bool {
	return l.isBusy(l.ago(0)) || l.ago(1).busy || l.isSteady() || l.isQueued()
}

// isQuiet reports whether the link surely has no queue. Drafts can fill it, though it does not count as full.
func (l *Link) isQuiet() bool { return l.ago(0).bytes+l.ago(1).bytes < max(l.peak/4, leastTickBytes) }

// sharers is how many transfers the link is divided among.
func (l *Link) sharers() int64 { return max(1, l.ago(0).sharers, l.lastSharers) }

// rate is [State.Rate].
func (l *Link) rate(now time.Time) int64 {
	if now.Sub(l.narrowAt) >= narrowFor {
		return 0
	}
	return max(l.narrowPeak, l.peak) * int64(time.Second/tick)
}

// Reserve says whether the agreed log needs the links between the validators, so that all that can wait should.
func (l *Link) Reserve(needed bool) {
	if l != nil {
		l.reserved.Store(needed)
	}
}

// IsReserved returns what [Link.Reserve] has last said.
func (l *Link) IsReserved() bool { return l != nil && l.reserved.Load() }

// State is how a link is at one moment.
type State struct {
	// Full is set while replies wait for each other, and come about as quickly as any have of late.
	Full bool
	// Rate is the bytes that it carries in a second. It is zero unless it has lately been full for some tenths of a second.
	Rate uint64
}

// State says how the link is now.
func (l *Link) State() State {
	if l == nil {
		return State{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.advance(now)
	return State{Full: l.isFull(), Rate: uint64(l.rate(now))}
}

// Narrow reports whether the link's rate has lately been what held its validator up.
func (s State) Narrow() bool { return s.Rate > 0 }

// Tight reports whether it is so now. A moment's burst fills any link, but does not make it tight.
func (s State) Tight() bool { return s.Full && s.Narrow() }
