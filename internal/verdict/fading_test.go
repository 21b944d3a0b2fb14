package verdict

import (
	"testing"
	"time"
)

// The head changed just as it was polled. The validator cannot tell that from a change just after the poll before.
func TestAForgeryGetsNoRetryUntilItsNodeHasFrozen(t *testing.T) {
	s := newScene(t, 1)
	s.nodes.BlockTime = time.Second
	head := s.child(s.blocks[1], s.now)
	s.poll(MaxLag/2, head)
	s.othersReport(head)
	outcomeAfter := func(wait time.Duration) string {
		s.poll(wait, head)
		c, w := s.state.Chain(0), Window{Since: s.now, Now: s.now, ForAnswer: true}
		if (Finding{Outcome: Absent, Block: c.At(2)}).Confirmed(c, &s.nodes, quietSettlement(s.state, s.now), w) {
			return "invalid"
		} else if s.nodes.Fading(s.now) && s.nodes.MayFadeSoon(s.now.Add(-MaxLag)) {
			return "a wait"
		}
		return "retry"
	}
	for _, step := range []struct {
		after time.Duration
		want  string
	}{{minFrozenAfter - 3*MaxLag/4, "invalid"}, {MaxLag / 2, "a wait"}, {MaxLag/4 - tick, "a wait"}, {tick, "retry"}} {
		if got := outcomeAfter(step.after); got != step.want {
			t.Errorf("%v later a forgery gets %s, and not %s", step.after, got, step.want)
		}
	}
}

// No check waits for nodes that were not healthy when they came to their head, or that no longer answer.
func TestOnlyHealthyNodesFade(t *testing.T) {
	for name, c := range map[string]struct {
		lateBy, unheard time.Duration
		fades           bool
	}{
		"a healthy node":      {lateBy: MaxLag, fades: true},
		"one that trails":     {lateBy: MaxFade + MaxLag},
		"one that has died":   {lateBy: MaxLag, unheard: MaxLag + tick},
		"one that is current": {lateBy: -MaxLag},
	} {
		s := newScene(t, 1)
		s.nodes.BlockTime, s.ahead = time.Second, 0
		s.now = s.now.Truncate(time.Second).Add(5 * time.Second)
		s.poll(0, s.blocks[1])
		head := s.child(s.blocks[1], s.now.Add(-c.lateBy))
		s.poll(time.Millisecond, head)
		s.poll(minFrozenAfter-tick-c.unheard, head)
		if fades := s.nodes.Fading(s.now.Add(c.unheard)); fades != c.fades {
			t.Errorf("%s: that it fades is %v", name, fades)
		}
	}
}

// The validator has just started, so the node may have had its head in time.
func TestANodeFadesThoughItsHeadWasFirstSeenLate(t *testing.T) {
	s := newScene(t, 1)
	s.nodes.BlockTime, s.ahead, s.nodes.Readings = time.Second, 0, unread(1)
	built := s.now.Truncate(time.Second).Add(5 * time.Second)
	head := s.child(s.blocks[1], built)
	s.now = built
	s.poll(MaxFade+MaxLag, head)
	for _, step := range []struct {
		age   time.Duration
		fades bool
	}{{minFrozenAfter + tick, true}, {minFrozenAfter + MaxFade - tick, true}, {minFrozenAfter + MaxFade, false}} {
		s.poll(built.Add(step.age).Sub(s.now), head)
		if fades := s.nodes.Fading(s.now) && s.nodes.MayFadeSoon(s.now); fades != step.fades {
			t.Errorf("%v after the timestamp, that it fades is %v", step.age, fades)
		}
	}
}
