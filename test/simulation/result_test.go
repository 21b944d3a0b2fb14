package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestSummariesAddUpOnlyIfTheyAreOfOtherSeedsAtOneCommit(t *testing.T) {
	saved := func(commit string, first uint64) string {
		path := filepath.Join(t.TempDir(), "summary.json")
		r := result{Commit: commit, FirstSeed: first, Seeds: 10, Counts: map[string]int{"path": 3}, Violations: []violation{{Seed: first}}}
		if err := r.save(path); err != nil {
			t.Fatal(err)
		}
		return path
	}
	total, err := sumOf([]string{saved("a", 20), saved("a", 10)})
	if err != nil || total.Seeds != 20 || total.FirstSeed != 10 || total.Counts["path"] != 6 || len(total.Violations) != 2 {
		t.Errorf("the sum is %+v, %v", total, err)
	}
	for name, other := range map[string]string{"another commit": saved("b", 10), "shared seeds": saved("a", 11)} {
		if _, err := sumOf([]string{saved("a", 20), other}); err == nil {
			t.Errorf("a summary with %s is added", name)
		}
	}
}

func TestARunThatMeetsAListedBugIsCountedOnceUnderItsName(t *testing.T) {
	w := &world{seed: 7, result: newResult()}
	w.meet(bugRestart, "cascade", "once")
	w.meet(bugRestart, "cascade", "twice")
	total := &result{Seeds: 1, Clean: 1, Counts: map[string]int{}}
	total.add(w.result.ofOneRun())
	var report strings.Builder
	total.print(&report)
	for _, want := range []string{" 1  LISTED " + string(bugRestart) + " [7]\n", "\n2 seeds, ", " 1 clean, 0 violations\n"} {
		if !strings.Contains(report.String(), want) {
			t.Errorf("the report lacks %q:\n%s", want, &report)
		}
	}
}
