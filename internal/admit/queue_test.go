package admit

import (
	"testing"
	"testing/synctest"
	"time"
)

// flood keeps some turns of one length waiting in a lane, and sums the time that they get.
type flood struct {
	lane
	takes, got time.Duration
	parallel   int
}

// play is a queue in simulated time.
type play struct {
	queue
	now    time.Time
	floods map[*lane]*flood
	ends   map[time.Time][]*flood
}

const step = 10 * time.Microsecond

func newPlay(each int, cores float64) *play {
	return &play{queue: queue{each: each, cores: cores}, now: time.Unix(1, 0), floods: map[*lane]*flood{}, ends: map[time.Time][]*flood{}}
}

func (p *play) begin(f *flood) {
	end := p.now.Add(f.takes)
	f.got, p.ends[end] = f.got+f.takes, append(p.ends[end], f)
}

func (p *play) add(f *flood) {
	if p.floods[&f.lane] = f; p.join(&f.lane, false, p.now) == nil {
		p.begin(f)
	}
}

func (p *play) run(span time.Duration, floods ...*flood) {
	for end := p.now.Add(span); p.now.Before(end); p.now = p.now.Add(step) {
		for _, f := range p.ends[p.now] {
			p.finish(&f.lane, f.takes, p.now)
		}
		delete(p.ends, p.now)
		for w := p.next(p.now); w != nil; w = p.next(p.now) {
			p.begin(p.floods[w.lane])
		}
		for _, f := range floods {
			for f.waiting < f.parallel {
				p.add(f)
			}
		}
	}
}

func about(got, want time.Duration) bool { return (got - want).Abs() < want/20 }

func TestLanesShareByTimeWhateverTheirNumbersAndSizes(t *testing.T) {
	p := newPlay(1, 0.6)
	many, large, third := &flood{takes: 2 * step, parallel: 2000}, &flood{takes: time.Millisecond, parallel: 50}, &flood{takes: 10 * step, parallel: 100}
	if p.run(3*time.Second, many, large, third); !about(many.got, 600*time.Millisecond) || !about(large.got, 600*time.Millisecond) {
		t.Errorf("of 1.8s they got %v, %v and %v", many.got, large.got, third.got)
	}
	// A lane that was idle has saved nothing up but its head start, which the others give up in equal parts.
	late := &flood{takes: 10 * step, parallel: 100}
	if p.run(time.Second, many, large, third, late); !about(late.got, 150*time.Millisecond+headStart*3/4) {
		t.Errorf("a fourth got %v", late.got)
	}
}

func TestAModestLaneGoesAheadOfFloods(t *testing.T) {
	p, modest := newPlay(1, 1), &flood{takes: step}
	floods := []*flood{{takes: time.Millisecond, parallel: 2000}, {takes: time.Millisecond, parallel: 2000}}
	p.run(time.Second, floods...)
	p.add(modest)
	if p.run(5*time.Millisecond, floods...); modest.got == 0 {
		t.Errorf("it waits behind some of %d", p.waiting)
	}
}

func TestALanesLongTurnsDelayNoOtherLaneUnlessTheCoresAreShared(t *testing.T) {
	p, greedy := newPlay(3, 0), &flood{takes: 100 * time.Millisecond, parallel: 2000}
	for range 100 {
		modest := &flood{takes: step}
		if p.run(7*time.Millisecond, greedy); greedy.running != 3 {
			t.Fatalf("the greedy one holds %d slots", greedy.running)
		}
		if p.add(modest); modest.got == 0 {
			t.Fatal("the modest one waits")
		}
	}
}

// A handshake takes several turns, and so does a sequencer's burst of checks.
func TestAModestLaneHasSeveralTurnsBeforeACrowdHasItsNext(t *testing.T) {
	p, crowd := newPlay(1, 0), make([]*flood, 16)
	for k := range crowd {
		crowd[k] = &flood{takes: time.Millisecond, parallel: 2}
	}
	p.run(time.Second, crowd...)
	modest := &flood{takes: time.Millisecond, parallel: 1}
	if p.run(12*time.Millisecond, append(crowd, modest)...); modest.got < 10*time.Millisecond {
		t.Errorf("it had %v of 12 ms", modest.got)
	}
}

func TestIdleLanesGainNothingOnOneThatKeepsNobodyWaiting(t *testing.T) {
	q, steady, idle, now := queue{each: 1}, new(lane), new(lane), time.Unix(1, 0)
	for range 100 {
		q.join(steady, false, now)
		q.finish(steady, time.Millisecond, now)
	}
	if q.join(idle, false, now); idle.spent != steady.spent {
		t.Errorf("the idle one is %v ahead", steady.spent-idle.spent)
	}
}

func TestAQueueSpendsLessWhileItYields(t *testing.T) {
	p, urgent := newPlay(1, 0.8), true
	p.yields = func() bool { return urgent }
	f := &flood{takes: 10 * step, parallel: 10}
	if p.run(time.Second, f); !about(f.got, 100*time.Millisecond) {
		t.Errorf("while it yielded, it spent %v", f.got)
	}
	urgent, f.got = false, 0
	if p.run(time.Second, f); !about(f.got, 800*time.Millisecond) {
		t.Errorf("afterwards it spent %v", f.got)
	}
}

func TestWorkThatHasBegunGoesBeforeItsLanesNewWork(t *testing.T) {
	q, l, now := queue{each: 1}, new(lane), time.Unix(1, 0)
	q.join(l, false, now)
	gone, a, b, c, d := q.join(l, false, now), q.join(l, false, now), q.join(l, true, now), q.join(l, false, now), q.join(l, true, now)
	q.leave(gone)
	for k, want := range []*waiter{b, d, q.join(l, true, now), a, c} {
		if q.finish(l, step, now); q.next(now) != want {
			t.Fatalf("turn %d went to another", k)
		}
	}
}

func TestAPauseOfTheProcessLeavesLittleDebt(t *testing.T) {
	p, paused, next := newPlay(1, 0.1), new(lane), &flood{takes: step}
	p.join(paused, false, p.now)
	p.finish(paused, time.Minute, p.now)
	if p.add(next); next.got > 0 {
		t.Error("there was no rest")
	}
	if p.run(maxRest + step); next.got == 0 {
		t.Error("it still waits")
	}
}

// An attacker that has many addresses can use a new one for each request.
func TestAStreamOfNewLanesStarvesNobody(t *testing.T) {
	const crowd, takes = 200, time.Millisecond
	for name, spent := range map[string]time.Duration{"a new lane": 0, "a lane that has had a turn": takes} {
		p, honest := newPlay(1, 1), &flood{lane: lane{spent: spent}, takes: takes}
		for range crowd {
			p.add(&flood{takes: takes})
		}
		p.add(honest)
		for served := 0; honest.got == 0; served++ {
			if served > 3*crowd {
				t.Fatalf("%s still waits after %d others", name, served)
			}
			p.add(&flood{takes: takes})
			p.run(takes)
		}
	}
}

func TestOneHandshakeGoesBeforeACrowdThatHasJustArrived(t *testing.T) {
	now := time.Now()
	q, newcomer := &queue{each: 1, evenTurns: true, restUntil: now.Add(time.Second)}, new(lane)
	for range 200 {
		address := new(lane)
		for range 10 {
			q.join(address, false, now)
		}
	}
	for step := range 3 {
		q.join(newcomer, false, now)
		if now = now.Add(time.Second); q.next(now).lane != newcomer {
			t.Fatalf("its step %d waits for the crowd", step)
		}
		q.finish(newcomer, quantum, now)
	}
}

func TestAnAccountStaysQueuedOnlyAfterLongerThanAStallTheFirstTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const first, again = time.Second, 100 * time.Millisecond
		account := NewClass("all", Size{Cores: 1}, nil).Open()
		for k, c := range []struct {
			idle, queued time.Duration
			want         bool
		}{{0, first / 2, false}, {0, first / 2, false}, {0, 2 * first, true}, {0, again / 2, false}, {0, 2 * again, true}, {first, 2 * again, false}} {
			time.Sleep(c.idle)
			var working, waiting Turn
			working.Take(t.Context(), account)
			go func() { waiting.Take(t.Context(), account); waiting.End() }()
			time.Sleep(c.queued)
			if got := account.StaysQueued(first, again); got != c.want {
				t.Errorf("in spell %d, of %v, it stays queued: %v", k, c.queued, got)
			}
			working.End()
			synctest.Wait()
		}
	})
}
