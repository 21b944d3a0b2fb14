package intake

import (
	"context"
	"errors"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"
)

const (
	step = 5 * time.Millisecond
	// wide is the link's bytes in a step: 20 MB a second.
	wide = 100_000
)

func onFakeClock(t *testing.T, name string, test func(*testing.T, *Link)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, new(Link)) }) })
}

func replies(l *Link, count int) (all []*Reply) {
	for range count {
		all = append(all, l.Begin().On(context.Background(), nil))
	}
	return all
}

// during calls each at every step of some time.
func during(d time.Duration, each func()) {
	for range d / step {
		time.Sleep(step)
		each()
	}
}

// share divides a step's bytes among some replies.
func share(bytes int, among []*Reply) func() {
	return func() {
		for _, r := range among {
			r.Count(bytes / len(among))
		}
	}
}

func TestALinkIsFullOnlyWhileRepliesWaitForEachOther(t *testing.T) {
	onFakeClock(t, "long replies share it", func(t *testing.T, l *Link) {
		all := replies(l, 8)
		if during(2*tick, share(wide, all)); !l.State().Full || l.State().Narrow() {
			t.Errorf("after a moment's burst it is %+v", l.State())
		}
		if during(time.Second, share(wide, all)); l.State() != (State{true, wide * uint64(time.Second/step)}) {
			t.Errorf("after a second it is %+v", l.State())
		}
		if time.Sleep(recentTicks * tick); l.State().Full || !l.State().Narrow() {
			t.Errorf("once they have ended it is %+v", l.State())
		}
		if time.Sleep(narrowFor); l.State() != (State{}) {
			t.Errorf("long after, it is %+v", l.State())
		}
	})
	onFakeClock(t, "it narrows to a tenth", func(t *testing.T, l *Link) {
		all := replies(l, 8)
		during(time.Second, share(wide, all))
		if during(ticksKept*tick+time.Second, share(wide/10, all)); l.State() != (State{true, wide / 10 * uint64(time.Second/step)}) {
			t.Errorf("it is %+v", l.State())
		}
	})
	onFakeClock(t, "it narrows, and loses packets", func(t *testing.T, l *Link) {
		all := replies(l, 8)
		during(time.Second, share(wide, all))
		during(time.Second, func() { share(wide/10, all)(); l.ago(0).lossy = true })
		if l.State() != (State{true, wide / 10 * uint64(time.Second/step)}) || l.depth > leastDepth {
			t.Errorf("after a second it is %+v, with a depth of %v", l.State(), l.depth)
		}
		silent := l.Begin()
		if during(2*starvedAfter, func() { share(wide/10, all)(); l.ago(0).lossy = true }); silent.MayRepeat() {
			t.Error("a transfer that may only have lost its packets is raced")
		}
	})
	for name, traffic := range map[string]func(*Link) func(){
		"a steady load of short replies": func(l *Link) func() { return func() { replies(l, 1)[0].Count(wide) } },
		"and a node that drips beside it": func(l *Link) func() {
			dripping := replies(l, 1)[0]
			return func() { replies(l, 1)[0].Count(wide); dripping.Count(wide / 20) }
		},
		"a trickle alone": func(l *Link) func() { return share(100, replies(l, 1)) },
		"drafts": func(l *Link) func() {
			draft := replies(l, 1)
			draft[0].AtSendersPace = true
			return share(wide, draft)
		},
	} {
		onFakeClock(t, name, func(t *testing.T, l *Link) {
			next := traffic(l)
			during(time.Second, next)
			if during(time.Second, next); l.State() != (State{}) {
				t.Errorf("it is %+v", l.State())
			}
		})
	}
}

func TestATransferIsSlowOnlyBesideTheOthers(t *testing.T) {
	onFakeClock(t, "", func(t *testing.T, l *Link) {
		even, odd := replies(l, 4), replies(l, 3)
		lesser, dripping, silent := odd[0], odd[1], odd[2]
		during(time.Second, func() { share(wide, even)(); lesser.Count(wide / 16); dripping.Count(wide / 200) })
		if !even[0].transfer.Excused() || !lesser.transfer.Excused() {
			t.Error("one that gets its share, or a quarter of that, is to blame")
		}
		for range 3 {
			for _, r := range []*Reply{dripping, silent} {
				if r.transfer.Excused() || !r.transfer.MayRepeat() {
					t.Error("one that drips or is silent may not be repeated")
				}
				r.transfer.End(false)
			}
		}
		if !dripping.transfer.MayRepeat() || !even[0].transfer.MayRepeat() || !silent.transfer.Excused() {
			t.Error("races that are under way make no other wait longer")
		}
		dripping.transfer.End(true)
		even[0].transfer.End(true)
		if time.Sleep(starvedAfter - step); even[0].transfer.Excused() {
			t.Error("one that has stopped is excused, though the link is idle")
		}
	})
}

func TestNeedlessRacesTakeUnderATenthOfTheTime(t *testing.T) {
	const raceTakes, span = 500 * time.Millisecond, time.Minute
	for name, c := range map[string]struct {
		repeatWins  bool
		least, most time.Duration
	}{"the first reply wins": {false, raceTakes, span / 10}, "the repeat wins": {true, span * 9 / 10, span}} {
		onFakeClock(t, name, func(t *testing.T, l *Link) {
			all := replies(l, 4)
			during(time.Second, share(wide, all))
			var raced time.Duration
			for began := time.Now(); time.Since(began) < span; during(step, share(wide, all)) {
				if all[0].transfer.MayRepeat() {
					if during(raceTakes, share(wide, all)); all[1].transfer.MayRepeat() {
						t.Fatal("two are raced at once")
					}
					all[1].transfer.End(true)
					all[0].transfer.End(c.repeatWins)
					raced += raceTakes
				}
			}
			if raced < c.least || raced > c.most {
				t.Errorf("races took %v of %v", raced, span)
			}
		})
	}
}

// The model's link carries what the windows allow in a round trip, and queues the rest.
func TestWindowsKeepTheQueueShortAndTheLinkBusy(t *testing.T) {
	const rate = float64(wide * time.Second / step)
	onFakeClock(t, "", func(t *testing.T, l *Link) {
		all := replies(l, 8)
		during(time.Second, share(wide, all))
		// The kernel's least round trip begins with a long queue in it.
		least := 50 * time.Millisecond
		play := func(roundTrip time.Duration) (used float64, queue time.Duration) {
			const span = 20 * time.Second
			during(span, func() {
				l.mu.Lock()
				inFlight := float64(len(all) * l.window(time.Now(), path{roundTrip: least, packetBytes: 1500}, 0))
				l.mu.Unlock()
				carried := min(1, inFlight/roundTrip.Seconds()/rate)
				used += carried / float64(span/step)
				queue = max(0, time.Duration(inFlight/rate*float64(time.Second))-roundTrip)
				least = min(least, roundTrip+queue)
				share(int(carried*wide), all)()
			})
			return used, queue
		}
		if used, queue := play(time.Millisecond); used < 0.99 || queue > 2*leastDepth {
			t.Errorf("%.2f of the link is used, with a queue of %v", used, queue)
		}
		// The kernel goes on giving the old round trip as the least.
		play(60 * time.Millisecond)
		if used, _ := play(60 * time.Millisecond); used < 0.6 {
			t.Errorf("once the path is longer, %.2f of the link is used", used)
		}
	})
}

func TestAReadFailsOnSilenceAndNeverOnAge(t *testing.T) {
	const span, longest = time.Second, time.Minute
	for name, c := range map[string]struct {
		bytesPerSecond int
		lasts          time.Duration
	}{
		"silent": {0, span}, "trickling": {trickleBytes / 2, span}, "getting on": {2 * trickleBytes, longest}, "endless": {endlessBytes / 4, 5 * span},
	} {
		onFakeClock(t, name, func(t *testing.T, l *Link) {
			outer, endOuter := Within(t.Context(), span)
			ctx, end := Within(outer, 2*span)
			reply, began := l.Begin().On(ctx, nil), time.Now()
			for time.Sleep(step / 2); ctx.Err() == nil && time.Since(began) < longest; time.Sleep(step) {
				reply.Count(c.bytesPerSecond / int(time.Second/step))
			}
			err := errors.Join(fs.ErrNotExist, ctx.Err())
			end(&err)
			endOuter(&err)
			if lasted := time.Since(began).Truncate(span); lasted != c.lasts {
				t.Errorf("it lasted %v", lasted)
			}
			if errors.Is(err, context.DeadlineExceeded) != (c.lasts < longest) || errors.Is(err, context.Canceled) || !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("its error is %q", err)
			}
		})
	}
}

func TestBusyHashersAreBlamedBeforeTheLink(t *testing.T) {
	var strain Strain
	now := time.Unix(1, 0)
	for _, c := range []struct {
		full, busy bool
		want       Shortage
	}{{true, false, OfLink}, {true, true, OfCPU}, {false, false, Nothing}} {
		var got Shortage
		for end := now.Add(2 * strainSpan); now.Before(end); now = now.Add(tick) {
			got = strain.Note(now, State{Full: c.full}, c.busy)
		}
		if got != c.want {
			t.Errorf("%+v gives %v", c, got)
		}
	}
}
