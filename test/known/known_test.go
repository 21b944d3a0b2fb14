package known

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const playVariable = "BELAY_KNOWN_PLAYS"

// The test binary runs this test again as a marked one, which behaves as it is told.
func TestAMarkAcceptsOnlyTheFailureThatItNames(t *testing.T) {
	if play := os.Getenv(playVariable); play != "" {
		if Bug(t, "X1", `the right reason`) {
			return
		}
		switch play {
		case "fails":
			t.Error("the right reason")
		case "panics":
			panic("the right reason")
		case "fails otherwise":
			t.Error("another reason")
		}
		return
	}
	for play, complaint := range map[string]string{"fails": "", "panics": "", "passes": "it passed", "fails otherwise": "failed without saying"} {
		marked := exec.CommandContext(t.Context(), os.Args[0], "-test.run", exactly(t.Name()))
		marked.Env = append(os.Environ(), playVariable+"="+play, showVariable+"=")
		out, err := marked.CombinedOutput()
		if (err != nil) != (complaint != "") || !strings.Contains(string(out), complaint) {
			t.Errorf("a marked test that %s: want the complaint %q, got %v:\n%s", play, complaint, err, out)
		}
	}
}

func TestATableMarksOnlyTheSubtestsThatItNames(t *testing.T) {
	table := Table{"marked": {Bug: "X1", Failure: `the right reason`}}
	t.Run("marked", func(t *testing.T) {
		if !table.Bug(t) {
			t.Error("the right reason")
		}
	})
	t.Run("other", func(t *testing.T) {
		if table.Bug(t) {
			t.Error("it was taken for marked")
		}
	})
}

func TestAMarkCanKeepItsTestAlone(t *testing.T) {
	ended := false
	t.Run("marked", func(t *testing.T) {
		if !BugAlone(t, "X1", `the right reason`) {
			t.Error("the right reason")
		}
		ended = true
	})
	if !ended {
		t.Error("the subtest was made parallel")
	}
}
