package fatal_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/base/fatal"
)

func TestNoCallerCanRecover(t *testing.T) {
	const child = "BELAY_FATAL_CHILD"
	if os.Getenv(child) != "" {
		defer func() { _ = recover() }()
		defer fatal.OnPanic()
		panic("half changed")
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	again.Env = append(os.Environ(), child+"=1")
	if said, err := again.CombinedOutput(); err == nil || !strings.Contains(string(said), "panic: half changed") || !strings.Contains(string(said), t.Name()) {
		t.Errorf("the process ended with %v, and said:\n%s", err, said)
	}
}
