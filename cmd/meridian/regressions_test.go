//go:build regressions

package main

import "testing"

// TestSeedsThatOnceFailed takes too long for every commit: `make regressions`. docs/testing.md says what each found.
func TestSeedsThatOnceFailed(t *testing.T) {
	wantChaosSurvived(t,
		chaosRun{69, 1}, chaosRun{86, 1},
		chaosRun{1115, 2}, chaosRun{1167, 2}, chaosRun{1182, 3}, chaosRun{1203, 3}, chaosRun{1204, 3},
		chaosRun{1001, 3}, chaosRun{1003, 3}, chaosRun{1018, 3}, chaosRun{1030, 3},
		chaosRun{1047, 3}, chaosRun{1049, 3}, chaosRun{1059, 3}, chaosRun{1062, 3},
	)
}
