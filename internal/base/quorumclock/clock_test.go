package quorumclock

import (
	"testing"
	"time"
)

var (
	start = time.Unix(1_800_000_000, 0)
	three = []string{"own", "a", "b"}
)

// hears has some voters answer at once. Each one's clock is so far ahead of the validator's own.
func (c *Clock) hears(voters []string, now time.Time, ahead map[string]time.Duration) {
	for voter, by := range ahead {
		c.Note(voter, now.Add(by), now, now)
	}
	c.Update(voters, "own", now)
}

func TestTheTimeIsTheEarliestThatNoClockOfAMajorityIsAheadOf(t *testing.T) {
	type clocks = map[string]time.Duration
	const hour = time.Hour
	for name, c := range map[string]struct {
		voters    []string
		ahead     clocks
		want      time.Duration
		confirmed bool
	}{
		"one is fast":                   {three, clocks{"a": hour, "b": 0}, 0, true},
		"one is slow":                   {three, clocks{"a": -hour, "b": 0}, 0, true},
		"its own is slow":               {three, clocks{"a": hour, "b": hour}, hour, true},
		"its own is fast":               {three, clocks{"a": -hour, "b": -hour}, -hour, true},
		"one is dead, and one slow":     {three, clocks{"a": -hour}, 0, true},
		"one is dead, and one fast":     {three, clocks{"a": hour}, hour, true},
		"a reader's own counts for nil": {[]string{"a", "b", "c"}, clocks{"a": -hour, "b": -hour}, -hour, true},
		"no other gives its clock":      {three, nil, 0, false},
		"too few do":                    {[]string{"own", "a", "b", "c", "d"}, clocks{"a": hour}, hour, false},
		"a sole voter":                  {[]string{"own"}, nil, 0, false},
	} {
		var clock Clock
		clock.hears(c.voters, start, c.ahead)
		got, confirmed := clock.At(start).Sub(start), clock.Confirmed().Equal(start)
		if got != c.want || confirmed != c.confirmed {
			t.Errorf("%s: the time is %v ahead, and that it is confirmed is %v", name, got, confirmed)
		}
	}
}

func TestASlowReplyNeverMakesTheTimeTooEarly(t *testing.T) {
	var clock Clock
	answered := start.Add(3 * time.Second)
	clock.Note("a", start.Add(time.Hour), start, answered) // It read its clock at once.
	clock.Update(three, "own", answered)
	if got := clock.At(answered).Sub(answered); got != time.Hour || !clock.Confirmed().Equal(start) {
		t.Errorf("the time is %v ahead, as of %v", got, clock.Confirmed())
	}
}

// By the validator's own clocks, the second voter's sample from before is still fresh.
func TestOneVoterIsEnoughToShowThatTheClocksStoodStill(t *testing.T) {
	var clock Clock
	clock.hears(three, start, map[string]time.Duration{"a": 0, "b": 0})
	woke := start.Add(time.Millisecond)
	clock.hears(three, woke, map[string]time.Duration{"a": time.Minute})
	if got := clock.At(woke).Sub(woke); got != time.Minute || !clock.RunsSince().Equal(woke) {
		t.Errorf("the time is %v ahead, and the clock runs since %v", got, clock.RunsSince())
	}
}

func TestOneVotersJumpIsOutvoted(t *testing.T) {
	var clock Clock
	clock.hears(three, start, map[string]time.Duration{"a": 0, "b": 0})
	now := start.Add(time.Second)
	clock.hears(three, now, map[string]time.Duration{"a": time.Hour, "b": 0})
	now = now.Add(100 * time.Millisecond)
	clock.hears(three, now, map[string]time.Duration{"a": time.Hour}) // Only the nearest is asked.
	if got := clock.At(now).Sub(now); got != 0 || !clock.RunsSince().IsZero() {
		t.Errorf("the time is %v ahead, and the clock runs since %v", got, clock.RunsSince())
	}
}

func TestADeadVotersClockCeasesToCount(t *testing.T) {
	var clock Clock
	clock.hears(three, start, map[string]time.Duration{"a": time.Hour, "b": 0})
	now := start.Add(2 * sampleLife)
	if clock.hears(three, now, map[string]time.Duration{"a": time.Hour}); clock.At(now).Sub(now) != time.Hour {
		t.Error("it still does")
	}
}
