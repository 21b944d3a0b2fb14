//go:build timed

package stories

import (
	"strings"
	"testing"
	"time"
)

func TestDiagnosis_AVoterWithNoQuorumHasLoggedThatWithin15Seconds(t *testing.T) {
	_, voters := threeVoters(t)
	survivor := voters[0]
	logsInTime := func(when string) {
		began, earlier := time.Now(), len(survivor.said.String())
		waitFor(t, "the log's advice", func() bool {
			_, advice, _ := strings.Cut(survivor.said.String()[earlier:], "has no quorum")
			return strings.Contains(advice, "Start or reconnect "+voters[1].config.Name)
		})
		if took := time.Since(began); took > 15*time.Second {
			t.Errorf("%s, it took %v", when, took)
		}
	}
	killAll(voters[1:]...)
	logsInTime("after the others died")
	survivor.kill()
	survivor.launch()
	logsInTime("after a start with no quorum")
}
