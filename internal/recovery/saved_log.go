package recovery

import (
	"errors"
	"slices"

	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

var errNoSeals = errors.New("release de916af3 wrote this log, and nothing shows that its last notice was agreed; " +
	"run `belay recover` with that release, and upgrade afterwards")

// stateOf is [replay], for a log that a cluster is to go on from.
func stateOf(saved raftlog.Contents) (*safety.State, error) {
	state, err := replay(saved)
	if err == nil && state.Network() == nil {
		return nil, errors.New("that log is of a cluster that never started; found a new one instead")
	}
	return state, err
}

// replay applies a saved log, but for its unsealed notices.
func replay(saved raftlog.Contents) (*safety.State, error) {
	first, err := safety.Restore(saved.Checkpoint)
	if err != nil {
		return nil, err
	}
	var unsealed safety.Unsealed
	state := first
	for _, data := range saved.Records {
		record, err := safety.Decode(data)
		if err == nil {
			state, _, err = unsealed.Apply(state, record)
		}
		if errors.Is(err, format.ErrLater) { // The log holds records that were refused too.
			return nil, err
		}
	}
	state, _ = unsealed.Drop(state)
	hasNewNotices := state.LatestNotice() != first.LatestNotice()
	if state.Rules() == safety.Rules1 && saved.Unsure && hasNewNotices && !counted(saved.Counted, state.NoticeRun()) {
		return nil, errNoSeals
	}
	return state, nil
}

func counted(counts []raftlog.Count, run safety.NoticeRun) bool {
	return slices.ContainsFunc(counts, func(c raftlog.Count) bool { return c.From == run.From && c.Latest >= run.Latest })
}
