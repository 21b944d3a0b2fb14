package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/proctest"
)

const asBelay = "BELAY_TEST_AS_MAIN"

// TestMain lets the test binary be run as belay.
func TestMain(m *testing.M) {
	if os.Getenv(asBelay) != "" {
		main()
	}
	os.Exit(m.Run())
}

// process is a run of belay, with both its outputs together.
type process struct {
	*exec.Cmd
	said proctest.Transcript
}

func launch(t *testing.T, args ...string) *process { return launchWith(t, nil, args...) }

func launchWith(t *testing.T, env []string, args ...string) *process {
	t.Helper()
	p := prepare(env, args...)
	proctest.Start(t, p.Cmd, &p.said)
	return p
}

func prepare(env []string, args ...string) *process {
	p := &process{Cmd: exec.Command(os.Args[0], args...)}
	p.Env = append(env, asBelay+"=1", "GORACE=atexit_sleep_ms=0")
	return p
}

func (p *process) wait() exit {
	_ = p.Wait()
	return exit(p.ProcessState.ExitCode())
}

// background runs belay until the test ends, and then demands a clean exit.
func background(t *testing.T, args ...string) *process {
	p := launch(t, args...)
	t.Cleanup(func() {
		_ = p.Process.Signal(syscall.SIGTERM)
		defer time.AfterFunc(30*time.Second, func() { _ = p.Process.Kill() }).Stop()
		if code := p.wait(); code != 0 || t.Failed() {
			t.Errorf("belay %v exited %d, having said:\n%s", args, code, p.said.String())
		}
	})
	return p
}

// outcome is how a command should end, and some of what it should say, with runs of spaces as one.
type outcome struct {
	code exit
	says string
}

func (o outcome) mismatch(t *testing.T, args []string) error { return o.mismatchOf(launch(t, args...)) }

func (o outcome) mismatchOf(p *process) error {
	if code := p.wait(); code != o.code || !strings.Contains(strings.Join(strings.Fields(p.said.String()), " "), o.says) {
		return fmt.Errorf("belay %v exited %d, want %d and %q; it said:\n%s", p.Args[1:], code, o.code, o.says, p.said.String())
	}
	return nil
}

func (o outcome) of(t *testing.T, args ...string) {
	t.Helper()
	if err := o.mismatch(t, args); err != nil {
		t.Fatal(err)
	}
}

func (o outcome) eventuallyOf(t *testing.T, args ...string) {
	t.Helper()
	eventually.Succeeds(t, func() error { return o.mismatch(t, args) })
}

// haltNumber is a halt's. A cluster's first is random, and the next is one more.
type haltNumber uint64

func (h haltNumber) String() string { return fmt.Sprint(uint64(h)) }

// begin runs a command that must begin a halt, and returns its number.
func begin(t *testing.T, args ...string) haltNumber {
	t.Helper()
	return begunBy(t, launch(t, args...))
}

func begunBy(t *testing.T, p *process) (number haltNumber) {
	t.Helper()
	must(t, outcome{0, "is in force"}.mismatchOf(p))
	_, said, _ := strings.Cut(p.said.String(), "Halt ")
	if _, err := fmt.Sscanf(said, "%d of", (*uint64)(&number)); err != nil {
		t.Fatalf("belay %v names no halt: %s", p.Args[1:], p.said.String())
	}
	return number
}

// next is what the command says that begins the halt after this one.
func (h haltNumber) next() outcome { return outcome{0, fmt.Sprintf("Halt %d of", h+1)} }

func load(t *testing.T, path string) *config.Config {
	t.Helper()
	cfg, err := config.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return cfg
}

func save(t *testing.T, path string, cfg *config.Config) {
	t.Helper()
	text, err := cfg.Marshal()
	if err == nil {
		err = os.WriteFile(path, text, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// freeAddress returns an address on a host at which nothing listens.
func freeAddress(t *testing.T, host string) string {
	listener, err := net.Listen("tcp", host+":0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if _, given := addressesGiven.LoadOrStore(listener.Addr().String(), true); given {
		return freeAddress(t, host)
	}
	return listener.Addr().String()
}

// addressesGiven keeps two tests from being given one port before either listens on it.
var addressesGiven sync.Map
