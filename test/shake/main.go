// Command shake finds the tests that fail only now and then. Run it from the module's root:
//
//	go run ./test/shake -run '^TestName$' ./internal/check
//
// It plays each of a package's chosen tests many times, each time in a process of its own. In three runs of four,
// goroutines rest at random before statements, so that they meet in unusual orders. The source on disk is not touched.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/test/shake/rest"
)

var (
	chosen = flag.String("run", ".", "a regular expression for the names of the tests")
	runs   = flag.Int("runs", 40, "how often to play each test")
	atOnce = flag.Int("at-once", runtime.NumCPU(), "how many runs go on side by side")
	tags   = flag.String("tags", "", "the build's tags")
	race   = flag.Bool("race", false, "turn on the race detector")
	out    = flag.String("out", "runs/shake", "the `folder` for the logs of failures")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if flag.NArg() != 1 || *runs < 1 || *atOnce < 1 {
		log.Fatal("Give one package's folder, such as ./internal/check, and counts above 0. -h lists the flags.")
	}
	if err := shake(flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func shake(folder string) error {
	scratch, err := os.MkdirTemp("", "shake")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	program, tests, err := build(scratch, folder)
	if err != nil {
		return err
	}
	disturbances := slices.Sorted(maps.Keys(rest.Disturbances))
	var failed atomic.Int64
	var playing errgroup.Group
	playing.SetLimit(*atOnce)
	for n := range *runs {
		for _, test := range tests {
			playing.Go(func() error {
				disturbance := disturbances[n%len(disturbances)]
				failure, err := play(program, folder, test, disturbance)
				if failure == nil {
					return err
				}
				failed.Add(1)
				return keep(fmt.Sprintf("%s.%s.%d.log", test, disturbance, n), failure)
			})
		}
	}
	if err := playing.Wait(); err != nil {
		return err
	}
	fmt.Printf("%d passed, %d failed\n", int64(*runs*len(tests))-failed.Load(), failed.Load())
	if failed.Load() > 0 {
		return fmt.Errorf("each failure's log, in %s, ends with the rests that it met", *out)
	}
	return nil
}

// build compiles a package's tests with hooks, and lists the chosen ones.
func build(scratch, folder string) (program string, tests []string, err error) {
	overlay, err := writeOverlay(scratch, *tags)
	if err != nil {
		return "", nil, err
	}
	program = filepath.Join(scratch, "program")
	_, err = linesOf("", "go", "test", "-c", "-o", program, "-vet=off", "-overlay", overlay, "-tags", *tags, fmt.Sprint("-race=", *race), folder)
	if err != nil {
		return "", nil, err
	}
	tests, err = linesOf(folder, program, "-test.list", *chosen)
	tests = slices.DeleteFunc(tests, func(name string) bool { return !strings.HasPrefix(name, "Test") })
	if err == nil && len(tests) == 0 {
		err = fmt.Errorf("no test in %s matches %q", folder, *chosen)
	}
	return program, tests, err
}

// play runs a test once. If it fails, play returns what it printed, and the rests that it met.
func play(program, folder, test, disturbance string) (failure []byte, err error) {
	home, err := os.MkdirTemp(filepath.Dir(program), "")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(home)
	named, restsFile := filepath.Join(home, disturbance), filepath.Join(home, rest.Log)
	if err := os.Link(program, named); err != nil {
		return nil, err
	}
	if err := os.WriteFile(restsFile, nil, 0o600); err != nil {
		return nil, err
	}
	run := exec.Command(named, "-test.run", "^"+test+"$", "-test.parallel", "3", "-test.timeout", "10m")
	run.Dir = folder
	said, ended := run.CombinedOutput()
	if ended == nil {
		return nil, nil
	}
	rests, err := os.ReadFile(restsFile)
	return fmt.Appendf(said, "%v\n\n%s", ended, rests), err
}

func keep(name string, failure []byte) error {
	path := filepath.Join(*out, name)
	fmt.Println("FAIL", path)
	if err := os.MkdirAll(*out, 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, failure, 0o644)
}

// linesOf runs a program in a folder, and returns the lines that it printed.
func linesOf(folder, program string, args ...string) ([]string, error) {
	command := exec.Command(program, args...)
	command.Dir, command.Stderr = folder, os.Stderr
	said, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", program, args[0], err)
	}
	return strings.FieldsFunc(string(said), func(r rune) bool { return r == '\n' }), nil
}
