// Package known marks the tests of bugs that are still open. Each has an entry in docs/guarantees/known-issues.md.
//
// A marked test is not skipped. It runs in a process of its own, and it must fail, for the reason that its mark gives.
package known

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/meridian-network/belay/test/proctest"
)

// showVariable, when it is set, lets marked tests run and fail like any other. That is how to work on a bug.
//
// It shows a bug's own failure. It is unset by default, so that open bugs do not fail the build. See
// journal/switches.md and docs/guarantees/known-issues.md.
const showVariable = "BELAY_SHOW_BUGS"

// Bug says that t shows the open bug of that name, by failing with output that matches the regular expression failure.
// It is the first statement of a test or a subtest, and makes it parallel:
//
//	if known.Bug(t, "C1", `no notice within 10 s`) {
//		return
//	}
//
// The build fails if the test passes, or fails in another way.
func Bug(t *testing.T, name, failure string) (done bool) {
	t.Helper()
	if os.Getenv(showVariable) == "" {
		t.Parallel()
	}
	return BugAlone(t, name, failure)
}

// BugAlone is [Bug] for a test that must not run beside others, such as a heavy story. It does not make t parallel.
func BugAlone(t *testing.T, name, failure string) (done bool) {
	t.Helper()
	if os.Getenv(showVariable) != "" {
		return false
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run", exactly(t.Name()), "-test.timeout", flag.Lookup("test.timeout").Value.String())
	again.Env = append(os.Environ(), showVariable+"=1")
	var said bytes.Buffer
	proctest.Start(t, again, &said)
	failed := again.Wait() != nil
	if err := asExpected(failed, said.String(), regexp.MustCompile(failure)); err != nil {
		t.Errorf("this test is expected to show bug %s, but %v:\n%s", name, err, &said)
	} else {
		t.Logf("failed as expected: bug %s is open", name)
	}
	return true
}

// Table marks some subtests of one test, by their names. Write it inside that test, where test/lint looks for it:
//
//	open := known.Table{"split-forgery": {Bug: "C1", Failure: `no notice within 10 s`}}
type Table map[string]struct{ Bug, Failure string }

// Bug is [Bug] for a subtest that the table names. It leaves any other as it is.
func (table Table) Bug(t *testing.T) (done bool) {
	t.Helper()
	_, subtest, _ := strings.Cut(t.Name(), "/")
	mark, marked := table[subtest]
	return marked && Bug(t, mark.Bug, mark.Failure)
}

func asExpected(failed bool, said string, failure *regexp.Regexp) error {
	switch {
	case !failed:
		return errors.New("it passed. If the bug is cured, remove the mark and its entry in docs/guarantees/known-issues.md")
	case strings.Contains(said, "WARNING: DATA RACE"):
		return errors.New("it has a data race")
	case !failure.MatchString(said):
		return fmt.Errorf("it failed without saying %q", failure)
	}
	return nil
}

// exactly gives the pattern that selects one test or subtest, and no other.
func exactly(test string) string {
	parts := strings.Split(test, "/")
	for i, part := range parts {
		parts[i] = "^" + regexp.QuoteMeta(part) + "$"
	}
	return strings.Join(parts, "/")
}
