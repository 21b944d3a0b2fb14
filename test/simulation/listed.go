package main

import (
	"fmt"
	"slices"
)

// The judge allows only what the promises do. What it then finds may still be a known issue. A run is put down to
// one only if it shows that bug's cause, and breaks the promise by no more than that cause explains. Such a run goes on, and is
// counted under the bug's name. It is not clean. The files listed_*.go, and derived.go, have the test of each cause.

// listedBug is an entry of docs/guarantees/known-issues.md. test/lint holds these against it: when a bug is cured, its test here goes too.
type listedBug string

const (
	bugIdleSource     listedBug = "C-idle-source"
	bugLostWitness    listedBug = "C16-lost-witness"
	bugSlowSettlement listedBug = "C-slow-settlement"
	bugSlowChain      listedBug = "C-slow-chain"
	bugDeadRival      listedBug = "C-dead-rival"
	bugRestart        listedBug = "C-restart"
	bugWaitsInARow    listedBug = "C13-waits-in-a-row"
	bugFurtherBatch   listedBug = "C13-further-batch"
	bugOverdue        listedBug = "settlement-overdue"
	bugChildlessRival listedBug = "childless-rival"
	bugTrailingRollup listedBug = "trailing-rollup-node"
	bugSlowDerived    listedBug = "slow-derived-chain"
	bugAnnouncedSafe  listedBug = "announced-safe-block"
	bugUnprovenPosted listedBug = "unproven-posted-block"
	bugOldBranch      listedBug = "C-old-branch"
	bugSoleVoter      listedBug = "sole-voter"
	bugRestoredRivals listedBug = "A-reprieve-waits"
	bugStaleList      listedBug = "A8-stale-list"
	bugPostedTie      listedBug = "posted-tie"
	bugDeadDerived    listedBug = "restored-derived-chain"
)

// meet notes that the run has met a listed bug.
func (w *world) meet(bug listedBug, promise, format string, args ...any) {
	if !w.ended && !slices.ContainsFunc(w.result.Listed, func(v violation) bool { return v.Bug == bug }) {
		v := violation{Seed: w.seed, Bug: bug, Promise: promise, AtSeconds: now().Seconds(), Detail: fmt.Sprintf(format, args...)}
		w.result.Listed = append(w.result.Listed, v)
		w.note("%v", v)
	}
}
