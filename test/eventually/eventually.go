// Package eventually lets a test wait for something, without asserting how long that takes.
package eventually

import (
	"fmt"
	"testing"
	"time"
)

const (
	// patience only bounds a failing test.
	patience = time.Minute
	// Tries slow down as the wait goes on, since one may start a whole process.
	minPause, maxPause = time.Millisecond, 100 * time.Millisecond
)

// Succeeds repeats try until it returns nil, or else fails the test with its last error.
func Succeeds(t testing.TB, try func() error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(min(minPause+time.Since(began)/10, maxPause)) {
		if err := try(); err == nil {
			return
		} else if time.Since(began) > patience {
			t.Fatal(err)
		}
	}
}

// Holds repeats try until it reports true.
func Holds(t testing.TB, what string, try func() bool) {
	t.Helper()
	never := fmt.Errorf("never happened: %s", what)
	Succeeds(t, func() error {
		if try() {
			return nil
		}
		return never
	})
}
