package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/meridian-network/belay/meridian/meridiantest"
	"github.com/meridian-network/belay/test/proctest"
)

const moduleRoot = ".."

// binaries is the folder of the programs under test.
var binaries string

func TestMain(m *testing.M) {
	var err error
	if binaries, err = os.MkdirTemp("", "meridian-bin"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaries)
	m.Run()
}

var build = sync.OnceValue(func() error { return meridiantest.BuildInto(binaries) })

func meridian(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	if err := build(); err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command(filepath.Join(binaries, "meridian"), args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// succeed runs meridian to its end, and returns what it printed.
func succeed(t *testing.T, args ...string) string {
	t.Helper()
	out, err := meridian(t, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("meridian %s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return string(out)
}

// output collects what a process prints while it runs.
type output struct{ proctest.Transcript }

// background starts meridian, and ends it with the test.
func background(t *testing.T, args ...string) (*exec.Cmd, *output) {
	t.Helper()
	cmd, out := meridian(t, args...), new(output)
	proctest.Start(t, cmd, out)
	t.Cleanup(func() {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		if t.Failed() {
			t.Log(out)
		}
	})
	return cmd, out
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (o *output) await(t *testing.T, text string) {
	t.Helper()
	eventually(t, "it prints "+text, func() bool { return strings.Contains(o.String(), text) })
}

// processesIn returns the living processes whose arguments mention dir.
func processesIn(t *testing.T, dir string) (found []string) {
	t.Helper()
	all, err := procfs.AllProcs()
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range all {
		if args, _ := p.CmdLine(); strings.Contains(strings.Join(args, " "), dir) {
			found = append(found, fmt.Sprint(p.PID, args))
		}
	}
	return found
}
