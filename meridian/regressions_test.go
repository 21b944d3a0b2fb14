//go:build regressions

// The tag "regressions" replays every chaos seed that has failed. It is off by default, as each seed is 75 s of faults.
// Turn it on, with `make regressions`, to see that a change brings no old failure back. See journal/bugs-found.md.

package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/meridian/internal/judge"
)

// These take too long for every commit: `make regressions`. journal/bugs-found.md says what they found.

func TestSeedsThatOnceFailed(t *testing.T) {
	text, err := os.ReadFile("testdata/failed-seeds.txt")
	if err != nil {
		t.Fatal(err)
	}
	plain, withAgents := map[int][]int{}, map[int][]int{}
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var seed, rounds int
		if _, err := fmt.Sscan(line, &seed, &rounds); err != nil {
			t.Fatalf("%q: %v", line, err)
		}
		seedsByRounds := plain
		if slices.Contains(strings.Fields(line), "--agents") {
			seedsByRounds = withAgents
		}
		if !slices.Contains(seedsByRounds[rounds], seed) {
			seedsByRounds[rounds] = append(seedsByRounds[rounds], seed)
		}
	}
	t.Parallel()
	t.Run("plain", func(t *testing.T) { wantChaosSurvived(t, plain) })
	t.Run("agents", func(t *testing.T) { wantChaosSurvived(t, withAgents, "--agents") })
}

// These can harm each new leader so soon that an event which waits for one gives up. The run is
// then invalid, but every promise must hold all the same.
func TestSeedsThatOnceFailedForWantOfALeader(t *testing.T) {
	forEachSeed(t, map[int][]int{2: {1369}, 3: {1074, 1155, 1406, 1423, 1424, 8031, 8050, 400114}}, func(t *testing.T, dir string, args []string) {
		out, _ := meridian(t, args...).CombinedOutput()
		t.Log(string(out))
		report := readReport(t, dir)
		if len(report.Violations) > 0 && !metOnlyOpenBugs(t, report) || report.Promises[judge.Verdict].Examined == 0 {
			t.Errorf("%d verdicts, with violations %v", report.Promises[judge.Verdict].Examined, report.Violations)
		}
	})
}
