//go:build regressions

package main

import (
	"path/filepath"
	"testing"

	"github.com/meridian-network/belay/meridian/internal/judge"
	"github.com/meridian-network/belay/meridian/internal/runner"
)

// These take too long for every commit: `make regressions`. docs/testing.md says what they found.

func TestSeedsThatOnceFailed(t *testing.T) {
	wantChaosSurvived(t, map[int][]int{
		1: {8, 11, 16, 20, 21, 23, 32, 41, 44, 53, 63, 68, 69, 72, 86, 5202},
		2: {1115, 1167},
		3: {
			1001, 1003, 1004, 1010, 1017, 1018, 1020, 1021, 1025, 1027, 1028, 1030, 1035, 1040, 1043, 1047, 1049, 1050,
			1053, 1057, 1059, 1060, 1062, 1065, 1067, 1073, 1075, 1182, 1203, 1204, 1351, 1353, 1356, 1402, 1405, 8056,
		},
	})
}

// These can harm each new leader so soon that an event which waits for one gives up. The run is
// then invalid, but every promise must hold all the same.
func TestSeedsThatOnceFailedForWantOfALeader(t *testing.T) {
	forEachSeed(t, map[int][]int{2: {1369}, 3: {1074, 1155, 1406, 1423, 1424, 8031, 8050}}, func(t *testing.T, dir string, args []string) {
		out, _ := meridian(t, args...).CombinedOutput()
		t.Log(string(out))
		var report judge.Report
		readJSON(t, filepath.Join(dir, runner.ReportJSON), &report)
		if len(report.Violations) > 0 || report.Promises[judge.Verdict].Examined == 0 {
			t.Errorf("%d verdicts, with violations %v", report.Promises[judge.Verdict].Examined, report.Violations)
		}
	})
}
