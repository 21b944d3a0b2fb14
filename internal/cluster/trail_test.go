package cluster

import (
	"testing"
	"time"
)

func TestAQueuedQuestionNeedsOnlyTheMarkOfItsOwnRound(t *testing.T) {
	const rounds, lag = 1000, 10
	start := time.Now()
	at := func(round int) time.Time { return start.Add(time.Duration(round) * time.Millisecond) }
	var past trail
	var latest Tally
	for round := lag + 1; round <= rounds; round++ {
		latest = Tally{began: at(round), mark: uint64(round), secured: &Snapshot{Index: uint64(round - lag)}, votersSince: 1}
		past.add(latest)
	}
	for arrived := 1; arrived <= rounds+1; arrived++ {
		got := tallies{latest, past.reached}.confirm(&Question{Arrived: at(arrived)})
		if want := arrived <= rounds-lag; (got == latest.secured) != want || (got != nil) != want {
			t.Errorf("a question that arrived at round %d gets %v", arrived, got)
		}
	}

	latest.votersSince++
	past.add(latest)
	if got := (tallies{latest, past.reached}).confirm(&Question{Arrived: at(1)}); got != nil {
		t.Errorf("a tally of other voters has confirmed %v", got)
	}
}
