package fakeclock

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// playVariable makes this program a package of stories, and says what its one story does.
const playVariable = "BELAY_FAKECLOCK_PLAY"

func TestMain(m *testing.M) {
	if os.Getenv(playVariable) != "" {
		os.Exit(Main(m, func() {}))
	}
	os.Exit(m.Run())
}

var stories = map[string]func(*testing.T){
	"waits a year": func(t *testing.T) {
		t.Run("in a subtest", func(t *testing.T) { t.Parallel(); time.Sleep(365 * 24 * time.Hour) })
	},
	"needs a process": func(*testing.T) { NeedsRealProcesses("a test"); fmt.Println("fake:", On()) },
	"fails":           func(t *testing.T) { t.Error("wrong") },
	"fails only on the fake clock": func(t *testing.T) {
		if On() {
			t.Error("wrong")
		}
	},
	"fails in real time": func(t *testing.T) { NeedsRealProcesses("a test"); t.Error("wrong") },
	"fails, and then needs a process": func(t *testing.T) {
		if On() {
			t.Error("wrong")
		}
		NeedsRealProcesses("a test")
	},
	"crashes": func(*testing.T) { go panic("wrong"); time.Sleep(time.Second) },
}

func TestAStoryIsJudgedOnTheClockThatItNeeds(t *testing.T) {
	if story := stories[os.Getenv(playVariable)]; story != nil {
		story(t)
		return
	}
	const failed = "--- FAIL: TestAStoryIsJudged"
	for name, want := range map[string]string{
		"waits a year": "PASS", "needs a process": "fake: false\nPASS", "fails, and then needs a process": "PASS",
		"fails": failed, "fails only on the fake clock": failed, "fails in real time": failed, "crashes": failed,
	} {
		play := exec.Command(os.Args[0], "-test.run", t.Name(), "-test.timeout", "1m")
		play.Env = []string{playVariable + "=" + name, "GORACE=atexit_sleep_ms=0"}
		if said, err := play.CombinedOutput(); !strings.Contains(string(said), want) || (err != nil) != (want == failed) {
			t.Errorf("a story that %s ends with %v, having said:\n%s", name, err, said)
		}
	}
}
