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

// result sums up some seeds.
type result struct {
	FirstSeed      uint64
	Seeds          int
	Simulated, CPU time.Duration
	// Counts says how often each fault, answer, notice and rare path came about.
	Counts     map[string]int
	Violations []violation
}

// violation is a broken promise. Rule is the same words for all failures of one kind.
type violation struct {
	Seed          uint64
	Promise, Rule string
	AtSeconds     float64
	Detail        string
}

func (v violation) String() string {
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
	return errors.Join(json.NewEncoder(file).Encode(v), file.Close())
}

func newResult() *result { return &result{Counts: map[string]int{}} }

func (r *result) add(other *result) {
	r.Seeds, r.Simulated, r.CPU = r.Seeds+other.Seeds, r.Simulated+other.Simulated, r.CPU+other.CPU
	for what, count := range other.Counts {
		r.Counts[what] += count
	}
	r.Violations = append(r.Violations, other.Violations...)
}

// save writes the result to a file, if one is named.
func (r *result) save(path string) error {
	text, err := json.MarshalIndent(r, "", "\t")
	if path == "" || err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

func (r *result) print(to io.Writer) {
	for _, what := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(to, "%11d  %s\n", r.Counts[what], what)
	}
	seedsOf := map[string][]uint64{}
	for _, v := range r.Violations {
		seedsOf[v.Promise+": "+v.Rule] = append(seedsOf[v.Promise+": "+v.Rule], v.Seed)
	}
	for _, rule := range slices.Sorted(maps.Keys(seedsOf)) {
		failed := slices.Sorted(slices.Values(seedsOf[rule]))
		fmt.Fprintf(to, "%11d  BROKEN %s %v\n", len(failed), rule, failed[:min(len(failed), 8)])
	}
	fmt.Fprintf(to, "%d seeds, %.0f simulated seconds, %.0f for each second of a core, %d violations\n",
		r.Seeds, r.Simulated.Seconds(), r.Simulated.Seconds()/r.CPU.Seconds(), len(r.Violations))
}
