package diagnosis

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// slowCommitSurveys is how many surveys in a row must find commits slow. One may only have followed a pause.
const slowCommitSurveys = 3

var slowCommits = api.Trouble{
	Kind: api.TroubleSlowCommits,
	Text: "The voters are taking seconds to commit this validator's records, or are not committing them. " +
		"New blocks, levels, notices and halts all wait for that.",
	Advice: "Look at the voters' disks, which `belay_log_fsync_seconds` times, and then at their processors and links. " +
		"It ends by itself once most voters keep up.",
}

// noteCommits counts the surveys that have found commits slow. Without a quorum they must be, and that is the trouble.
func (h *Timeline) noteCommits(s Survey, before *Timeline) {
	noQuorum := slices.ContainsFunc(s.Present, func(t api.Trouble) bool { return t.Kind == api.TroubleNoQuorum })
	if s.CommitsSlowly && !noQuorum {
		h.slowSurveys = before.slowSurveys + 1
	}
	if h.CommitsSlowly() {
		h.reported = append(slices.Clip(h.reported), slowCommits)
	}
}

// CommitsSlowly reports whether that is a trouble.
func (h *Timeline) CommitsSlowly() bool { return h.slowSurveys >= slowCommitSurveys }

// WithoutWaits returns a source as it is to be shown while the agreed log stands still. A notice that seems to wait for
// settlement, or for a chain's next block, may then only be waiting for that to be recorded.
func WithoutWaits(source api.Source) api.Source {
	source.Problems = slices.DeleteFunc(source.Problems, func(p api.Problem) bool {
		return p.Kind == api.ProblemAwaitsSettlement || p.Kind == api.ProblemAwaitsNextBlock
	})
	return source
}
