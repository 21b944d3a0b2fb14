package bulk

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Work that can wait does so before it has begun, where it keeps no node waiting and costs nothing. It is admitted
// when a worker finds no published block to hash, and none is waiting to be fetched. Spare work waits for drafts too.
//
// The newest of the most urgent class goes first. Most checks ask about the last few blocks, so after a burst they
// would otherwise all wait until its backlog had gone. But the oldest of all gets on too, slowly, so none is lost.

const (
	// turnLasts bounds a turn, as its work may be waiting for a slow node.
	turnLasts = 250 * time.Millisecond
	// On a tight link it is waiting for that, and further work would only take more of it from published blocks.
	tightTurnLasts = 10 * time.Second
	// The oldest work is admitted each oldestPace, even while published blocks take every worker. But it gets only one
	// byte for each publishedPerOldest of theirs, or with few chains it would be all the work that can wait. It is never
	// put off for longer than oldestLatest.
	oldestPace, oldestLatest = 250 * time.Millisecond, 5 * time.Second
	publishedPerOldest       = 10
	// unfetchedLasts is how long a call of [NoteUnfetched] or [NoteTightLink] holds.
	unfetchedLasts = 100 * time.Millisecond
)

type admission struct {
	// waiting has each class's work, the oldest first.
	waiting [Draft][]*waiter
	// turns counts the work that has been admitted, and has neither ended nor had its time. passedTurns counts what had a pass.
	turns, passedTurns int
	oldestAdmitted     time.Time
	// owedBytes is what published blocks are to have, for the work that has been done while they waited.
	owedBytes int
	// unfetchedUntil is as in [NoteUnfetched], and tightUntil as in [NoteTightLink].
	unfetchedUntil, tightUntil time.Time
}

type waiter struct {
	class    Class
	since    time.Time
	admitted chan struct{}
	// passes is as in [WithPass], or nil. passed is set if that is how it was admitted.
	passes func() bool
	passed bool
}

type passKey struct{}

// WithPass has [Admit] let work go ahead of the line, at any time that passes says so and no job waits for a worker.
// That must not wait. Such work has as many turns again, as a whole backlog may get its passes at once.
func WithPass(ctx context.Context, passes func() bool) context.Context {
	return context.WithValue(ctx, passKey{}, passes)
}

// pass admits the work, if it need not stand in line.
func (q *queue) pass(w *waiter) bool {
	if w.passed = w.passes != nil && q.passedTurns < 2*q.workers && len(q.tasks) == 0 && w.passes(); w.passed {
		q.passedTurns++
		close(w.admitted)
	}
	return w.passed
}

func (q *queue) passWaiting() {
	for class, waiting := range q.waiting {
		q.waiting[class] = slices.DeleteFunc(waiting, q.pass)
	}
}

// Admit waits until some work may begin, or ctx ends. It returns the work's context, and what to call once it has ended.
func Admit(ctx context.Context, class Class) (_ context.Context, end func()) {
	if class == Published {
		return ctx, func() {}
	}
	return processQueue().awaitTurn(ctx, class)
}

func (q *queue) awaitTurn(ctx context.Context, class Class) (_ context.Context, end func()) {
	w := &waiter{class: class, since: time.Now(), admitted: make(chan struct{})}
	w.passes, _ = ctx.Value(passKey{}).(func() bool)
	q.mu.Lock()
	if !q.pass(w) {
		q.waiting[class] = append(q.waiting[class], w)
		q.admit()
	}
	q.mu.Unlock()
	select {
	case <-w.admitted:
	case <-ctx.Done():
		q.mu.Lock()
		withdrawn := q.remove(w)
		q.mu.Unlock()
		if withdrawn {
			return ctx, func() {}
		}
	}
	ctx = WithTask(ctx, newTask(class, time.Now().Add(admittedGivesWay)))
	endTurn, latest := sync.OnceFunc(func() { q.endTurn(w) }), time.Now()
	if !w.passed {
		latest = latest.Add(tightTurnLasts)
	}
	timer := q.limitTurn(latest, endTurn)
	return ctx, func() { timer.Stop(); endTurn() }
}

func (q *queue) endTurn(w *waiter) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if w.passed {
		q.passedTurns--
		q.passWaiting()
	} else {
		q.turns--
		q.admit()
	}
}

// limitTurn ends a turn once it has had its time, which on a tight link goes on until the latest.
func (q *queue) limitTurn(latest time.Time, endTurn func()) *time.Timer {
	return time.AfterFunc(turnLasts, func() {
		q.mu.Lock()
		goesOn := q.isTight() && time.Now().Before(latest)
		q.mu.Unlock()
		if goesOn {
			q.limitTurn(latest, endTurn)
		} else {
			endTurn()
		}
	})
}

func (a *admission) isTight() bool { return time.Now().Before(a.tightUntil) }

// remove reports whether the work was still waiting.
func (a *admission) remove(w *waiter) bool {
	k := slices.Index(a.waiting[w.class], w)
	if k >= 0 {
		a.waiting[w.class] = slices.Delete(a.waiting[w.class], k, k+1)
	}
	return k >= 0
}

// ends returns the oldest work that waits, and the newest of the most urgent class. Both are nil if none does.
func (a *admission) ends() (oldest, newest *waiter) {
	for _, all := range slices.Backward(a.waiting[:]) {
		if len(all) == 0 {
			continue
		}
		if newest = all[len(all)-1]; oldest == nil || !oldest.since.Before(all[0].since) {
			oldest = all[0]
		}
	}
	return oldest, newest
}

// admit lets in as much work as there is room for. A turn waits for its node at first, so there are two for each worker.
func (q *queue) admit() {
	for ; q.turns < 2*q.workers; q.turns++ {
		oldest, next := q.ends()
		switch {
		case oldest == nil:
			return
		case time.Since(oldest.since) >= oldestPace && q.mayAdmitOldest():
			next, q.oldestAdmitted, q.owedBytes = oldest, time.Now(), 0
		case q.publishedWait():
			return
		case next.class == Spare && slices.ContainsFunc(q.tasks, func(t *Task) bool { return t.class == Draft }):
			return
		}
		q.remove(next)
		close(next.admitted)
	}
}

func (q *queue) publishedWait() bool {
	return q.published.Load() > 0 || time.Now().Before(q.unfetchedUntil)
}

func (a *admission) mayAdmitOldest() bool {
	since := time.Since(a.oldestAdmitted)
	return since >= oldestPace && (a.owedBytes == 0 || since >= oldestLatest) && (a.turns == 0 || !a.isTight())
}

// charge takes the input of a job that has been done.
func (q *queue) charge(class Class, inputBytes int) {
	switch {
	case class == Published:
		q.owedBytes = max(0, q.owedBytes-inputBytes)
	case class != Draft && q.publishedWait():
		q.owedBytes += publishedPerOldest * inputBytes
	}
}

// NoteUnfetched says whether published blocks wait for their turn to be fetched. The workers see only the few that are
// under way, and run out of their jobs now and then even in a burst. It must be called many times a second.
func NoteUnfetched(any bool) { processQueue().noteUnfetched(any) }

func (q *queue) noteUnfetched(any bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if any {
		q.unfetchedUntil = time.Now().Add(unfetchedLasts)
	}
	q.admit()
}

// NoteTightLink says that the validator's link is what holds it up. A turn then lasts until its work ends, and while
// published blocks wait, the oldest work goes one piece at a time. It must be called many times a second.
func NoteTightLink() { processQueue().noteTightLink() }

func (q *queue) noteTightLink() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tightUntil = time.Now().Add(unfetchedLasts)
	q.passWaiting()
}

// Backlogged reports whether any work has waited long for its turn.
func Backlogged() bool {
	q := processQueue()
	q.mu.Lock()
	defer q.mu.Unlock()
	oldest, _ := q.ends()
	return oldest != nil && time.Since(oldest.since) >= oldestPace
}
