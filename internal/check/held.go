package check

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc/admit"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

const (
	// LeastHeldBytes prices a queue that holds checks by how often it is woken, more than by its size.
	LeastHeldBytes = 32 << 10
	// loanStepBytes is how much memory is borrowed at a time.
	loanStepBytes = 8 << 10
	// groupBytes covers a group and its event, and pollBytes the goroutine of an event that waits for nodes.
	groupBytes, pollBytes = 512, 4 << 10
	// claimsPerStep bounds how long woken checks keep new ones waiting.
	claimsPerStep = 256
)

// waiter is a check that waits for an event.
type waiter struct {
	Question
	// foundIn is as in [verdict.Table.Find].
	foundIn []common.Hash
	// These are room for the claims of most checks.
	only        [1]message.Claim
	onlyFoundIn [1]common.Hash
	// last is the retry that the check is held with. It is zero until then, while the check waits for nodes.
	last  api.Answer
	until time.Time
	// group is nil while the check is being decided. expiry is nil unless it is held. place and rank are its places in those.
	group       *group
	expiry      *expiry
	place, rank int
}

var (
	waiters = sync.Pool{New: func() any { return new(waiter) }}
	// A waiter is pointed to from its group, whose slice may be half empty, and from its expiry.
	waiterBytes = sizeOf[waiter]() + (2+placesPerCheck)*sizeOf[*waiter]()
)

// remember notes where the check's logs were found. It is given no hits if they were not looked for.
func (w *waiter) remember(hits []verdict.Hit) {
	for k := range hits {
		if hits[k].Found {
			w.foundIn[k] = hits[k].Block.Hash
		}
	}
}

func bytesToKeep(q *Question) int { return waiterBytes + max(0, len(q.Claims)-1)*claimBytes }

// group is the checks of one queue that wait for one event.
type group struct {
	queue  *Queue
	event  *Event
	checks []*waiter
	// place is the group's place in its event, whose lock guards it. own is that in its queue.
	place, own int
	// round is set once the event has happened.
	round *Round
}

func (e *Event) groupBytes() int {
	if e.round != nil {
		return groupBytes + pollBytes
	}
	return groupBytes
}

// held is the part of a [Queue] that has the checks which wait.
type held struct {
	// groups has every group that has checks, and groupOf those that more may join.
	groups   []*group
	groupOf  map[*Event]*group
	expiring expiries
	// waiting counts the waiters, and bytes is their memory and their groups'. memory covers that.
	waiting, bytes int
	memory         admit.Reservation
	// heldMemory covers it again while any check is held, with the transport's keptBytes.
	heldMemory admit.Reservation
	keptBytes  int
	// ended is set once no check is to be held.
	ended bool
}

// Keeps says how much memory the transport keeps for as long as any check is held. That counts towards [admit.Held].
func (q *Queue) Keeps(bytes int) {
	q.keptBytes = bytes
	q.repay()
}

func inSteps(bytes int) int { return (bytes + loanStepBytes - 1) / loanStepBytes * loanStepBytes }

func (h *held) allBytes() int { return h.bytes + h.expiring.bytes() }

func (h *held) coverHolding() bool {
	return h.heldMemory.Resize(max(LeastHeldBytes, inSteps(h.allBytes()+h.keptBytes)))
}

// repay gives back the memory that is no longer needed.
func (h *held) repay() {
	h.memory.Resize(inSteps(h.allBytes()))
	if h.expiring.next() == nil {
		h.heldMemory.Resize(0)
	} else {
		h.coverHolding()
	}
}

// admit makes a waiter of a check that has just had its first retry.
func (q *Queue) admit(question *Question, hits []verdict.Hit, arrived time.Time, answer *api.Answer, event *Event) {
	if !q.memory.Resize(inSteps(q.allBytes() + bytesToKeep(question) + event.groupBytes())) {
		if event.round != nil {
			answer = &overloaded
		}
		q.results = append(q.results, Result{ID: question.ID, Answer: *answer})
		return
	}
	w := waiters.Get().(*waiter)
	w.Question, w.until = *question, arrived.Add(question.Wait)
	w.Claims = append(w.only[:0], question.Claims...)
	w.waiter, w.foundIn = w, append(w.onlyFoundIn[:0], make([]common.Hash, len(w.Claims))...)
	w.remember(hits)
	q.waiting, q.bytes = q.waiting+1, q.bytes+bytesToKeep(question)
	q.settle(w, arrived, answer, event)
}

// settle answers a waiter that has been decided as of some time, or has it wait for an event.
func (q *Queue) settle(w *waiter, asOf time.Time, answer *api.Answer, event *Event) {
	switch {
	case event == nil:
		q.answer(w, answer)
	case event.round != nil:
		q.enlist(w, event)
	case q.ended, !w.until.After(asOf), w.GiveBack.applies(&w.last, answer), w.expiry == nil && !q.coverHolding():
		q.answer(w, answer)
	default:
		if w.last.Verdict == "" {
			q.results = append(q.results, Result{ID: w.ID, Answer: *answer, Held: true})
		}
		if w.last = *answer; w.expiry == nil {
			q.expiring.add(w)
		}
		q.enlist(w, event)
	}
}

func (q *Queue) answer(w *waiter, answer *api.Answer) {
	q.results = append(q.results, Result{ID: w.ID, Answer: *answer})
	q.drop(w)
}

func (h *held) drop(w *waiter) {
	if w.expiry != nil {
		h.expiring.remove(w)
	}
	h.waiting, h.bytes = h.waiting-1, h.bytes-bytesToKeep(&w.Question)
	*w = waiter{}
	waiters.Put(w)
}

func (q *Queue) enlist(w *waiter, event *Event) {
	g := q.groupOf[event]
	// A group that has its round takes no more checks, as that round may be older than they are.
	if g == nil || g.round != nil {
		if q.groupOf == nil {
			q.groupOf = map[*Event]*group{}
		}
		g = &group{queue: q, event: event, own: len(q.groups)}
		q.groupOf[event], q.groups, q.bytes = g, append(q.groups, g), q.bytes+event.groupBytes()
		event.join(g)
	}
	w.group, w.place, g.checks = g, len(g.checks), append(g.checks, w)
}

// unlist takes a waiter out of its group.
func (h *held) unlist(w *waiter) {
	g := w.group
	g.checks[len(g.checks)-1].place = w.place
	w.group, g.checks = nil, swapOut(g.checks, w.place)
	h.dropIfEmpty(g)
}

func (h *held) dropIfEmpty(g *group) {
	if len(g.checks) > 0 {
		return
	}
	g.event.leave(g)
	if h.groupOf[g.event] == g {
		delete(h.groupOf, g.event)
	}
	h.groups[len(h.groups)-1].own = g.own
	h.groups, h.bytes = swapOut(h.groups, g.own), h.bytes-g.event.groupBytes()
}

// decideAgain decides some of a woken group's checks.
func (q *Queue) decideAgain(ctx context.Context, g *group) {
	var taken [claimsPerStep]*waiter
	b := &q.again
	for claims := 0; claims < claimsPerStep && len(g.checks) > 0; {
		w := g.checks[len(g.checks)-1]
		w.group, g.checks, taken[len(b.Questions)] = nil, swapOut(g.checks, len(g.checks)-1), w
		b.Questions, claims = append(b.Questions, w.Question), claims+max(1, len(w.Claims))
	}
	q.dropIfEmpty(g)
	b.Round = *g.round
	q.decide(ctx, b)
	for k, hits := range b.hitsByQuestion {
		taken[k].remember(hits)
		q.settle(taken[k], b.Round.Arrived, &b.Answers[k], b.Events[k])
	}
	clear(b.Questions)
	clear(b.Events)
	b.Questions, b.Round = b.Questions[:0], Round{}
	if cap(b.hits) > 4*claimsPerStep {
		b.hits = nil // Only a vast check paid for that room.
	}
}

// expire answers the checks whose waits are up. One that waits for nodes first hears from them.
func (q *Queue) expire() {
	if q.expiring.next() == nil {
		return
	}
	for now := time.Now(); len(q.results) < 2*enoughResults; {
		due := q.expiring.next()
		if due == nil || (!q.ended && due.at.After(now)) {
			return
		}
		w := due.checks[len(due.checks)-1]
		q.expiring.remove(w)
		if w.group.event.round == nil {
			q.unlist(w)
			q.answer(w, &w.last)
		}
	}
}

func (h *held) dropAll() {
	for _, g := range h.groups {
		g.event.leave(g)
		g.checks = nil
	}
	h.memory.Resize(0)
	h.heldMemory.Resize(0)
	*h = held{}
}
