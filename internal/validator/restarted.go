package validator

import (
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// restarted returns the first record after every voter has stopped.
func restarted(counts []raftlog.Count) []byte {
	var seen []safety.NoticeRun
	for _, count := range counts {
		seen = append(seen, safety.NoticeRun(count))
	}
	return safety.Encode(safety.NewRestarted(seen))
}

// countNotices notes the latest notice outside the data folder, before anyone can be given it.
func (v *Validator) countNotices(state *safety.State) {
	if state.Network() != nil {
		v.log.Count(raftlog.Count(state.NoticeRun()))
	}
}

// takeCheckpoint sees each state that comes from a checkpoint before any question can.
func (v *Validator) takeCheckpoint(state *safety.State) {
	v.tripwire.Restore(state)
	v.countNotices(state)
}
