package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// A rule is one testable sentence of a promise.
type rule int

const (
	ruleSupported rule = iota
	ruleNeverCrossUnsafe
	ruleFinalizedStays
	ruleFallHasNotice
	ruleNoticesAgree
	ruleNoticesServed
	ruleChainTold
	ruleFallShown
	ruleNoLateValid
	ruleOnlyFallen
	ruleRebuildPoint
	ruleReappeared
	ruleTrueLevel
	ruleNotUndone
	ruleCutOff
	ruleSilentChain
	ruleNotInvalid
	ruleAgreedLevel
	ruleHaltedCheck
	ruleHaltedSeal
	ruleHaltShown
	ruleSurvives
	ruleAgrees
	ruleKeepsUp
	ruleCount
)

var rules = [ruleCount]struct {
	promise Promise
	name    string
}{
	ruleSupported:        {Support, "safe-only-if-posted"},
	ruleNeverCrossUnsafe: {Support, "cross-unsafe-only-if-supported"},
	ruleFinalizedStays:   {Order, "finalized-never-falls"},
	ruleFallHasNotice:    {Order, "fall-has-notice"},
	ruleNoticesAgree:     {Order, "notices-same-and-gapless"},
	ruleNoticesServed:    {Order, "notices-served"},
	ruleChainTold:        {Cascade, "chain-told"},
	ruleFallShown:        {Cascade, "fall-reported"},
	ruleNoLateValid:      {Cascade, "no-late-valid"},
	ruleOnlyFallen:       {Containment, "only-fallen-blocks"},
	ruleRebuildPoint:     {Containment, "rebuild-point"},
	ruleReappeared:       {Containment, "reappeared-log"},
	ruleTrueLevel:        {Verdict, "valid-only-if-true"},
	ruleNotUndone:        {Verdict, "not-valid-after-notice"},
	ruleCutOff:           {Verdict, "not-valid-if-cut-off"},
	ruleSilentChain:      {Verdict, "not-valid-if-chain-silent"},
	ruleNotInvalid:       {Verdict, "invalid-only-if-false"},
	ruleAgreedLevel:      {Verdict, "agreed-level"},
	ruleHaltedCheck:      {Halt, "not-valid-while-halted"},
	ruleHaltedSeal:       {Halt, "no-seal-while-halted"},
	ruleHaltShown:        {Halt, "halt-reported"},
	ruleSurvives:         {Durability, "survives-restart"},
	ruleAgrees:           {Recovery, "agrees-with-truth"},
	ruleKeepsUp:          {Recovery, "keeps-up"},
}

// examplesKept bounds the violations that are spelled out, for each rule.
const examplesKept = 10

// findings is what judging some files has found. Findings can be added together.
// Its fields are exported for gob, which carries them between machines.
type findings struct {
	Start            moment
	Examined, Broken [ruleCount]int64
	Examples         [ruleCount][]Violation
	Answers          map[string]int64
	// Checkable has when each block was first answered valid at cross-unsafe or
	// above, and Stale when it was last answered valid on a check sent after its fall.
	Checkable, Stale map[common.Hash]moment
	// Agreed has when each validator first agreed with the truth, after each of [trial.calms].
	Agreed map[agreement]moment
	Timing timing
}

func (t *trial) newFindings() *findings {
	return &findings{
		Start: t.run.Start, Answers: map[string]int64{}, Agreed: map[agreement]moment{},
		Checkable: map[common.Hash]moment{}, Stale: map[common.Hash]moment{}, Timing: newTiming(),
	}
}

// holds counts an examination of a rule, and returns kept. If that is false, the
// caller goes on to [findings.explain].
func (f *findings) holds(r rule, kept bool) bool {
	f.Examined[r]++
	if !kept {
		f.Broken[r]++
	}
	return kept
}

func (f *findings) explain(r rule, at moment, answer, truth string, args ...any) {
	if len(f.Examples[r]) < examplesKept {
		v := Violation{rules[r].promise, rules[r].name, seconds(at - f.Start), answer, fmt.Sprintf(truth, args...)}
		f.Examples[r] = append(f.Examples[r], v)
	}
}

func (f *findings) add(other *findings) {
	for r := range ruleCount {
		f.Examined[r] += other.Examined[r]
		f.Broken[r] += other.Broken[r]
		examples := append(f.Examples[r], other.Examples[r]...)
		slices.SortStableFunc(examples, earlier)
		f.Examples[r] = examples[:min(len(examples), examplesKept)]
	}
	addCounts(f.Answers, other.Answers)
	for hash, at := range other.Checkable {
		keepEarliest(f.Checkable, hash, at)
	}
	for hash, at := range other.Stale {
		f.Stale[hash] = max(f.Stale[hash], at)
	}
	for key, at := range other.Agreed {
		keepEarliest(f.Agreed, key, at)
	}
	f.Timing.add(other.Timing)
}

func earlier(a, b Violation) int { return cmp.Compare(a.AtS, b.AtS) }

func addCounts[K comparable](sum, more map[K]int64) {
	for key, n := range more {
		sum[key] += n
	}
}

func keepEarliest[K comparable](times map[K]moment, key K, at moment) {
	if old, ok := times[key]; !ok || at < old {
		times[key] = at
	}
}

func (f *findings) tallies() (map[Promise]Tally, []Violation) {
	tallies, violations := map[Promise]Tally{}, []Violation{}
	for r, named := range rules {
		tally := tallies[named.promise]
		if tally.Rules == nil {
			tally.Rules = map[string]Tally{}
		}
		tally.Rules[named.name] = Tally{Examined: f.Examined[r], Violations: f.Broken[r]}
		tally.Examined += f.Examined[r]
		tally.Violations += f.Broken[r]
		tallies[named.promise] = tally
		violations = append(violations, f.Examples[r]...)
	}
	slices.SortStableFunc(violations, earlier)
	return tallies, violations
}
