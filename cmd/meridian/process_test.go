package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

const moduleRoot = "../.."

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

var build = sync.OnceValue(func() error {
	// Listing the sources tells go test that a cached result is stale once one of them changes.
	for _, folder := range []string{"api", "client", "cmd", "internal", "message", "workloads"} {
		if err := filepath.WalkDir(filepath.Join(moduleRoot, folder), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	if out, err := exec.Command("go", "build", "-o", binaries, "../belay", ".").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
})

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

// runFolder returns a folder that is kept as evidence if the test fails.
func runFolder(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "meridian-test")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the evidence is in %s", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return dir
}

// output collects what a process prints while it runs.
type output struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (o *output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(p)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

// background starts meridian, and ends it with the test.
func background(t *testing.T, args ...string) (*exec.Cmd, *output) {
	t.Helper()
	cmd, out := meridian(t, args...), new(output)
	cmd.Stdout, cmd.Stderr = out, out
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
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
