package client

import (
	"testing"
	"time"
)

func TestChecksThatWaitedGoNoFasterThanTheyAreAnswered(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 70 * time.Millisecond} {
		// The validator takes two pause steps over the calls of one.
		const work, steps = 2 * pauseStep, 1000
		var out resumed
		began, answeredAt := time.Now(), map[*call]time.Duration{}
		var busyUntil, longestQueue time.Duration
		for now := time.Duration(0); now < steps*pauseStep; now += pauseStep {
			for _, step := range out.steps {
				step.calls[0].finished.Store(answeredAt[step.calls[0]] <= now)
			}
			if out.areEnough(began.Add(now)) {
				continue
			}
			sent := new(call)
			longestQueue, busyUntil = max(longestQueue, busyUntil-now), max(busyUntil, now)+work
			answeredAt[sent], out.steps = busyUntil+roundTrip, append(out.steps, resumedStep{[]*call{sent}, began.Add(now)})
		}
		if longestQueue > 25*time.Millisecond+roundTrip || len(answeredAt) < steps/4 {
			t.Errorf("%v away, %d of %d steps went, and one queued for %v", roundTrip, len(answeredAt), steps, longestQueue)
		}
	}
}
