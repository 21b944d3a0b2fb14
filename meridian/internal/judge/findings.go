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
	ruleNoticeTime
	ruleStreamBranch
	ruleStreamWhole
	ruleCursorKept
	ruleUndoNotice
	ruleChainTold
	ruleFallShown
	ruleNoLateValid
	ruleWaited
	ruleUnsent
	ruleReply
	ruleOnlyFallen
	ruleOneMoment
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
	ruleHaltScope
	ruleRouteLevel
	ruleRouteAge
	ruleSurvives
	ruleAgrees
	ruleKeepsUp
	ruleConcurredCheck
	ruleConcurredLevel
	ruleMadeUp
	ruleNoFalseNotice
	ruleProof
	ruleUnvouched
	ruleNoRetry
	ruleFrozen
	ruleVoid
	ruleAbandon
	ruleAbandonedRebuild
	ruleFloodedHalt
	ruleFloodedNotice
	ruleFloodedSequencer
	ruleIndependentCheck
	ruleKeepsSealing
	ruleSlowPeer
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
	ruleNoticeTime:       {Order, "notice-has-a-time"},
	ruleStreamBranch:     {Order, "stream-follows-parents"},
	ruleStreamWhole:      {Order, "stream-leaves-nothing-out"},
	ruleCursorKept:       {Order, "cursor-keeps-its-place"},
	ruleUndoNotice:       {Containment, "undo-has-its-notice"},
	ruleChainTold:        {Cascade, "chain-told"},
	ruleFallShown:        {Cascade, "fall-reported"},
	ruleNoLateValid:      {Cascade, "no-late-valid"},
	ruleWaited:           {Cascade, "not-valid-after-waiting"},
	ruleUnsent:           {Cascade, "unsent-within-300-ms"},
	ruleReply:            {Cascade, "announcement-reply-true"},
	ruleOnlyFallen:       {Containment, "only-fallen-blocks"},
	ruleOneMoment:        {Containment, "true-of-one-moment"},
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
	ruleHaltScope:        {Halt, "only-that-is-halted"},
	ruleRouteLevel:       {Verdict, "route-level"},
	ruleRouteAge:         {Verdict, "route-age"},
	ruleSurvives:         {Durability, "survives-restart"},
	ruleAgrees:           {Recovery, "agrees-with-truth"},
	ruleKeepsUp:          {Recovery, "keeps-up"},
	ruleConcurredCheck:   {Nodes, "valid-only-if-nodes-concur"},
	ruleConcurredLevel:   {Nodes, "level-only-if-nodes-concur"},
	ruleMadeUp:           {Nodes, "made-up-log-never-valid"},
	ruleNoFalseNotice:    {Nodes, "no-false-notice"},
	ruleProof:            {Nodes, "no-notice-for-a-doubt"},
	ruleUnvouched:        {Nodes, "replicas-alone-keep-nothing-valid"},
	ruleNoRetry:          {Nodes, "no-retry-for-a-spare-node"},
	ruleFrozen:           {Nodes, "frozen-nodes-keep-nothing-valid"},
	ruleVoid:             {Nodes, "void-only-if-asked"},
	ruleAbandon:          {Nodes, "abandon-only-if-silent"},
	ruleAbandonedRebuild: {Nodes, "no-rebuild-for-an-abandon"},
	ruleFloodedHalt:      {Isolation, "halt-in-a-flood"},
	ruleFloodedNotice:    {Isolation, "notice-in-a-flood"},
	ruleFloodedSequencer: {Isolation, "sequencers-checks-in-a-flood"},
	ruleIndependentCheck: {Isolation, "no-retry-for-another-chain"},
	ruleKeepsSealing:     {Isolation, "chains-keep-sealing"},
	ruleSlowPeer:         {Isolation, "no-retry-for-a-slow-validator"},
}

// examplesKept bounds the violations that are spelled out, for each rule.
const examplesKept = 10

// findings is what judging some files has found. Findings can be added together.
type findings struct {
	start            moment
	examined, broken [ruleCount]int64
	examples         [ruleCount][]Violation
	answers, bugs    map[string]int64
	setAside         map[aside]int64
	// checkable has when each block was first answered valid at cross-unsafe or
	// above, and stale when it was last answered valid on a check sent after its fall.
	checkable, stale map[common.Hash]moment
	// oldEnough has when each block was first answered valid on a route with an age.
	oldEnough map[*block]moment
	// agreed has when each validator first agreed with the truth, after each of [trial.calms].
	agreed map[agreement]moment
	timing timing
	// risen and floods are worked out last, from all the rest.
	risen  map[*block]moment
	floods []FloodReport
}

func (t *trial) newFindings() *findings {
	return &findings{
		start: t.run.Start, answers: map[string]int64{}, bugs: map[string]int64{}, setAside: map[aside]int64{}, agreed: map[agreement]moment{},
		oldEnough: map[*block]moment{},
		checkable: map[common.Hash]moment{}, stale: map[common.Hash]moment{}, timing: newTiming(),
	}
}

// holds counts an examination of a rule, and returns kept. If that is false, the
// caller goes on to [findings.explain].
func (f *findings) holds(r rule, kept bool) bool {
	f.examined[r]++
	if !kept {
		f.broken[r]++
	}
	return kept
}

func (f *findings) explain(r rule, at moment, answer, truth string, args ...any) {
	f.explainBy("", r, at, answer, truth, args...)
}

// explainBy is explain, for a violation that an open bug has caused, unless that is "".
func (f *findings) explainBy(bug string, r rule, at moment, answer, truth string, args ...any) {
	if bug != "" {
		f.bugs[bug]++
	}
	if count(f.examples[r], func(v Violation) bool { return v.Bug == bug }) < examplesKept {
		v := Violation{rules[r].promise, rules[r].name, seconds(at - f.start), answer, fmt.Sprintf(truth, args...), bug}
		f.examples[r] = append(f.examples[r], v)
	}
}

// firstFew keeps the earliest of each open bug, and of none, so that a known bug hides no other.
func firstFew(examples []Violation) []Violation {
	slices.SortStableFunc(examples, earlier)
	kept := map[string]int{}
	return slices.DeleteFunc(examples, func(v Violation) bool {
		kept[v.Bug]++
		return kept[v.Bug] > examplesKept
	})
}

func (f *findings) add(other *findings) {
	for r := range ruleCount {
		f.examined[r] += other.examined[r]
		f.broken[r] += other.broken[r]
		f.examples[r] = firstFew(append(f.examples[r], other.examples[r]...))
	}
	addCounts(f.answers, other.answers)
	addCounts(f.bugs, other.bugs)
	addCounts(f.setAside, other.setAside)
	for hash, at := range other.checkable {
		keepEarliest(f.checkable, hash, at)
	}
	for b, at := range other.oldEnough {
		keepEarliest(f.oldEnough, b, at)
	}
	for hash, at := range other.stale {
		f.stale[hash] = max(f.stale[hash], at)
	}
	for key, at := range other.agreed {
		keepEarliest(f.agreed, key, at)
	}
	f.timing.add(other.timing)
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
		tally.Rules[named.name] = Tally{Examined: f.examined[r], Violations: f.broken[r]}
		tally.Examined += f.examined[r]
		tally.Violations += f.broken[r]
		tallies[named.promise] = tally
		violations = append(violations, f.examples[r]...)
	}
	slices.SortStableFunc(violations, earlier)
	return tallies, violations
}
