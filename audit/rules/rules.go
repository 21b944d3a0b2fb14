// Package rules checks a record against each promise. A rule that examined
// nothing fails, or says so if its scenes were left out. One that lets a doctored record pass fails too: every run
// falsifies some of its own answers for each rule, to show that the rule can object.
package rules

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/meridian-network/belay/audit/record"
)

const (
	maxDoctored = 200 // entries falsified for each rule
	maxShown    = 5   // violations printed for each rule
)

// rule is one checkable sentence of a promise. Its name begins with the promise's.
type rule struct {
	name  string
	check func(*evidence) tally
	long  bool // only the long scenes give it anything to examine
}

func long(r rule) rule {
	r.long = true
	return r
}

type tally struct {
	examined, doctored, caught int
	violations                 []string
}

func (t *tally) add(more tally, prefix string) {
	t.examined, t.doctored, t.caught = t.examined+more.examined, t.doctored+more.doctored, t.caught+more.caught
	for _, v := range more.violations {
		t.violations = append(t.violations, prefix+v)
	}
}

// finding is what a rule makes of one entry of the record.
type finding struct {
	examined bool
	wrong    string
}

var (
	irrelevant = finding{}
	fine       = finding{examined: true}
)

func demand(ok bool, format string, args ...any) finding {
	if ok {
		return fine
	}
	return finding{true, fmt.Sprintf(format, args...)}
}

// each makes a rule that judges entries one at a time. The doctor gets a shallow copy of one that was fine.
func each[T any](name string, list func(*evidence) []T, judge func(*evidence, *T) finding, doctor func(*evidence, *T)) rule {
	return rule{name: name, check: func(e *evidence) (t tally) {
		entries, good := list(e), []int(nil)
		for i := range entries {
			f := judge(e, &entries[i])
			if f == fine {
				good = append(good, i)
			} else if f.examined {
				t.violations = append(t.violations, fmt.Sprintf("%v: %s", entries[i], f.wrong))
			}
		}
		t.examined = len(good) + len(t.violations)
		for i := 0; i < len(good); i += 1 + len(good)/maxDoctored {
			entry := entries[good[i]]
			doctor(e, &entry)
			t.doctored++
			if judge(e, &entry).wrong != "" {
				t.caught++
			}
		}
		return t
	}}
}

// Check prints a line for each rule, and fails unless all of them held, were examined, and caught a doctored record.
func Check(out io.Writer, r *record.Record) error {
	e := gather(r)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nRULE\tEXAMINED\tVIOLATIONS\tDOCTORED, CAUGHT\t")
	var failures, failed []string
	all := slices.Concat(support, order, cascade, containment, verdict, halt, durability, recovery, nodes, operator, isolation, waiting, wire, restore)
	unexamined := 0
	for _, rule := range all {
		t, before := rule.check(e), len(failures)
		if t.examined == 0 && (r.Partial || rule.long && r.Short) {
			fmt.Fprintf(table, "%s\tNOT EXAMINED\t\t\t\n", rule.name)
			unexamined++
			continue
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d, %d\t\n", rule.name, t.examined, len(t.violations), t.doctored, t.caught)
		for _, v := range t.violations[:min(maxShown, len(t.violations))] {
			failures = append(failures, fmt.Sprintf("%s: %s", rule.name, v))
		}
		switch {
		case r.Partial:
		case t.examined == 0:
			failures = append(failures, rule.name+": nothing was examined")
		case t.caught == 0:
			failures = append(failures, rule.name+": no doctored record was caught")
		}
		if len(failures) > before {
			failed = append(failed, rule.name)
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintf(out, "\n%.0f s, %d blocks, %d faults, %d notices, %d halts and resumes, %d checks answered, %d stalls\n",
		r.End.Seconds(), len(e.Blocks), len(r.Faults), len(e.notices), len(r.Orders), len(r.Checks), len(r.Stalls))
	for _, f := range failures {
		fmt.Fprintln(out, "FAIL", f)
	}
	fmt.Fprintf(out, "audit: %d passed, %d failed, %d not examined\n", len(all)-len(failed)-unexamined, len(failed), unexamined)
	if len(failed) > 0 {
		return fmt.Errorf("these rules failed: %q", failed)
	}
	return nil
}
