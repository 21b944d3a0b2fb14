package consensus

import (
	"testing"
	"time"
)

func TestAStallCountsOnlyTimeThatWasWatched(t *testing.T) {
	var stuck stall
	now := time.Now()
	for i, survey := range []struct{ after, want time.Duration }{
		{0, 0}, {3 * time.Second, 3 * time.Second},
		{9 * time.Second, 0}, // the process was paused
		{3 * time.Second, 3 * time.Second}, {3 * time.Second, 6 * time.Second},
	} {
		now = now.Add(survey.after)
		if got := stuck.observe(now); got != survey.want {
			t.Errorf("survey %d: stuck for %v, want %v", i, got, survey.want)
		}
	}
}
