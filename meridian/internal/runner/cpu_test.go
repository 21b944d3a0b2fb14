package runner

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/meridian-network/belay/meridian/internal/fault"
)

func spinningNode(t *testing.T) *node {
	t.Helper()
	n := &node{program: fault.Program{Path: "sh", Args: []string{"-c", "while :; do :; done"}, Log: filepath.Join(t.TempDir(), "log")}}
	if err := n.launch(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = n.kill() })
	return n
}

// cpuWhileThrottled returns the CPU time that a node gets in two seconds.
func cpuWhileThrottled(t *testing.T, n *node, share float64) time.Duration {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	before, errBefore := n.current().Usage()
	_, err := n.throttle(ctx, share)
	after, errAfter := n.current().Usage()
	if err := errors.Join(errBefore, err, errAfter); err != nil {
		t.Fatal(err)
	}
	return after.CPU - before.CPU
}

func TestSlowCPULeavesANodeTheRestOfItsTime(t *testing.T) {
	if got := cpuWhileThrottled(t, spinningNode(t), 0.75); got == 0 || got > time.Second {
		t.Errorf("the node got %v of CPU in 2 s, want about a quarter of that time", got)
	}
}

func TestSlowCPUDoesNotWakeAPausedNode(t *testing.T) {
	n := spinningNode(t)
	if _, err := n.pause(); err != nil {
		t.Fatal(err)
	}
	if got := cpuWhileThrottled(t, n, 0.25); got != 0 {
		t.Errorf("a paused node got %v of CPU", got)
	}
}
