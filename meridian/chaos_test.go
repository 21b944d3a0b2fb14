package main

import (
	"fmt"
	"testing"

	"github.com/meridian-network/belay/meridian/meridiantest"
)

// TestChaos has a seed with five voters (3), two that once failed, and one with faults of nodes (100003).
// regressions_test.go has the rest.
func TestChaos(t *testing.T) { wantChaosSurvived(t, map[int][]int{1: {1, 3, 4, 100003}}) }

func wantChaosSurvived(t *testing.T, seedsByRounds map[int][]int) {
	forEachSeed(t, seedsByRounds, func(t *testing.T, dir string, args []string) {
		t.Log(succeed(t, args...))
		wantAllKept(t, dir)
	})
}

// forEachSeed gives test the arguments that run one seed into dir.
func forEachSeed(t *testing.T, seedsByRounds map[int][]int, test func(t *testing.T, dir string, args []string)) {
	t.Parallel()
	for rounds, seeds := range seedsByRounds {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				dir := meridiantest.Folder(t)
				test(t, dir, []string{"chaos", "--seed", fmt.Sprint(seed), "--rounds", fmt.Sprint(rounds), "--out", dir})
			})
		}
	}
}
