package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/proctest"
)

const moduleRoot = "../.."

func run(cmd *exec.Cmd) (string, error) {
	output, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%v: %w\n%s", cmd, err, output)
	}
	return string(output), err
}

// daemon runs until its test ends, and keeps its output in a file.
type daemon struct {
	log     string
	process *os.Process
	stop    func()
}

func start(t *testing.T, cmd *exec.Cmd) daemon {
	t.Helper()
	file, err := os.CreateTemp(t.TempDir(), "log")
	must(t, err)
	defer file.Close()
	proctest.Start(t, cmd, file)
	d := daemon{file.Name(), cmd.Process, sync.OnceFunc(func() {
		cmd.Process.Signal(syscall.SIGTERM)
		defer time.AfterFunc(30*time.Second, func() { cmd.Process.Kill() }).Stop()
		cmd.Wait()
	})}
	t.Cleanup(func() {
		d.stop()
		if output := d.output(); t.Failed() {
			t.Logf("%v said:\n%s", cmd, output[max(0, len(output)-3000):])
		}
	})
	return d
}

func (d daemon) output() string {
	text, _ := os.ReadFile(d.log)
	return string(text)
}

func (d daemon) says(t *testing.T, want string) {
	t.Helper()
	eventually.Succeeds(t, func() error { return shows(d.output(), want) })
}

// shows looks for want in an output. In want, … stands for anything, and a space for any white space.
func shows(output, want string) error {
	pattern := regexp.QuoteMeta(strings.Join(strings.Fields(want), " "))
	pattern = strings.NewReplacer(" … ", "(?s:.*)", "…", "(?s:.*)", " ", `\s+`).Replace(pattern)
	if !regexp.MustCompile(pattern).MatchString(output) {
		return fmt.Errorf("want %q in:\n%s", want, output)
	}
	return nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
