package validator

import (
	"math/rand/v2"

	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// restarted returns the first record of a cluster, and the first after every voter has stopped.
func restarted(counts []raftlog.Count) []byte {
	var seen []safety.NoticeRun
	for _, count := range counts {
		seen = append(seen, safety.NoticeRun(count))
	}
	return safety.Encode(safety.NewRestarted(rand.Uint64(), seen))
}

// countNotices notes the latest notice outside the data folder, before anyone can be given it.
func (v *Validator) countNotices(state *safety.State) {
	if state.Network() != nil {
		v.log.Count(raftlog.Count(state.NoticeRun()))
	}
}

// countChange also notes the numbers that a leap has passed over, of which only one other voter may have known.
func (v *Validator) countChange(before, after *safety.State) {
	v.hurryCopy(before, after)
	was, is := before.NoticeRun(), after.NoticeRun()
	if was.From != is.From {
		v.log.Count(raftlog.Count{From: was.From, Latest: is.From})
	}
	if was != is || before.Network() == nil {
		v.countNotices(after)
	}
}

// takeCheckpoint sees each state that comes from a checkpoint before any question can.
func (v *Validator) takeCheckpoint(state *safety.State) {
	v.tripwire.Restore(state)
	v.logCopy.Hurry(raftlog.Count(state.NoticeRun()))
	v.countNotices(state)
}
