// Package rest holds the hook that command shake puts before statements. No source file imports it.
package rest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// Kind says what code a statement is in.
type Kind int

// The kinds of code.
const (
	InTest    Kind = iota // a Test function
	InHarness             // the rest of a test's file
	InProduct             // any other file
)

// Disturbances gives the chance of a rest at a statement's first visit, for each Kind. A program takes the one that it
// is named after, since a test starts copies of itself with a bare environment.
var Disturbances = map[string][3]float64{
	"none":    {},
	"tests":   {InTest: 0.5, InHarness: 0.05},
	"product": {InProduct: 0.003},
	"both":    {InTest: 0.2, InHarness: 0.02, InProduct: 0.005},
}

// Log is the file, beside the program, that lists the rests.
const Log = "rests.log"

// Sites is how many statements are told apart.
const Sites = 1 << 20

const (
	shortest, longest = 5 * time.Millisecond, 200 * time.Millisecond
	mostVisits        = math.MaxUint8 // A statement in a hot loop then rests no more.
)

var (
	program, _ = os.Executable()
	chances    = Disturbances[filepath.Base(program)]
	log, _     = os.OpenFile(filepath.Join(filepath.Dir(program), Log), os.O_WRONLY|os.O_APPEND, 0)
	visits     [Sites]uint8
)

// Maybe may let its caller rest. It takes no lock to decide, which would order the goroutines and hide their races.
// It sleeps in the kernel, so that others go on meanwhile even on the fake clock.
//
//go:norace
func Maybe(site int, kind Kind, where string) {
	seen := visits[site]
	if chances[kind] == 0 || seen == mostVisits {
		return
	}
	visits[site] = seen + 1
	if rand.Float64() >= chances[kind]/math.Sqrt(float64(seen)+1) {
		return
	}
	lasts := time.Duration(float64(shortest) * math.Pow(float64(longest/shortest), rand.Float64()))
	fmt.Fprintf(log, "process %d rested %d ms before %s\n", os.Getpid(), lasts.Milliseconds(), where)
	left := syscall.NsecToTimespec(lasts.Nanoseconds())
	for syscall.Nanosleep(&left, &left) == syscall.EINTR {
	}
}
