package entry

import (
	"context"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/traffic"
)

const (
	// minNap trades latency for wake-ups: a check may leave this long after it is due.
	minNap = 200 * time.Microsecond
	// maxNap is how late a retry may be.
	maxNap = 5 * time.Millisecond
	// accountEvery bounds the count of offered checks that kill -9 can lose.
	accountEvery = 250 * time.Millisecond
)

// load sends the workload's checks. One goroutine submits them all, and the
// client's callbacks finish them, so a check that waits costs no goroutine.
type load struct {
	*point
	client   *client.Client
	drawer   *drawer
	schedule *schedule
	retries  *retries
	tally    tally
	// accounted is how many offered checks the history has been told of.
	accounted int64
}

func newLoad(p *point) (*load, error) {
	checks := p.Workload.Checks
	perSecond := checks.PerSecond * traffic.Shares(p.Workload.Cluster.EntryPoints, checks.EntrySkew)[p.Index]
	from := p.Start
	if now := time.Now(); now.After(from) {
		from = now // What was due while the process was down is not offered.
	}
	l := &load{
		point: p, drawer: p.drawer(),
		schedule: newSchedule(from, perSecond, p.random()), retries: newRetries(max(perSecond, leastBudgetRate), from),
	}
	var err error
	l.client, err = client.New(p.Validators, client.Options{Preferred: p.Index, Observe: l.observe})
	return l, err
}

func (l *load) run(ctx context.Context) {
	stop := l.Start.Add(l.Workload.Duration)
	for due := l.schedule.next(); ctx.Err() == nil; {
		now, pause := time.Now(), maxNap
		if !due.IsZero() && (l.Endless || due.Before(stop)) {
			if pause = due.Sub(now); pause <= 0 {
				l.offer(due, now)
				due = l.schedule.next()
				continue
			}
		}
		again, hopeless := l.retries.take(now)
		for _, q := range again {
			l.submit(q, now)
		}
		for _, q := range hopeless {
			l.finish(q, api.Retry)
		}
		nap(min(max(pause, minNap), maxNap))
	}
}

// offer submits a check, unless the process is so far behind that catching up
// would be a burst of its own making. Such a check stays in the record, unanswered.
func (l *load) offer(due, now time.Time) {
	q := l.drawer.draw(now)
	q.due, q.record.Due = due, history.At(due)
	if history.Span(now.Sub(due)) > history.MaxLag {
		l.tally.late.Add(1)
		l.finish(q, api.Retry)
		return
	}
	l.tally.offered.Add(1)
	l.submit(q, now)
}

func (l *load) submit(q *question, now time.Time) {
	q.submitted = now
	l.client.Submit(q.check, q, func(answer api.Answer, err error) {
		switch answer = recorded(answer, err); answer.Verdict {
		case api.Valid:
			l.retries.flowing(q.submitted)
			l.finish(q, api.Valid)
		case api.Invalid:
			// At a first try it may be invalid on its face, which takes no quorum to say.
			if !q.parked.IsZero() {
				l.retries.flowing(q.submitted)
			}
			l.finish(q, api.Invalid)
		default:
			if !l.retries.park(q, err != nil || answer.Reason.Unsure(), time.Now()) {
				l.finish(q, api.Retry)
			}
		}
	})
}

// observe keeps an attempt with its check. One that loses a race may come after
// the check is written, and could still break a promise, so it is written apart.
func (l *load) observe(a client.Attempt) {
	l.tally.attempts.Add(1)
	q := a.Tag.(*question)
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.record.Done != 0 {
		l.history.Write(q.untimed(a.Validator, a))
		return
	}
	q.record.Attempts = append(q.record.Attempts, attempt(a.Validator, a))
}

func (l *load) finish(q *question, verdict api.Verdict) {
	l.tally.ended(verdict).Add(1)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.record.Done = history.Now()
	l.history.Write(&q.record)
}

// account keeps the history told of how much has been offered.
func (l *load) account(ctx context.Context) {
	for sleep.For(ctx, accountEvery) {
		l.writeOffered()
	}
}

func (l *load) writeOffered() {
	if offered := l.tally.offered.Load(); offered > l.accounted {
		l.history.Write(&history.Offered{At: history.Now(), Checks: int(offered - l.accounted)})
		l.accounted = offered
	}
}

// close gives up on every check that is still open.
func (l *load) close() {
	l.client.Close()
	for _, q := range l.retries.drain() {
		l.finish(q, api.Retry)
	}
	l.writeOffered()
}
