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

// Asker is who waits for a final block. Each has lanes of its own, so that none can hold up another.
type Asker int

// The askers.
const (
	Public Asker = iota // a check, from anyone
	Keyed               // a check from a client that has a key
	Digest              // a new block that consumes from it
	askers
)

// String names the asker's lanes in the metrics.
func (a Asker) String() string { return [...]string{"asked", "keyed", "consumed"}[a] }

// lane bounds one kind of request, for blocks or for pages.
type lane[ID comparable] struct {
	name    string
	limit   int           // of requests admitted
	running chan struct{} // a token for each fetch under way
	pace    *pace

	mu sync.Mutex
	// admitted is true for a request until it fails, and false in the pause after that.
	admitted map[ID]bool
}

func openLane[ID comparable](name string, parallel, limit int, p *pace) *lane[ID] {
	return &lane[ID]{name: name, limit: limit, running: make(chan struct{}, parallel), pace: p, admitted: map[ID]bool{}}
}

// admit reports whether the request is new and there is room, in which case run must
// follow, and whether it is under way, from now or from before.
func (l *lane[ID]) admit(id ID) (isNew, underWay bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if underWay, ok := l.admitted[id]; ok {
		return false, underWay
	}
	if len(l.admitted) >= l.limit {
		turnedAwayTotal.WithLabelValues(l.name).Inc()
		return false, false
	}
	l.admitted[id] = true
	return true, true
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
		l.mu.Lock()
		l.admitted[id] = false
		l.mu.Unlock()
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
