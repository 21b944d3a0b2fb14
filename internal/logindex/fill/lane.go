package fill

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
)

const (
	maxLaneRequests = 256
	// After a failure the same block is not asked for again this soon.
	failurePause = 200 * time.Millisecond
	// waitsPerRequest, times a lane's limit, bounds the waits that one account has there.
	waitsPerRequest = 4
)

// Asker is who waits for a final block.
type Asker struct {
	class class
	// account tells keys apart, and the chains whose blocks consume.
	account common.Hash
	wait    *Wait
}

// Awaiting returns the same asker, whose fetches a [Wait] joins.
func (a Asker) Awaiting(w *Wait) Asker {
	a.wait = w
	return a
}

// Public is the asker of a check that has no key, and Digest of a new block that consumes from the final one.
var Public, Digest = Asker{class: public}, Asker{class: digests}

// CopiesOnly is a public asker for whom only peers' and the archive's pages are read, and never a chain's nodes.
var CopiesOnly = Asker{class: public, account: common.Hash{1}}

// Keyed returns the asker of the checks that come with a key, given its hash.
func Keyed(account common.Hash) Asker { return Asker{class: keyed, account: account} }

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
	classes = logindex.PageClasses
)

// String names the class's lanes in the metrics.
func (c class) String() string { return [...]string{"asked", "keyed", "consumed"}[c] }

// fairShare bounds one kind of request, for blocks or for pages, and shares it among accounts.
//
// No account may take more room than it leaves free, whether among the requests that are admitted or those
// being served, and the accounts take turns. So one that floods the fairShare delays only itself.
type fairShare[ID comparable] struct {
	filler *Filler
	name   string
	// One account alone has at most parallel requests being served, and limit admitted. All together have twice that.
	parallel, limit int
	pace            *pace.Pace
	serve           func(id ID, account common.Hash) (pace.Cost, error)
	// failed, unless nil, passes on a request that failed. It is called with each wait that had joined, and then with none.
	failed func(id ID, account common.Hash, w *Wait)
	// payForFailure, unless nil, keeps a failed request's place for longer.
	payForFailure func(id ID)

	mu sync.Mutex
	// queues has the accounts that are not idle, and turns those with a request that waits, the next first.
	queues            map[common.Hash]*requests[ID]
	turns             []*requests[ID]
	admitted, serving int
}

// requests are those of one account. Another's request for the same ID is kept apart, or it would wait behind these.
type requests[ID comparable] struct {
	account        common.Hash
	admitted       map[ID]*attempt
	waiting        []ID // oldest first
	serving, waits int
	newestNext     bool
}

// attempt is a request that has been admitted.
type attempt struct {
	began time.Time
	// failed is set in the pause after a failure.
	failed bool
	waits  []*Wait
}

// join has waits told when an attempt ends, if that may be soon. Any of them may be nil.
func (l *fairShare[ID]) join(q *requests[ID], a *attempt, waits []*Wait) {
	for _, w := range waits {
		repeated := len(a.waits) > 0 && a.waits[len(a.waits)-1] == w
		if w != nil && !repeated && q.waits < waitsPerRequest*l.limit && time.Since(a.began) < MaxWait {
			w.join()
			a.waits = append(a.waits, w)
			q.waits++
		}
	}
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
func (l *fairShare[ID]) request(id ID, account common.Hash, waits ...*Wait) (underWay bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := l.queues[account]
	if q == nil {
		q = &requests[ID]{account: account, admitted: map[ID]*attempt{}}
	}
	if a := q.admitted[id]; a != nil {
		if !a.failed {
			l.join(q, a, waits)
		}
		return !a.failed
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
	a := &attempt{began: time.Now()}
	l.queues[account], q.admitted[id], q.waiting = q, a, append(q.waiting, id)
	l.join(q, a, waits)
	l.admitted++
	l.dispatch()
	return true
}

// has reports whether a request is under way, or has just failed.
func (l *fairShare[ID]) has(id ID, account common.Hash) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := l.queues[account]
	return q != nil && q.admitted[id] != nil
}

// dispatch begins to serve as many requests as there is room for. The caller holds the lock.
func (l *fairShare[ID]) dispatch() {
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
func (l *fairShare[ID]) work(q *requests[ID], id ID) {
	spent, err := l.serve(id, q.account)
	waits := l.end(q, id, err)
	if err != nil && l.failed != nil {
		for _, w := range append(waits, nil) {
			l.failed(id, q.account, w)
		}
	}
	for _, w := range waits {
		w.leave()
	}
	if l.pace.Pay(l.filler.ctx, spent); err != nil && l.payForFailure != nil {
		l.payForFailure(id)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	q.serving--
	l.serving--
	l.dropIfIdle(q)
	l.dispatch()
}

// end ends an attempt, and returns the waits that had joined it.
func (l *fairShare[ID]) end(q *requests[ID], id ID, err error) (waits []*Wait) {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := q.admitted[id]
	waits, a.waits, a.failed = a.waits, nil, err != nil
	q.waits -= len(waits)
	if !a.failed {
		l.forget(q, id)
		return waits
	}
	time.AfterFunc(failurePause, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.forget(q, id)
	})
	return waits
}

func (l *fairShare[ID]) forget(q *requests[ID], id ID) {
	delete(q.admitted, id)
	l.admitted--
	l.dropIfIdle(q)
}

func (l *fairShare[ID]) dropIfIdle(q *requests[ID]) {
	if len(q.admitted) == 0 && q.serving == 0 {
		delete(l.queues, q.account)
	}
}
