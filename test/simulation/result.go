package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"
)

// commit is set by the build. A seed replays only at the commit where it ran.
var commit string

// result sums up some seeds.
type result struct {
	Commit    string
	FirstSeed uint64
	// Clean counts the seeds that broke no promise, not even by a listed bug.
	Seeds, Clean   int
	Simulated, CPU time.Duration
	// Counts says how often each fault, answer, notice and rare path came about.
	Counts     map[string]int
	Violations []violation
	// Listed has the broken promises that are listed bugs, one for each bug in each seed.
	Listed []violation
}

// violation is a broken promise. Rule is the same words for all failures of one kind.
type violation struct {
	Commit        string
	Seed          uint64
	Promise, Rule string
	Bug           listedBug `json:",omitempty"`
	AtSeconds     float64
	Detail        string
}

func (v violation) String() string {
	if v.Bug != "" {
		return fmt.Sprintf("seed %d meets %s at %.4f: %s", v.Seed, v.Bug, v.AtSeconds, v.Detail)
	}
	return fmt.Sprintf("seed %d breaks %s at %.4f: %s: %s", v.Seed, v.Promise, v.AtSeconds, v.Rule, v.Detail)
}

// record appends the violation to a file, if one is named.
func (v violation) record(path string) error {
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	v.Commit = commit
	return errors.Join(json.NewEncoder(file).Encode(v), file.Close())
}

func newResult() *result { return &result{Commit: commit, Counts: map[string]int{}} }

// ofOneRun completes the result of one seed.
func (r *result) ofOneRun() *result {
	if r.Seeds = 1; len(r.Violations)+len(r.Listed) == 0 {
		r.Clean = 1
	}
	return r
}

func (r *result) add(other *result) {
	r.Seeds, r.Simulated, r.CPU = r.Seeds+other.Seeds, r.Simulated+other.Simulated, r.CPU+other.CPU
	for what, count := range other.Counts {
		r.Counts[what] += count
	}
	r.Clean, r.Violations, r.Listed = r.Clean+other.Clean, append(r.Violations, other.Violations...), append(r.Listed, other.Listed...)
}

// save writes the result to a file, if one is named.
func (r *result) save(path string) error {
	text, err := json.MarshalIndent(r, "", "\t")
	if path == "" || err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// sumOf adds up the summaries of several machines, which must have run different seeds at one commit.
func sumOf(paths []string) (*result, error) {
	var all []result
	for _, path := range paths {
		var r result
		text, err := os.ReadFile(path)
		if err = errors.Join(err, json.Unmarshal(text, &r)); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for k, other := range all {
			if other.Commit != r.Commit {
				return nil, fmt.Errorf("%s is of commit %s, and %s of %s", paths[k], other.Commit, path, r.Commit)
			} else if other.FirstSeed < r.FirstSeed+uint64(r.Seeds) && r.FirstSeed < other.FirstSeed+uint64(other.Seeds) {
				return nil, fmt.Errorf("%s and %s have seeds in common", paths[k], path)
			}
		}
		all = append(all, r)
	}
	total := newResult()
	for k, r := range all {
		if total.add(&r); k == 0 || r.FirstSeed < total.FirstSeed {
			total.Commit, total.FirstSeed = r.Commit, r.FirstSeed
		}
	}
	return total, nil
}

// rarePaths are shown even if no seed reached them, and so is each fault.
var rarePaths = []string{
	"a backup is restored", "a batch comes before the block that it conflicts with", "a block that a notice rolled back returns",
	"a block's links are declared", "a chain is added", "a chain is readmitted",
	"a chain returns to a branch", "a check is held", "a checkpoint is written", "a halt is acknowledged", "a posted block is skipped with no notice",
	"a restore voids a posted block that its chain has left", "a rollback is reported after its chain has taken it back", "an abandoned chain returns",
	"an operator follows the advice to chains", "an operator follows the advice to void", "held records overtake one that makes a notice", "the voters change",
	"a restored cluster has a dead chain", "a restored cluster is restored", "a reader runs through a restore", "a chain is out of reach while a restored cluster catches up",
	"a cluster is recovered", "a voter with an old disk is recovered", "a voter with a later log is given up",
	"a voter runs through a restore", "a wall clock is set wrong at a restore", "a chain rolls back after a restore", "a chain is abandoned by force while a restored cluster catches up",
}

func (r *result) print(to io.Writer) {
	for _, path := range rarePaths {
		r.Counts["path: "+path] += 0
	}
	for _, f := range slices.Concat(clusterFaults, nodeFaults, chainFaults, ordinaryFaults, wordFaults) {
		r.Counts["fault: "+f.name] += 0
	}
	for _, what := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(to, "%11d  %s\n", r.Counts[what], what)
	}
	seedsOf := map[string][]uint64{}
	for _, v := range r.Violations {
		rule := "BROKEN " + v.Promise + ": " + v.Rule
		seedsOf[rule] = append(seedsOf[rule], v.Seed)
	}
	for _, v := range r.Listed {
		seedsOf["LISTED "+string(v.Bug)] = append(seedsOf["LISTED "+string(v.Bug)], v.Seed)
	}
	for _, rule := range slices.Sorted(maps.Keys(seedsOf)) {
		failed := slices.Sorted(slices.Values(seedsOf[rule]))
		fmt.Fprintf(to, "%11d  %s %v\n", len(failed), rule, failed[:min(len(failed), 8)])
	}
	fmt.Fprintf(to, "%d seeds, %.0f simulated seconds, %.0f for each second of a core, %d clean, %d violations\n",
		r.Seeds, r.Simulated.Seconds(), r.Simulated.Seconds()/r.CPU.Seconds(), r.Clean, len(r.Violations))
}
