package judge

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// Promise names one of Belay's promises.
type Promise string

// The promises.
const (
	Support     Promise = "support"
	Order       Promise = "order"
	Cascade     Promise = "cascade"
	Containment Promise = "containment"
	Verdict     Promise = "verdict"
	Halt        Promise = "halt"
	Durability  Promise = "durability"
	Recovery    Promise = "recovery"
	Nodes       Promise = "nodes"
	Isolation   Promise = "isolation"
)

// Promises lists the promises in the order of docs/guarantees/promises.md.
var Promises = [...]Promise{Support, Order, Cascade, Containment, Verdict, Halt, Durability, Recovery, Nodes, Isolation}

// Report is report.json. Fields that end in S are seconds from the run's start.
type Report struct {
	Name      string    `json:"name"`
	Seed      int64     `json:"seed"`
	Start     time.Time `json:"start"`
	DurationS float64   `json:"duration_s"`
	// EndS is the end of the recovery period.
	EndS         float64 `json:"end_s"`
	ClockErrorMs float64 `json:"clock_error_ms"`

	ValidRun       bool     `json:"valid_run"`
	InvalidBecause []string `json:"invalid_because"`
	// ChecksOffered and MessagesOffered are shares of the stated load.
	ChecksOffered   float64 `json:"checks_offered"`
	MessagesOffered float64 `json:"messages_offered"`

	Promises map[Promise]Tally `json:"promises"`
	// Violations has the earliest few of each rule. Promises counts them all.
	Violations []Violation `json:"violations"`
	// OpenBugs counts the violations that are put down to each bug of docs/guarantees/known-issues.md. The run fails all the same.
	OpenBugs map[string]int64 `json:"open_bugs"`
	// NotExamined has the rules that nothing put to the test, and SetAside the cases that a rule left unjudged.
	NotExamined []string   `json:"not_examined"`
	SetAside    []SetAside `json:"set_aside"`
	// SpeedKept says that checks were timed, and that CheckMs has a p99 of at most 50 ms. It depends on the machine, so a run passes without it.
	SpeedKept bool `json:"speed_kept"`
	// OutsidePromises says where the run did more harm than Belay promises to withstand.
	OutsidePromises []string `json:"outside_promises"`

	CascadeMs        CascadeTimes `json:"cascade_ms"`
	CascadeHealthyMs CascadeTimes `json:"cascade_healthy_ms"`
	// UnsentRollbacks and SentRollbacks part those of CascadeMs by whether the batcher had the blocks, or their rivals.
	UnsentRollbacks Rollbacks `json:"unsent_rollbacks"`
	SentRollbacks   Rollbacks `json:"sent_rollbacks"`
	// CascadeInvalidMs has those that began with a wrong message or a cycle, not a rollback.
	CascadeInvalidMs CascadeTimes `json:"cascade_invalid_ms"`
	// CascadeFromRivalMs has the same cascades as CascadeMs, timed from the first rival block rather than the rewind.
	CascadeFromRivalMs CascadeTimes `json:"cascade_from_rival_ms"`
	// CascadeFlapMs has those of a flapping chain's moves that got a notice. They are not in Cascades.
	CascadeFlapMs CascadeTimes `json:"cascade_flap_ms"`
	// RollbacksWithoutNotice got none and needed none, so they are not timed: the chain took them back within
	// 10 s, or Belay had not yet shown the block. One that needed a notice and got none is timed to the run's end.
	RollbacksWithoutNotice int `json:"rollbacks_without_notice"`
	// NoticesPerRollback has counts, not times.
	NoticesPerRollback CascadeTimes `json:"notices_per_rollback"`
	// ResumeMs runs from a rollback until every chain that it reached has a rebuilt block at cross-unsafe.
	ResumeMs CascadeTimes `json:"resume_ms"`
	// FloorMs is a bare notification, quorum write and push, on the same machines during the workload.
	FloorMs          Latency   `json:"floor_ms"`
	CascadeOverFloor OverFloor `json:"cascade_over_floor"`
	CheckMs          Latency   `json:"check_ms"`
	// CheckP99Worst10sMs is the highest p99 of those checks in any 10 s.
	CheckP99Worst10sMs float64 `json:"check_p99_worst_10s_ms"`
	// SequencerCheckMs is as CheckMs, for the sequencers' own checks.
	SequencerCheckMs Latency `json:"sequencer_check_ms"`
	// WaitMs has all the entry points' checks, from when each was due or became definite. It leaves out only
	// those in a "halt", and those "not_definite" within 10 s. One that was given up counts as at least 11 s.
	WaitMs            Latency          `json:"wait_ms"`
	WaitsLeftOut      map[string]int64 `json:"waits_left_out"`
	WaitsLeftOutShare float64          `json:"waits_left_out_share"`
	AnsweredShare     AnsweredShare    `json:"answered_share"`
	// ChecksUnanswered were counted, but given up on. They are timed to the run's end.
	ChecksUnanswered int64 `json:"checks_unanswered"`
	// OldCheckMs has those of CheckMs that name a block from over an hour before the start, and RecentCheckMs the others.
	OldCheckMs    Latency `json:"old_check_ms"`
	RecentCheckMs Latency `json:"recent_check_ms"`
	// UntouchedCheckMs has the checks that can have waited for no notice, even beside a slow link.
	UntouchedCheckMs Latency `json:"untouched_check_ms"`
	// CheckMsApart has the checks that were due in a "halt", a "flood", a "flap", a "burst" or a "slow_link".
	CheckMsApart       map[string]Latency `json:"check_ms_apart"`
	ChecksLeftOut      map[string]int64   `json:"checks_left_out"`
	ChecksLeftOutShare float64            `json:"checks_left_out_share"`
	LongestGapMs       float64            `json:"longest_gap_ms"`
	FreshnessMs        Latency            `json:"freshness_ms"`
	// AgeWaitMs is from a block's publication until a check of it was first valid on a route with an age.
	AgeWaitMs         Latency `json:"age_wait_ms,omitzero"`
	ChecksPerSecond   float64 `json:"checks_per_second"`
	MessagesPerSecond float64 `json:"messages_per_second"`
	// MessagesKeptPerSecond leaves out the blocks that were later undone.
	MessagesKeptPerSecond float64 `json:"messages_kept_per_second"`
	// ConsumedShare is the share of the stated messages that blocks consumed, away from rollbacks, halts and bursts.
	ConsumedShare float64 `json:"consumed_share"`
	// Answers counts attempts by outcome: "valid", "invalid/expired", "failed"...
	Answers map[string]int64 `json:"answers"`

	BlocksUndone        int `json:"blocks_undone"`
	BlocksUndoneLeast   int `json:"blocks_undone_least"`
	BlocksBuiltOnDoomed int `json:"blocks_built_on_doomed"`

	ValidatorCores    float64 `json:"validator_cores"`
	ValidatorMemoryMB float64 `json:"validator_memory_mb"`
	// ValidatorCoresEach2s is the CPU of the voters and the readers together, for every two seconds of the workload.
	ValidatorCoresEach2s []float64 `json:"validator_cores_each_2s"`
	// AllValidatorCores sums the mean CPU of the voters, the readers, the agents, and the sequencers' pushing of
	// receipts to those. AgentCores and PushCores are the last two.
	AllValidatorCores float64 `json:"all_validator_cores"`
	AgentCores        float64 `json:"agent_cores"`
	PushCores         float64 `json:"push_cores"`
	// SimulatorCores sums the mean CPU of all other sampled processes.
	SimulatorCores float64         `json:"simulator_cores"`
	Simulator      SimulatorReport `json:"simulator"`

	Cascades []CascadeReport `json:"cascades"`
	Events   []EventReport   `json:"events"`
	Returns  []ReturnReport  `json:"returns"`
	Abandons []AbandonReport `json:"abandons"`
	Floods   []FloodReport   `json:"floods"`
	Timeline Timeline        `json:"timeline"`
	// Overload is left out unless a validator's link was narrow, or its CPU capped.
	Overload *OverloadReport `json:"overload,omitempty"`
}

// AnsweredShare is the share of the checks in wait_ms that waited at most 1 s.
type AnsweredShare struct {
	All      float64 `json:"all"`
	Worst10s float64 `json:"worst_10s"`
}

// Tally says how often a promise, or one rule of it, was put to the test. One
// that nothing examined has not been shown to be kept.
type Tally struct {
	Examined   int64            `json:"examined"`
	Violations int64            `json:"violations"`
	Rules      map[string]Tally `json:"rules,omitempty"`
}

// Violation is a broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Rule    string  `json:"rule"`
	AtS     float64 `json:"at_s"`
	Answer  string  `json:"answer"`
	Truth   string  `json:"truth"`
	// Bug is the open bug whose cause the history shows, if any.
	Bug string `json:"bug,omitempty"`
}

// String sets the answer against the truth.
func (v Violation) String() string {
	text := fmt.Sprintf("%s/%s at %.6f s: %s; but %s", v.Promise, v.Rule, v.AtS, v.Answer, v.Truth)
	if v.Bug != "" {
		text += " (the open bug " + v.Bug + ")"
	}
	return text
}

// CascadeTimes summarizes cascades, in milliseconds.
type CascadeTimes struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	Max   float64 `json:"max"`
}

// Rollbacks summarizes some of the [CascadeReport]s, by the fields of the same names.
type Rollbacks struct {
	Ms           CascadeTimes `json:"ms"`
	HealthyMs    CascadeTimes `json:"healthy_ms"`
	LeaderLostMs CascadeTimes `json:"leader_lost_ms"`
	FromRivalMs  CascadeTimes `json:"from_rival_ms"`
	ResumeMs     CascadeTimes `json:"resume_ms"`
	// Notices has counts, not times.
	Notices CascadeTimes `json:"notices"`
}

// Latency summarizes delays, in milliseconds. Quantiles are rounded up, by at most 1%.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

// CascadeReport is one cause, and all that fell with it.
type CascadeReport struct {
	AtS   float64   `json:"at_s"`
	Cause api.Cause `json:"cause"`
	Chain int       `json:"chain"`
	// Block is the number of the first block that fell on Chain.
	Block uint64 `json:"block"`
	// Ms is the longest of the next three: until anyone had the first notice, until
	// the last dependent chain had its own, and until the last stale valid was sent.
	Ms           float64 `json:"ms"`
	NoticeMs     float64 `json:"notice_ms"`
	ToldMs       float64 `json:"told_ms"`
	StaleValidMs float64 `json:"stale_valid_ms"`
	// FromRivalMs is Ms less the time until the chain's first rival block. It is zero if an announcement beat that.
	FromRivalMs float64 `json:"from_rival_ms"`
	Announced   bool    `json:"announced"`
	ResumeMs    float64 `json:"resume_ms"`
	// ClockMs is ToldMs less the time in which the promise's clock stood still. It must stay under 10 s.
	ClockMs float64 `json:"clock_ms"`
	// Healthy says that no fault was in force.
	Healthy bool `json:"healthy"`
	// LeaderLost says that a voter which was killed, paused or cut off as the leader was still so.
	LeaderLost bool `json:"leader_lost"`
	// Sent says that the batcher had the blocks that were rolled back, or their rivals.
	Sent bool `json:"sent"`
	// Chains lists the dependent chains, and Blocks counts all blocks that fell.
	Chains  []int    `json:"chains"`
	Blocks  int      `json:"blocks"`
	Notices []uint64 `json:"notices"`
}

// EventReport is one of the workload's events, as it happened.
type EventReport struct {
	Do     string  `json:"do"`
	Label  string  `json:"label"`
	StartS float64 `json:"start_s"`
	EndS   float64 `json:"end_s"`
	// Fault says that it broke a process or the network.
	Fault      bool   `json:"fault"`
	Depth      int    `json:"depth,omitempty"`
	TookEffect bool   `json:"took_effect"`
	Detail     string `json:"detail,omitempty"`
}

// Timeline has the series that report.html draws.
type Timeline struct {
	// Levels has, for each chain, a point wherever a reported head changed.
	Levels [][]LevelPoint `json:"levels"`
	// Checks has a point for each second of the workload.
	Checks []CheckPoint `json:"checks"`
}

// LevelPoint is a chain's heads from AtS on.
type LevelPoint struct {
	AtS float64 `json:"at_s"`
	// Heads are block numbers, in the order of [api.Levels].
	Heads [4]uint64 `json:"heads"`
}

// CheckPoint describes the checks that were due in the second from AtS. The
// latencies include those that check_ms reports apart.
type CheckPoint struct {
	AtS      float64 `json:"at_s"`
	Due      int64   `json:"due"`
	Answered int64   `json:"answered"`
	P50      float64 `json:"p50"`
	P99      float64 `json:"p99"`
	Max      float64 `json:"max"`
	// Waited counts those that are in wait_ms, and Prompt those of them that waited at most 1 s.
	Waited  int64   `json:"waited"`
	Prompt  int64   `json:"prompt"`
	WaitP99 float64 `json:"wait_p99"`
	// AnsweredShareSoFar is answered_share from the run's start to this second's end.
	AnsweredShareSoFar float64 `json:"answered_share_so_far"`
	// FreshnessP99 is of the blocks that appeared in this second. ConsumedShare is left out unless the second was calm.
	FreshnessP99  float64  `json:"freshness_p99"`
	ConsumedShare *float64 `json:"consumed_share,omitempty"`
	// LateP99 is how late the simulator was at each duty that it had.
	LateP99 map[history.Duty]float64 `json:"late_p99"`
}

// Passed reports whether the run was valid and broke no promise.
func (r *Report) Passed() bool { return r.ValidRun && len(r.Violations) == 0 }

// Unexplained counts the violations that are put down to no open bug.
func (r *Report) Unexplained() (violations int64) {
	for _, tally := range r.Promises {
		violations += tally.Violations
	}
	for _, times := range r.OpenBugs {
		violations -= times
	}
	return violations
}

// WriteJSON writes the report to a file.
func (r *Report) WriteJSON(path string) error {
	text, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
