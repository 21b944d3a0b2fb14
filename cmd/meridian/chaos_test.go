package main

import (
	"fmt"
	"testing"
)

// A chaosRun is a seed, and how many rounds of faults are drawn from it.
type chaosRun struct{ seed, rounds int }

// TestChaos has a seed with five voters (3), and two that once failed. regressions_test.go has the rest.
func TestChaos(t *testing.T) { wantChaosSurvived(t, chaosRun{1, 1}, chaosRun{3, 1}, chaosRun{4, 1}) }

func wantChaosSurvived(t *testing.T, runs ...chaosRun) {
	t.Parallel()
	for _, run := range runs {
		t.Run(fmt.Sprint(run.seed), func(t *testing.T) {
			t.Parallel()
			dir := runFolder(t)
			t.Log(succeed(t, "chaos", "--seed", fmt.Sprint(run.seed), "--rounds", fmt.Sprint(run.rounds), "--out", dir))
			wantAllKept(t, dir)
		})
	}
}
