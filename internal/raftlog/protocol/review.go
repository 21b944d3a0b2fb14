package protocol

import (
	"maps"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/config"
)

// The best of the voters' logs may still lack what was acknowledged: every disk may be old, and a later history need
// not hold all of an earlier one. Only the machine that follows the log can tell. So it reviews the log before each
// bootstrap, while every voter waits, and none can acknowledge more.
//
// Voters stop as soon as they hear of a restore's history. So a restored voter has its log reviewed once before that
// too, and says nothing until then. A cluster that has gone on without the restore is thus left alone.
//
// A voter that was skipped, or whose disk turns up later, had no part in the review. It keeps its log as it rejoins,
// for the machine to compare then.
// See spec/displaced_log.pml.

// reviewTimeouts is the pause before a review that could not be finished is asked for again.
const reviewTimeouts = 2

// fewElections is far fewer than the terms between two bootstraps.
const fewElections = 64

// Mark is the last operator's act, and the finality, that a validator has shown. The engine only brings it to a [Review].
type Mark struct {
	// History is that of the log which the validator then followed. The rest are the machine's own numbers.
	History, Restore, Act, Finalized uint64
}

// Review asks whether a cluster may start from a log.
type Review struct {
	// Log is nil at a founding.
	Log *Log
	// IsReturn asks only whether a later history than the log's has begun. The other fields are then unset.
	IsReturn bool
	// Restored says that an operator has made the log, and no cluster has yet served from it.
	Restored bool
	// Skips says that a voter takes no part, on the operator's word.
	Skips bool
	// Others are the voters whose logs may be of another history. The bootstrap would erase those.
	Others []config.Voter
	// Counts and Marks are those of all the voters.
	Counts []Count
	Marks  []Mark
}

// Verdict answers a [Review].
type Verdict struct {
	// Obstacle says why the cluster may not start, and what an operator can do. It is empty if it may.
	Obstacle string
	// Unfinished says that the obstacle may pass by itself.
	Unfinished bool
	// Counts has any that are known from elsewhere, for [Config.Opening].
	Counts []Count
}

// review is the last that a voter has asked for in a wait.
type review struct {
	asked   *Review
	waits   map[string]uint64 // in which the voters were then
	verdict *Verdict
	endedAt time.Time
}

// Marked takes this validator's mark, of which only a report tells.
func (e *Engine) Marked(mark Mark) { e.mark, e.news = mark, e.news || e.wait != nil }

// Reviewed takes the answer to a review.
func (e *Engine) Reviewed(now time.Time, r *Review, verdict Verdict) {
	if e.setTime(now); e.wait == nil {
		return
	}
	for _, last := range []*review{&e.wait.review, &e.wait.lookAtArchive} {
		if last.asked == r {
			last.verdict, last.endedAt, e.news = &verdict, now, true
		}
	}
}

// passesReview reports whether this voter's log has passed, given some reports. It asks for a review if one is due.
func (e *Engine) passesReview(reports map[string]*Report) bool {
	last, waits := &e.wait.review, map[string]uint64{}
	for name, r := range reports {
		waits[name] = r.Wait
	}
	return e.passes(last, !maps.Equal(waits, last.waits), func() *Review {
		last.waits = waits
		return e.reviewOf(reports)
	})
}

// passes reports whether a review has found no obstacle. It asks for the next if the last is stale or was unfinished.
func (e *Engine) passes(last *review, isStale bool, next func() *Review) bool {
	switch verdict := last.verdict; {
	case last.asked != nil && verdict == nil:
	case e.out.Review != nil: // One is asked for at a time.
	case isStale, verdict.Unfinished && e.now.Sub(last.endedAt) >= reviewTimeouts*e.cfg.Timeout:
		e.out.Review = next()
		last.asked, last.verdict = e.out.Review, nil
	case verdict.Obstacle != "":
		e.enter(verdict.Obstacle)
	default:
		return true
	}
	return false
}

func (e *Engine) reviewOf(reports map[string]*Report) *Review {
	review := &Review{Log: e.wait.log, Restored: e.state.Restored}
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		r := reports[name]
		review.Counts, review.Marks = MergeCounts(review.Counts, r.Counts), append(review.Marks, r.Mark)
	}
	addresses := View{Membership: e.state.Membership}.Addresses(e.listed)
	for _, name := range names(e.state.Membership.Voters) {
		r := reports[name]
		review.Skips = review.Skips || (r != nil && r.isOfSkipped())
		isUnknown := r == nil && !e.isSkipped(name)
		if isUnknown || (r != nil && r.Log.Index > 0 && r.History.Name != e.wait.history.Name) {
			review.Others = append(review.Others, config.Voter{Name: name, Peer: addresses[name]})
		}
	}
	return review
}

// keepsQuiet reports whether this voter may not yet tell of its restore.
func (e *Engine) keepsQuiet() bool { return e.state.Restored && e.wait != nil && !e.wait.speaks }

// maySpeak reports whether telling of the restore would stop no voter that holds more.
func (e *Engine) maySpeak() bool {
	ours, reports := e.wait.history, map[string]*Report{e.cfg.Name: e.report()}
	for _, name := range names(e.state.Membership.Voters) {
		switch s := e.heard(name); {
		case s == nil:
		case s.Membership.History.Name == ours.Name, s.Membership.History.Follows(ours):
			return true // It is no news.
		case s.Report != nil:
			reports[name] = s.Report
		}
	}
	return e.wait.log == nil || e.passesReview(reports)
}

// agreedTo reports whether this voter's disk is known to have granted the bootstrap in which another runs.
func (e *Engine) agreedTo(s *Status) bool {
	return s.Term >= e.state.Promise && s.Term-e.state.Promise < fewElections
}
