package fault

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAProcessRunsOnItsCPUsAndIsReallyStopped(t *testing.T) {
	cpus := must(CPUs())
	last := cpus[len(cpus)-1]
	p := must(Program{Path: "sleep", Args: []string{"600"}, Log: filepath.Join(t.TempDir(), "log"), CPUs: []int{last}}.Start())
	must(0, p.Pause())
	status := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", p.cmd.Process.Pid))))
	for _, want := range []string{fmt.Sprintf("Cpus_allowed_list:\t%d\n", last), "State:\tT"} {
		if !strings.Contains(status, want) {
			t.Errorf("no %q in:\n%s", want, status)
		}
	}
	if err := p.Stop(time.Minute); err == nil || err.Error() != "signal: terminated" {
		t.Errorf("a paused process that was asked to stop ended with %v", err)
	}
}
