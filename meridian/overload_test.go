//go:build overload

package main

import (
	"testing"

	"github.com/meridian-network/belay/meridian/internal/judge"
	"github.com/meridian-network/belay/test/known"
)

// The backlog's second hashings need over two minutes of what the load leaves of these links. It needs five idle cores.
func TestOnNearlyFullLinksFinalityIsLevelSoonAfterAnOutage(t *testing.T) {
	if known.BugAlone(t, "finality-after-an-outage", `LATE: recovery was broken`) {
		return
	}
	dir := t.TempDir()
	// The report says why it failed.
	said, _ := meridian(t, "run", "../workloads/overload/link-outage.yaml", "--validator-cores", "1", "--out", dir).CombinedOutput()
	t.Logf("%.4000s", said)
	report := readReport(t, dir)
	for _, v := range report.Violations {
		if v.Promise != judge.Recovery {
			t.Fatalf("it broke %v", v)
		}
	}
	if len(report.Violations) > 0 {
		t.Errorf("LATE: recovery was broken: %v", report.Violations[0])
	}
}
