package logindex

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/meridian-network/belay/internal/base/sleep"
)

const (
	maxLaneRequests = 256
	// After a failure the same block is not asked for again this soon.
	failurePause = 200 * time.Millisecond
)

type laneKind int

const (
	newLane      laneKind = iota // blocks that are not final yet
	consumedLane                 // final blocks that a new block consumes from
	askedLane                    // final blocks that only a check, and so anyone, asked about
	laneKinds
)

// lane bounds one kind of request, for blocks or for pages.
type lane[ID comparable] struct {
	name    string
	limit   int           // of requests admitted
	running chan struct{} // a token for each fetch under way
	pace    *pace

	mu       sync.Mutex
	admitted map[ID]struct{}
}

func openLane[ID comparable](name string, parallel, limit int, p *pace) *lane[ID] {
	return &lane[ID]{name: name, limit: limit, running: make(chan struct{}, parallel), pace: p, admitted: map[ID]struct{}{}}
}

// admit reports whether the request is new and there is room. If so, run must follow.
func (l *lane[ID]) admit(id ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, ok := l.admitted[id]; ok {
		return false
	}
	if len(l.admitted) >= l.limit {
		turnedAwayTotal.WithLabelValues(l.name).Inc()
		return false
	}
	l.admitted[id] = struct{}{}
	return true
}

// run does an admitted request's work in its turn.
func (l *lane[ID]) run(ctx context.Context, id ID, work func() (cost, error)) {
	select {
	case l.running <- struct{}{}:
	case <-ctx.Done():
		return
	}
	spent, err := work()
	l.pace.pay(ctx, spent)
	<-l.running
	if err != nil {
		sleep.For(ctx, failurePause)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.admitted, id)
}

// cost is an estimate of the processor time that some work took, in microseconds.
type cost int

const (
	lookupCost  cost = 5
	readCost    cost = 100 // of a page or a table, from the archive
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
