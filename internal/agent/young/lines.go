package young

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// lines has each sender's kept transactions in the order of their nonces, in which the node must get them. A pool
// takes one that comes before its turn, but then silently drops all but a few dozen of those.
type lines struct {
	mu       sync.Mutex
	bySender map[common.Address]*line
}

// line is one sender's. One goroutine serves it, from its first transaction until it is empty.
type line struct {
	sender common.Address
	// changed wakes that goroutine.
	changed chan struct{}
	// These two are guarded by the mutex of [lines]. lacks is the lowest nonce for which the node has no transaction,
	// as far as is known.
	kept  []*kept
	lacks uint64
	// slots is the sum of its transactions'.
	slots int64
}

// kept is a transaction in a line. Only that line's goroutine changes it, but for its atomic fields.
type kept struct {
	sent
	since time.Time
	// givenAt is when the node last took it, or zero. slots is what it has of the queue's window.
	givenAt time.Time
	slots   int64
	// refusals counts those since then.
	refusals int
	// isHeld is set while Belay holds a check of its messages.
	isHeld atomic.Bool
	// isReplaced is set once the node has taken another of its sender's with that nonce.
	isReplaced atomic.Bool
	isGone     bool
}

func (k *kept) wasGiven() bool { return !k.givenAt.IsZero() }

func (l *line) wake() {
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

// from returns the index of the first transaction that has at least a nonce.
func (l *line) from(nonce uint64) int {
	return sort.Search(len(l.kept), func(k int) bool { return l.kept[k].nonce >= nonce })
}

func (l *line) holdsUp(nonce uint64) bool { return l.from(l.lacks) < l.from(nonce) }

// join puts a transaction in its sender's line. If that line is new, it is returned, and the caller must serve it.
func (all *lines) join(one *kept) (begun *line) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.bySender[one.sender]
	if l == nil {
		l = &line{sender: one.sender, changed: make(chan struct{}, 1)}
		all.bySender[one.sender], begun = l, l
	} else if !l.holdsUp(one.nonce) {
		l.wake()
	}
	at := sort.Search(len(l.kept), func(k int) bool { return l.kept[k].nonce > one.nonce })
	l.kept = slices.Insert(l.kept, at, one)
	return begun
}

// left returns what a line still keeps. If that is nothing, the line has ended.
func (all *lines) left(l *line) []*kept {
	all.mu.Lock()
	defer all.mu.Unlock()
	if l.kept = slices.DeleteFunc(l.kept, func(k *kept) bool { return k.isGone }); len(l.kept) == 0 {
		delete(all.bySender, l.sender)
	}
	return slices.Clone(l.kept)
}

// isBehind reports whether a lower nonce is kept, which the node lacks.
func (all *lines) isBehind(t turn) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.bySender[t.sender]
	return l != nil && l.holdsUp(t.nonce)
}

func (all *lines) setLacks(l *line, nonce uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l.lacks = nonce
}

// passed says that the node has taken a transaction that was not kept. Later ones may have waited for its nonce.
func (all *lines) passed(s sent) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.bySender[s.sender]
	if l == nil || l.from(s.nonce) == len(l.kept) {
		return
	}
	for _, one := range l.kept[l.from(s.nonce):] {
		if one.nonce > s.nonce {
			break
		}
		one.isReplaced.Store(one.hash != s.hash)
	}
	l.wake()
}
