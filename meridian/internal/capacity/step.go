package capacity

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// sustainedSteps is how many steps in a row a rate must hold to count.
const sustainedSteps = 3

// Step is what came of one rate.
type Step struct {
	// AtS is its start, in seconds of the run, and Target the checks a second that it aimed at.
	AtS    int     `json:"at_s"`
	Target float64 `json:"target"`
	// Due counts its checks. Slow counts those with no right answer within the bound,
	// and Unanswered those of them that had none at all.
	Due        int `json:"due"`
	Slow       int `json:"slow"`
	Unanswered int `json:"unanswered"`
	// An unanswered check counts as having taken the whole period.
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
	// ValidatorCores includes its ingest. GeneratorCores shows whether the limit was ours.
	ValidatorCores float64 `json:"validator_cores"`
	GeneratorCores float64 `json:"generator_cores"`
}

// Held reports whether the p99 was within the bound.
func (s Step) Held() bool { return s.Due > 0 && s.Slow*100 <= s.Due }

// PerSecond returns the rate at which checks really fell due.
func (s Step) PerSecond() float64 { return float64(s.Due) / stepLoad.Seconds() }

// String describes the step in one line.
func (s Step) String() string {
	return fmt.Sprintf("%4d s %8.0f checks/s: p50 %7.2f ms, p99 %7.2f ms, %d unanswered; cores: %.2f validator, %.2f generator%s",
		s.AtS, s.PerSecond(), s.P50Ms, s.P99Ms, s.Unanswered, s.ValidatorCores, s.GeneratorCores, map[bool]string{false: "  MISSED"}[s.Held()])
}

// sample is some checks that took the same time.
type sample struct {
	took   time.Duration
	checks int
}

// count fills in the step from its right answers. The rest of Due had none.
func (s *Step) count(samples []sample) {
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.took, b.took) })
	s.Slow, s.Unanswered = s.Due, s.Due
	for _, one := range samples {
		if s.Unanswered -= one.checks; one.took <= Bound {
			s.Slow -= one.checks
		}
	}
	quantile := func(percent int) float64 {
		left := (s.Due*percent + 99) / 100
		for _, one := range samples {
			if left -= one.checks; left <= 0 {
				return float64(one.took.Microseconds()) / 1000
			}
		}
		return float64(stepPeriod.Milliseconds())
	}
	s.P50Ms, s.P99Ms = quantile(50), quantile(99)
}

// Sustained returns the most checks a second that searches made at the same time held for
// three steps in a row, or zero. The p99 of a step is that of all their checks together.
func Sustained(searches ...[]Step) (best float64) {
	together := map[int]Step{}
	for _, s := range slices.Concat(searches...) {
		sum := together[s.AtS]
		together[s.AtS] = Step{Due: sum.Due + s.Due, Slow: sum.Slow + s.Slow}
	}
	for first := range together {
		least := math.Inf(1)
		for i := range sustainedSteps {
			if s := together[first+i*int(stepPeriod.Seconds())]; s.Held() {
				least = min(least, s.PerSecond())
			} else {
				least = 0
			}
		}
		best = max(best, least)
	}
	return best
}
