package fakeclock

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"
)

// playEach plays each selected test on the fake clock, in a process of its own. It then plays here those that need real time.
func playEach(m *testing.M) (exitCode int) {
	patterns, err := selected()
	if err != nil {
		fmt.Println("listing the tests:", err)
		return 2
	}
	var (
		mu      sync.Mutex
		left    []string
		playing errgroup.Group
	)
	playing.SetLimit(runtime.GOMAXPROCS(0))
	for _, pattern := range patterns {
		playing.Go(func() error {
			said, err := self("-test.run", pattern).CombinedOutput()
			mu.Lock()
			defer mu.Unlock()
			if bytes.Contains(said, []byte(needsReal)) {
				left = append(left, pattern)
				return nil
			}
			if err != nil || flagText("v") != "false" {
				fmt.Print(strings.TrimSuffix(string(said), "PASS\n"))
			}
			if err != nil {
				// After a crash, this is the only such line.
				fmt.Printf("--- FAIL: %s on the fake clock: %v. %s=real plays it on real processes.\n", strings.Trim(pattern, "^$"), err, Variable)
			}
			return err
		})
	}
	if playing.Wait() != nil {
		exitCode = 1
	}
	if len(left) == 0 && len(patterns) > 0 {
		fmt.Println([]string{"PASS", "FAIL"}[exitCode])
		return exitCode
	}
	if len(left) > 0 {
		setFlag("run", strings.Join(left, "|"))
	}
	// A marked test runs itself again, and must do so on the same clock.
	if err := os.Setenv(Variable, "real"); err != nil {
		panic(err)
	}
	return max(exitCode, m.Run())
}

// selected returns a pattern for each test that -test.run selects. One that names subtests is kept whole.
func selected() (patterns []string, err error) {
	run := flagText("run")
	if strings.Contains(run, "/") {
		return []string{run}, nil
	}
	names, err := self("-test.list", cmp.Or(run, ".")).Output()
	for name := range strings.FieldsSeq(string(names)) {
		if !strings.HasPrefix(name, "Benchmark") {
			patterns = append(patterns, "^"+name+"$")
		}
	}
	return patterns, err
}

// self runs this program on the fake clock, with more flags. The list of files for go test's cache is not theirs to write.
func self(flags ...string) *exec.Cmd {
	given := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(arg string) bool { return strings.HasPrefix(arg, "-test.testlogfile") })
	cmd := exec.Command(os.Args[0], append(given, flags...)...)
	cmd.Env = append(os.Environ(), Variable+"=fake", "GORACE=atexit_sleep_ms=0")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}
