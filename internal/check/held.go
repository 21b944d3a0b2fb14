package check

import (
	"context"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/match"
)

const (
	// LeastHeldBytes prices a queue that holds checks by how often it is woken, more than by its size.
	LeastHeldBytes = 32 << 10
	// loanStepBytes is how much memory is borrowed at a time.
	loanStepBytes = 8 << 10
	// groupBytes covers a group and its event, and pollBytes the goroutine of an event that waits for nodes.
	groupBytes, pollBytes = 512, 4 << 10
	// claimsPerStep bounds how long woken checks keep new ones waiting. A step goes beyond it by one page at most.
	claimsPerStep = 256
)

// group is the checks of one queue that wait for one event.
type group struct {
	queue *Queue
	event *Event
	// first and last are its oldest page and its newest. They are nil once it has no checks.
	first, last *page
	// wasHeld is set if its first check has had a result.
	wasHeld bool
	// place is the group's place in its event, whose lock guards it. own is that in its queue.
	place, own int
	// round is set once the event has happened.
	round *Round
}

func (e *Event) groupBytes() int {
	if e.polls {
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
	reasons  reasons
	// origin is the time from which the ends of waits count. scratch is room for one record.
	origin  time.Time
	scratch record
	// holding counts the checks that are held, and bytes is the memory of all the groups. memory covers that.
	holding, bytes int
	memory         admit.Reservation
	// heldMemory covers it again while any check is held, with the transport's keptBytes.
	heldMemory admit.Reservation
	keptBytes  int
	// ended is set once no check is to be held.
	ended bool
}

// since returns a time as it is in a record.
func (h *held) since(t time.Time) time.Duration {
	if h.origin.IsZero() {
		h.origin = t.Add(-maxWait)
	}
	return t.Sub(h.origin)
}

// Keeps says how much memory the transport keeps for as long as any check is held. That counts towards [admit.Held].
func (q *Queue) Keeps(bytes int) {
	q.keptBytes = bytes
	q.repay()
}

func inSteps(bytes int) int { return (bytes + loanStepBytes - 1) / loanStepBytes * loanStepBytes }

func (h *held) coverHolding(more int) bool {
	return h.heldMemory.Resize(max(LeastHeldBytes, inSteps(h.bytes+more+h.keptBytes)))
}

// repay gives back the memory that is no longer needed.
func (h *held) repay() {
	h.memory.Resize(inSteps(h.bytes))
	if h.holding == 0 {
		h.heldMemory.Resize(0)
	} else {
		h.coverHolding(0)
	}
}

// settle answers a check that has been decided as of some time, or has it wait for an event.
func (q *Queue) settle(question *Question, hits []match.Hit, w *wait, asOf time.Duration, answer *api.Answer, event *Event) {
	wasHeld := w.isHeld()
	switch {
	case event == nil:
	case event.round != nil:
		if q.park(question, hits, w, event, false) {
			return
		}
		answer = &overloaded
	default:
		sure := event.isSure(answer.Reason)
		if q.ended || w.until <= asOf || question.GiveBack.applies(w.sure, sure) {
			break
		}
		w.last, w.sure = *answer, sure
		if !q.park(question, hits, w, event, !wasHeld) {
			break
		}
		if !wasHeld {
			q.results = append(q.results, Result{ID: question.ID, Answer: *answer, Held: true})
		}
		return
	}
	q.results = append(q.results, Result{ID: question.ID, Answer: *answer})
}

// park adds a check to an event's group, unless the client lacks the memory.
func (q *Queue) park(question *Question, hits []match.Hit, w *wait, event *Event, beginsHold bool) bool {
	r := q.reasons.encode(q.scratch, question, hits, w)
	if cap(r) <= largePage {
		q.scratch = r
	}
	g := q.groupOf[event]
	// A group that has its round takes no more checks, as that round may be older than they are.
	if g != nil && g.round != nil {
		g = nil
	}
	room, more := roomFor(len(r), g, event)
	if (more > 0 && !q.memory.Resize(inSteps(q.bytes+more))) || (beginsHold && !q.coverHolding(more)) {
		return false
	}
	if q.bytes += more; g == nil {
		g = q.newGroup(event, w.isHeld())
	}
	if room > 0 {
		g.add(newPage(room))
	}
	g.last.records = append(g.last.records, r...)
	if w.isHeld() {
		q.holding++
	}
	// A check that waits for nodes hears from them before its wait can end.
	if event.round == nil && w.until < g.last.soonest {
		q.expiring.set(g.last, w.until)
	}
	return true
}

// roomFor returns the size of the page that a record needs, or zero, and all the memory that it adds. Its group may be nil.
func roomFor(length int, g *group, event *Event) (room, bytes int) {
	switch {
	case g == nil:
		room = max(length, smallPage)
		return room, room + pageBytes + event.groupBytes()
	case len(g.last.records)+length > cap(g.last.records):
		room = max(length, largePage)
		return room, room + pageBytes
	}
	return 0, 0
}

func (q *Queue) newGroup(event *Event, wasHeld bool) *group {
	if q.groupOf == nil {
		q.groupOf = map[*Event]*group{}
	}
	g := &group{queue: q, event: event, wasHeld: wasHeld, own: len(q.groups)}
	q.groupOf[event], q.groups = g, append(q.groups, g)
	event.join(g)
	return g
}

func (g *group) add(p *page) {
	if p.group, p.earlier = g, g.last; g.last == nil {
		g.first = p
	} else {
		g.last.later = p
	}
	g.last = p
}

// drop frees a page, and its group if that has no other.
func (h *held) drop(p *page) {
	g := p.group
	if p.earlier == nil {
		g.first = p.later
	} else {
		p.earlier.later = p.later
	}
	if p.later == nil {
		g.last = p.earlier
	} else {
		p.later.earlier = p.earlier
	}
	h.expiring.set(p, never)
	h.bytes -= cap(p.records) + pageBytes
	if p.free(); g.first != nil {
		return
	}
	g.event.leave(g)
	if h.groupOf[g.event] == g {
		delete(h.groupOf, g.event)
	}
	h.groups[len(h.groups)-1].own = g.own
	h.groups, h.bytes = swapOut(h.groups, g.own), h.bytes-g.event.groupBytes()
}

// decideAgain decides some checks of the first woken groups of a list, which share a round.
func (q *Queue) decideAgain(ctx context.Context, woken []*group) {
	b := &q.again
	b.Round = *woken[0].round
	for _, g := range woken {
		if b.work() >= claimsPerStep || (g.first != nil && *g.round != b.Round) {
			break
		}
		for g.first != nil && b.work() < claimsPerStep {
			q.take(g.first, b)
		}
	}
	q.decide(ctx, b)
	asOf := q.since(b.Round.Arrived)
	for k, hits := range b.hitsByQuestion {
		q.settle(&b.Questions[k], hits, &b.waits[k], asOf, &b.Answers[k], b.Events[k])
	}
	clear(b.Questions)
	clear(b.Events)
	b.Questions, b.Claims, b.waits, b.foundIn, b.Round = b.Questions[:0], b.Claims[:0], b.waits[:0], b.foundIn[:0], Round{}
	if cap(b.Claims) > 4*claimsPerStep {
		*b = Batch{} // Only a vast check paid for that room.
	}
}

// take moves a page's checks to a batch.
func (h *held) take(p *page, b *Batch) {
	for r := range p.records.each {
		if h.reasons.decode(r, b); r.isHeld() {
			h.holding--
		}
	}
	h.drop(p)
}

// expire answers the checks whose waits are up.
func (q *Queue) expire() {
	if len(q.expiring) == 0 {
		return
	}
	now := q.since(time.Now())
	if q.ended {
		now = never
	}
	for len(q.expiring) > 0 && q.expiring.next() <= now && len(q.results) < 2*enoughResults {
		q.expireIn(q.expiring[0], now)
	}
}

func (q *Queue) expireIn(p *page, now time.Duration) {
	kept, soonest := p.records[:0], never
	for r := range p.records.each {
		if r.until() > now {
			soonest, kept = min(soonest, r.until()), append(kept, r...)
			continue
		}
		var question Question
		var w wait
		q.reasons.decodeWait(r, &question, &w)
		q.results, q.holding = append(q.results, Result{ID: question.ID, Answer: w.last}), q.holding-1
	}
	if p.records = kept; len(kept) == 0 {
		q.drop(p)
	} else {
		q.expiring.set(p, soonest)
	}
}

func (h *held) dropAll() {
	for _, g := range h.groups {
		g.event.leave(g)
		g.first, g.last = nil, nil
	}
	h.memory.Resize(0)
	h.heldMemory.Resize(0)
	*h = held{}
}
