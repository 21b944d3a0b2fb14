package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/meridian-network/belay/meridian/internal/judge"
	"github.com/meridian-network/belay/meridian/internal/runner"
	"github.com/meridian-network/belay/meridian/meridiantest"
)

// TestChaos has a seed with five voters (3), two that once failed, and one with faults of nodes (100003).
// regressions_test.go has the rest.
func TestChaos(t *testing.T) { wantChaosSurvived(t, map[int][]int{1: {1, 3, 4, 100003}}) }

func wantChaosSurvived(t *testing.T, seedsByRounds map[int][]int, flags ...string) {
	forEachSeed(t, seedsByRounds, func(t *testing.T, dir string, args []string) {
		out, err := meridian(t, append(args, flags...)...).CombinedOutput()
		t.Log(string(out))
		report := readReport(t, dir)
		switch {
		case report.ValidRun && metOnlyOpenBugs(t, report):
			wantExaminedAndEnded(t, dir)
		case err != nil:
			t.Error(err)
		default:
			wantAllKept(t, dir)
		}
	})
}

func readReport(t *testing.T, dir string) (report *judge.Report) {
	t.Helper()
	readJSON(t, filepath.Join(dir, runner.ReportJSON), &report)
	return report
}

// metOnlyOpenBugs reports whether a run broke promises, all through known issues. It says so even without -v, as that run is not clean.
func metOnlyOpenBugs(t *testing.T, report *judge.Report) bool {
	if len(report.OpenBugs) == 0 || report.Unexplained() > 0 {
		return false
	}
	fmt.Printf("%s is not clean: it met the open bugs %v\n", t.Name(), report.OpenBugs)
	return true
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
