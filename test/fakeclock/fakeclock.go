// Package fakeclock plays a package's tests on the clock of [testing/synctest], which moves only when every goroutine
// waits. A wait then costs no time, and a busy machine cannot make a timer late.
//
// Each test gets a process of its own, with one bubble that holds all of it. Belay and its libraries keep workers, channels
// and timers for the life of a process, and no two bubbles may share those. A test that turns out to need what a bubble
// lacks calls [NeedsRealProcesses], and is played from its start in real time.
package fakeclock

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Variable is "fake" or "real", to play every test on that clock and in one process.
// By default each is played on the fake clock, unless it needs the real one.
const Variable = "BELAY_CLOCK"

// needsReal begins the last line of a test that cannot go on. scripts/stories.sh looks for it too.
const needsReal = "NEEDS REAL PROCESSES: "

var on atomic.Bool

// On reports whether the tests of this process run on the fake clock.
func On() bool { return on.Load() }

// NeedsRealProcesses ends the process if it is on the fake clock, so that its test is played in real time.
// It says what for, such as "a pause".
func NeedsRealProcesses(what string) {
	if On() {
		fmt.Println(needsReal + what)
		os.Exit(3)
	}
}

// Main is [testing.M.Run], on the clocks that [Variable] asks for.
// On the fake one it first calls prepare, after which nothing may change GOMAXPROCS.
func Main(m *testing.M, prepare func()) (exitCode int) {
	flag.Parse()
	switch clock := os.Getenv(Variable); {
	case clock == "real", flagText("list") != "", flagText("bench") != "":
		return m.Run()
	case clock == "fake":
		exitFromBubble(m, prepare)
	case clock != "":
		fmt.Printf("%s is %q, and not fake or real\n", Variable, clock)
		return 2
	}
	return playEach(m)
}

// exitFromBubble runs the tests inside a bubble, where they may still have subtests and be parallel.
// It ends the process from there, as synctest would wait for the workers that never end.
func exitFromBubble(m *testing.M, prepare func()) {
	timeOutInRealTime()
	// Timestamps are whole seconds, so a story would otherwise take another course by the moment of its start.
	today := time.Now().Truncate(time.Second).Add(time.Second / 2)
	synctest.Test(new(testing.T), func(*testing.T) {
		time.Sleep(time.Until(today)) // A bubble begins in 2000, but files and other programs are of today.
		on.Store(true)
		prepare()
		// The race detector crashes if two threads fire a bubble's timers at once: see https://go.dev/issue/78156.
		runtime.GOMAXPROCS(1)
		os.Exit(m.Run())
	})
}

// timeOutInRealTime takes over -test.timeout. The fake clock stands still while a goroutine waits for a socket or a mutex.
func timeOutInRealTime() {
	limit, _ := time.ParseDuration(flagText("timeout"))
	if setFlag("timeout", "0"); limit > 0 {
		time.AfterFunc(limit, func() {
			debug.SetTraceback("all")
			panic(fmt.Sprintf("test timed out after %v. Any goroutine of the bubble that is not durably blocked holds up the fake clock", limit))
		})
	}
}

func flagText(name string) string { return flag.Lookup("test." + name).Value.String() }

func setFlag(name, text string) {
	if err := flag.Set("test."+name, text); err != nil {
		panic(err)
	}
}
