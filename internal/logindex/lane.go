package logindex

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	maxLaneRequests = 256
	// After a failure the same block is not asked for again this soon.
	failurePause = 200 * time.Millisecond
)

// Asker is who waits for a final block. Each has lanes of its own, so that none can hold up another.
type Asker int

// The askers.
const (
	Public    Asker = iota // a check, from anyone
	Keyed                  // a check with an entry point's key
	Sequencer              // a check with a sequencer's key, which comes with thousands of others
	Digest                 // a new block that consumes from it
	askers
)

// String names the asker's lanes in the metrics.
func (a Asker) String() string { return [...]string{"asked", "keyed", "sequencer", "consumed"}[a] }

// lane bounds one kind of request, for blocks or for pages.
//
// It serves the oldest and the newest request by turns. In order of arrival, every check
// that came after a burst would wait for them all.
type lane[ID comparable] struct {
	filler *Filler
	name   string
	// At most parallel requests are being served, and limit are admitted.
	parallel, limit int
	pace            *pace
	serve           func(ID) (cost, error)

	mu sync.Mutex
	// admitted is true for a request until it fails, and false in the pause after that.
	admitted   map[ID]bool
	waiting    []ID // oldest first
	workers    int
	newestNext bool
}

// request has an ID served, unless that is being done or there is no room. It reports whether it is under way.
func (l *lane[ID]) request(id ID) (underWay bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if underWay, ok := l.admitted[id]; ok {
		return underWay
	}
	if len(l.admitted) >= l.limit {
		turnedAwayTotal.WithLabelValues(l.name).Inc()
		return false
	}
	if l.admitted == nil {
		l.admitted = map[ID]bool{}
	}
	l.admitted[id], l.waiting = true, append(l.waiting, id)
	if l.workers < l.parallel {
		l.workers++
		l.filler.spawn(l.work)
	}
	return true
}

func (l *lane[ID]) work() {
	for id, ok := l.next(); ok; id, ok = l.next() {
		spent, err := l.serve(id)
		if err != nil {
			l.pause(id)
		} else {
			l.forget(id)
		}
		l.pace.pay(l.filler.ctx, spent)
	}
}

// next takes a waiting request. If there is none, the worker must end.
func (l *lane[ID]) next() (id ID, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch last := len(l.waiting) - 1; {
	case last < 0 || l.filler.ctx.Err() != nil:
		l.workers--
		return id, false
	case l.newestNext:
		id, l.waiting = l.waiting[last], l.waiting[:last]
	default:
		id, l.waiting = l.waiting[0], l.waiting[1:]
	}
	l.newestNext = !l.newestNext
	return id, true
}

func (l *lane[ID]) pause(id ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.admitted[id] = false
	time.AfterFunc(failurePause, func() { l.forget(id) })
}

func (l *lane[ID]) forget(id ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.admitted, id)
}

// cost is an estimate of the processor time that some work took, in microseconds.
type cost int

const (
	lookupCost  cost = 5
	readCost    cost = 50 // of a page or a table, from the archive
	failureCost cost = 1000
)

func peerCost(logs uint32) cost  { return 200 + cost(logs)/8 }
func chainCost(logs uint32) cost { return 1000 + 4*cost(logs) }

// pace holds work to a share of a core. Work is paid for afterwards, when its size is known.
type pace struct{ limiter *rate.Limiter }

const (
	unpaced   = 1e6 // cores
	burstCost = 250_000
)

func newPace(cores float64) *pace { return &pace{rate.NewLimiter(rate.Limit(cores*1e6), burstCost)} }

func (p *pace) pay(ctx context.Context, c cost) {
	for ; c > 0; c -= burstCost {
		if p.limiter.WaitN(ctx, min(int(c), burstCost)) != nil {
			return
		}
	}
}
