package main

import (
	"fmt"
	"slices"
)

// The judge allows only what the promises do. What it then finds may still be a bug that the README lists. A run is put down to
// one only if it shows that bug's cause, and breaks the promise by no more than that cause explains. Such a run goes on, and is
// counted under the bug's name. It is not clean. listed_late.go and listed_false.go have the test of each cause.

// listedBug is a row of the README's known issues. test/lint holds these against it: when a bug is cured, its test here goes too.
type listedBug string

const (
	bugHeldNotice     listedBug = "B13-held-notice"
	bugDeadChainsLogs listedBug = "A21"
	bugLostWitness    listedBug = "C16-lost-witness"
	bugSlowSettlement listedBug = "C-slow-settlement"
	bugSlowChain      listedBug = "C-slow-chain"
	bugRestart        listedBug = "C-restart"
	bugWaitsInARow    listedBug = "C13-waits-in-a-row"
	bugFurtherBatch   listedBug = "C13-further-batch"
)

// These are counted apart like bugs, as a sound block falls. But the promises allow them.
const (
	// "While Belay cannot reach settlement, a block whose batch it has not seen counts as unposted", and the only validators that saw it are gone.
	lostBatch = "a batch that only a lost validator saw"
	// A head that stays low for 8 s "is a rollback, whatever the truth", so also of what the chain has built since behind its frozen nodes.
	hiddenTwin = "a log that reappeared behind a low head"
)

// meet notes that the run has met a listed bug.
func (w *world) meet(bug listedBug, promise, format string, args ...any) {
	if !w.ended && !slices.ContainsFunc(w.result.Listed, func(v violation) bool { return v.Bug == bug }) {
		v := violation{Seed: w.seed, Bug: bug, Promise: promise, AtSeconds: now().Seconds(), Detail: fmt.Sprintf(format, args...)}
		w.result.Listed = append(w.result.Listed, v)
		w.note("%v", v)
	}
}
