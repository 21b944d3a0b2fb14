package logindex

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"
)

const (
	maxLaneRequests = 256
	// After a failure the same block is not asked for again this soon.
	failurePause = 200 * time.Millisecond
)

// Asker is who waits for a final block.
type Asker struct {
	class class
	// account tells keys apart, and the chains whose blocks consume.
	account common.Hash
}

// Public is the asker of a check that has no key, and Digest of a new block that consumes from the final one.
var Public, Digest = Asker{class: public}, Asker{class: digests}

// Keyed returns the asker of the checks that come with a key, given its hash.
func Keyed(account common.Hash) Asker { return Asker{keyed, account} }

// DigestOf returns the asker of one chain's new blocks. The chains take turns, so that one block's many old messages delay no other chain's.
func DigestOf(chain int) (asker Asker) {
	asker.class = digests
	binary.BigEndian.PutUint64(asker.account[:], uint64(chain)+1) //nolint:gosec // It is an index.
	return asker
}

// Digests reports whether the asker is a new block.
func (a Asker) Digests() bool { return a.class == digests }

// class is a kind of asker. Each has lanes of its own, so that none can hold up another.
type class int

const (
	public class = iota
	keyed
	digests
	classes
)

// String names the class's lanes in the metrics.
func (c class) String() string { return [...]string{"asked", "keyed", "consumed"}[c] }

// lane bounds one kind of request, for blocks or for pages, and shares it among accounts.
//
// No account may take more room than it leaves free, whether among the requests that are admitted or those
// being served, and the accounts take turns. So one that floods the lane delays only itself.
type lane[ID comparable] struct {
	filler *Filler
	name   string
	// One account alone has at most parallel requests being served, and limit admitted. All together have twice that.
	parallel, limit int
	pace            *pace
	serve           func(id ID, account common.Hash) (cost, error)

	mu sync.Mutex
	// queues has the accounts that are not idle, and turns those with a request that waits, the next first.
	queues            map[common.Hash]*requests[ID]
	turns             []*requests[ID]
	admitted, serving int
}

// requests are those of one account. Another's request for the same ID is kept apart, or it would wait behind these.
type requests[ID comparable] struct {
	account common.Hash
	// admitted is true for a request that is under way, and false in the pause after a failure.
	admitted   map[ID]bool
	waiting    []ID // oldest first
	serving    int
	newestNext bool
}

// next takes the oldest and the newest request by turns. In order of
// arrival, every check that came after a burst would wait for them all.
func (q *requests[ID]) next() (id ID) {
	if last := len(q.waiting) - 1; q.newestNext {
		id, q.waiting = q.waiting[last], q.waiting[:last]
	} else {
		id, q.waiting = q.waiting[0], q.waiting[1:]
	}
	q.newestNext = !q.newestNext
	return id
}

// request has an ID served, unless that is being done or there is no room. It reports whether it is under way.
func (l *lane[ID]) request(id ID, account common.Hash) (underWay bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := l.queues[account]
	if q == nil {
		q = &requests[ID]{account: account, admitted: map[ID]bool{}}
	}
	if underWay, ok := q.admitted[id]; ok {
		return underWay
	}
	if len(q.admitted) >= 2*l.limit-l.admitted {
		turnedAwayTotal.WithLabelValues(l.name).Inc()
		return false
	}
	if l.queues == nil {
		l.queues = map[common.Hash]*requests[ID]{}
	}
	if len(q.waiting) == 0 {
		l.turns = append(l.turns, q)
	}
	l.queues[account], q.admitted[id], q.waiting = q, true, append(q.waiting, id)
	l.admitted++
	l.dispatch()
	return true
}

// dispatch begins to serve as many requests as there is room for. The caller holds the lock.
func (l *lane[ID]) dispatch() {
	for {
		i := slices.IndexFunc(l.turns, func(q *requests[ID]) bool { return q.serving < 2*l.parallel-l.serving })
		if i < 0 {
			return
		}
		q := l.turns[i]
		id := q.next()
		if l.turns = slices.Delete(l.turns, i, i+1); len(q.waiting) > 0 {
			l.turns = append(l.turns, q)
		}
		q.serving++
		l.serving++
		l.filler.spawn(func() { l.work(q, id) })
	}
}

// work serves one request, and keeps its place until that has been paid for.
func (l *lane[ID]) work(q *requests[ID], id ID) {
	spent, err := l.serve(id, q.account)
	if err != nil {
		l.pause(q, id)
	} else {
		l.forget(q, id)
	}
	l.pace.pay(l.filler.ctx, spent)
	l.mu.Lock()
	defer l.mu.Unlock()
	q.serving--
	l.serving--
	l.dropIfIdle(q)
	l.dispatch()
}

func (l *lane[ID]) pause(q *requests[ID], id ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q.admitted[id] = false
	time.AfterFunc(failurePause, func() { l.forget(q, id) })
}

func (l *lane[ID]) forget(q *requests[ID], id ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(q.admitted, id)
	l.admitted--
	l.dropIfIdle(q)
}

func (l *lane[ID]) dropIfIdle(q *requests[ID]) {
	if len(q.admitted) == 0 && q.serving == 0 {
		delete(l.queues, q.account)
	}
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
