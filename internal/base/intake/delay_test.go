package intake

import (
	"errors"
	"testing"
	"time"
)

// The model's link loses nothing. Its queue holds all that the windows allow, and each reply's bytes leave it together.
func TestALongQueueIsDrainedSoonAndStaysSo(t *testing.T) {
	const stepBytes, bufferBytes = wide / 4, 512 << 10
	onFakeClock(t, "", func(t *testing.T, l *Link) {
		during(time.Second, func() { replies(l, 1)[0].Count(10 * wide); l.NoteCall(0) })
		all, flying, turn := replies(l, 12), make([]int, 12), 0
		var queue, worst time.Duration
		began := time.Now()
		during(20*time.Second, func() {
			queued := 0
			for k, r := range all {
				if flying[k] <= 0 {
					l.mu.Lock()
					flying[k] = min(bufferBytes, l.window(time.Now(), path{packetBytes: 1500}, r.pace))
					l.mu.Unlock()
				}
				queued += flying[k]
			}
			l.NoteCall(min(queue, time.Since(began)))
			if queue = step * time.Duration(queued/stepBytes); time.Since(began) > 3*time.Second {
				worst = max(worst, queue)
			}
			if time.Since(began)%(2*time.Second) >= 1880*time.Millisecond {
				return // What comes now is of a reply that was given up.
			}
			for left := stepBytes; left > 0 && flying[turn] > 0; {
				bytes := min(left, flying[turn])
				all[turn].Count(bytes)
				if left, flying[turn] = left-bytes, flying[turn]-bytes; flying[turn] == 0 {
					turn = (turn + 1) % len(all)
				}
			}
			if time.Since(began) > 600*time.Millisecond && !all[len(all)-1].transfer.Excused() {
				t.Fatalf("after %v, with a queue of %v, the last in it is to blame", time.Since(began), queue)
			}
		})
		if worst > 4*leastDepth {
			t.Errorf("the queue was up to %v", worst)
		}
	})
}

func TestOneQuickCallShowsThatTheLinkHoldsNothingUp(t *testing.T) {
	onFakeClock(t, "", func(t *testing.T, l *Link) {
		if during(time.Second, func() { l.NoteCall(time.Second); l.NoteCall(step) }); l.Delay() != step {
			t.Errorf("beside a slow node, its delay is %v", l.Delay())
		}
		during(time.Second, func() { l.NoteCall(time.Second) })
		if time.Sleep(time.Second); l.Delay() != time.Second {
			t.Errorf("while no call ends, it is %v", l.Delay())
		}
		if during(ticksKept*tick, func() { l.State() }); l.Delay() != 0 {
			t.Errorf("long after the last, it is %v", l.Delay())
		}
	})
}

func TestManyEqualTransfersAreNotAllStarved(t *testing.T) {
	onFakeClock(t, "", func(t *testing.T, l *Link) {
		all := replies(l, 3*paceParts)
		during(time.Second, share(wide, all[:1]))
		during(2*time.Second, share(wide, all))
		for k, r := range all {
			if !r.transfer.Excused() {
				t.Fatalf("transfer %d is to blame for having once waited", k)
			}
		}
	})
}

func TestAReplyIsGivenUpOnlyForOneInFrontThatItDoesNotGainOn(t *testing.T) {
	for name, c := range map[string]struct {
		bytes   int
		delay   time.Duration
		doubted bool
		want    error
	}{
		"it keeps level":              {wide / 4, leastDepth, false, ErrTrails},
		"it is far quicker":           {wide, leastDepth, false, nil},
		"the senders are the limit":   {wide / 4, 0, false, nil},
		"the one in front is endless": {wide / 4, leastDepth, true, nil},
	} {
		onFakeClock(t, name, func(t *testing.T, l *Link) {
			front, other := replies(l, 1)[0], replies(l, 1)[0]
			rival := front.transfer.On(t.Context(), nil)
			during(10*time.Second, func() { front.Count(wide / 4); other.Count(wide); l.NoteCall(c.delay) })
			if c.doubted {
				front.Doubt()
			}
			var err error
			during(3*trialFor, func() {
				front.Count(wide / 4)
				other.Count(wide)
				if l.NoteCall(c.delay); err == nil {
					rival.Count(c.bytes)
					err = rival.Err()
				}
				if front.Err() != nil {
					t.Fatal("the one in front is given up")
				}
			})
			if !errors.Is(err, c.want) {
				t.Errorf("it ends with %v", err)
			}
		})
	}
}
