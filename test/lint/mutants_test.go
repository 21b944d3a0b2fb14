package lint

import (
	"os"
	"os/exec"
	"testing"
)

// The scripts take too long to run here, but each checks the text of every breakage, even of those that it is not asked for.
func TestEveryBreakageQuotesTextThatIsStillThere(t *testing.T) {
	for script, picks := range map[string]string{"mutants.sh": "none of them", "guards.sh": "none of them", "simulated-defects.sh": ""} {
		check := exec.CommandContext(t.Context(), "../../scripts/"+script, picks)
		check.Env = append(os.Environ(), "SEEDS=0")
		if out, err := check.CombinedOutput(); err != nil {
			t.Errorf("scripts/%s: %v\n%s", script, err, out)
		}
	}
}
