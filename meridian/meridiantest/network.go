// Package meridiantest gives a test a simulated network of real processes, built from this tree.
package meridiantest

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/meridian/internal/runner"
)

// patience only bounds a failing test.
const patience = 2 * time.Minute

// Network is a running network. It ends with the test.
type Network struct {
	runner.Endpoints
	// Dir is the run's folder, which is kept as evidence if the test fails.
	Dir string

	ended chan struct{}
	err   error // set before ended is closed
}

// Up runs `meridian up`, and returns once the network is ready.
func Up(t *testing.T, workload string) *Network { return start(t, "up", workload, "--dir") }

// Run begins `meridian run`, and returns once the network is ready. The test may kill nodes: they are restarted.
func Run(t *testing.T, workload string) *Network {
	return start(t, "run", workload, "--supervise", "--out")
}

func start(t *testing.T, args ...string) *Network {
	t.Helper()
	dir := Folder(t)
	n := &Network{Dir: dir, ended: make(chan struct{})}
	cmd := exec.Command(filepath.Join(Build(t), "meridian"), append(args, dir)...)
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	go func() { n.err = cmd.Wait(); close(n.ended) }()
	t.Cleanup(func() {
		_ = cmd.Process.Signal(os.Interrupt) // It may have ended.
		<-n.ended
	})
	for deadline := time.Now().Add(patience); time.Now().Before(deadline) && !n.Ended(); time.Sleep(100 * time.Millisecond) {
		if text, err := os.ReadFile(filepath.Join(dir, "endpoints.json")); err == nil && json.Unmarshal(text, &n.Endpoints) == nil {
			return n
		}
	}
	t.Fatal("the network never came up")
	return nil
}

// Config returns the path of a validator's configuration.
func (n *Network) Config(validator string) string {
	return filepath.Join(n.Dir, "nodes", validator, "belay.yaml")
}

// Inject makes an event happen in a network from [Up], and returns when it is over.
func (n *Network) Inject(t *testing.T, event string) {
	t.Helper()
	if _, err := runner.Inject(t.Context(), n.Dir, event); err != nil {
		t.Fatal(err)
	}
}

// Ended reports whether the run is over.
func (n *Network) Ended() bool {
	select {
	case <-n.ended:
		return true
	default:
		return false
	}
}

// Verdict waits for a network from [Run] to be judged. It is nil for a valid run with no violation.
func (n *Network) Verdict() error {
	<-n.ended
	return n.err
}
