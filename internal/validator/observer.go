package validator

import (
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/safety"
)

// observer is the validator as its replica's [cluster.Observer].
type observer struct{ *Validator }

func (v observer) Observe(before, after *safety.State) {
	v.tripwire.Observe(before, after)
	v.logCopy.Observe(before, after)
	v.ignoredHalts.observe(before, after)
	f := v.following.Load()
	if f == nil {
		return // This is history, replayed at start.
	}
	v.LogAct(before, after)
	v.recordIncidents(f, before, after)
	for _, final := range after.Forgotten() {
		f.Logs.Index.MarkFinal(final.ChainID, final.Block.Number, final.Block.Hash)
	}
	notices, _ := after.Notices(before.LatestNotice())
	for _, notice := range notices {
		v.metrics.countNotice(notice)
		v.NoteNotice(after, notice)
		v.logger.Warn("notice", "number", uint64(notice.Number), "cause", notice.Cause,
			"chain", notice.Fault.ChainID.String(), "block", notice.Fault.Block.String(), "chains_touched", len(notice.Chains))
	}
}

func (v observer) TakeCheckpoint(state *safety.State) {
	v.tripwire.Restore(state)
	v.logCopy.TakeCheckpoint(state)
}

func (v observer) MustReplay(snapshot *cluster.Snapshot) bool { return v.OwesAHalt(snapshot) }
