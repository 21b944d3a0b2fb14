package obey

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/optest"
)

var batchers = map[string]func(*rig){
	"op-batcher":            func(*rig) {},
	"Base's":                func(r *rig) { r.batcher.Repeats, r.batcher.HasStatus = true, true },
	"it refuses only flush": func(r *rig) { r.batcher.Repeats = true },
}

func TestARebuildEndsWithEachKindOfBatcher(t *testing.T) {
	for name, kind := range batchers {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, kind)
			r.settle()
			r.wantRunningOn(r.replacement())
		})
	}
}

func TestABatcherThatRestartsIsWaitedForAfresh(t *testing.T) {
	for name, kind := range batchers {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, kind, patientWithBatches)
			r.heldUpBy("what the batcher has sent")
			must(t, optest.Dial(t, r.batcher.URL).Call(nil, "admin_startBatcher"))
			must(t, r.batcher.Load())
			r.batcher.Send()
			r.obeyer.wait.stoppedAt = r.obeyer.wait.stoppedAt.Add(-time.Hour)
			r.heldUpBy("what the batcher has sent")
			must(t, r.batcher.Land())
			r.heldUpBy("as it is posted")
			r.wantRunningOn(r.oldHead.Block())
		})
	}
}

func TestABatcherThatShowsNothingLeavesTheChainRunning(t *testing.T) {
	r := newRig(t, func(r *rig) { r.batcher.Repeats = true })
	r.batcher.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if c.Method == "admin_flushBatcher" {
			return nil, nil
		}
		return next(c)
	})
	r.heldUpBy("does not show whether it runs")
	r.passes()
	r.wantRunningOn(r.oldHead.Block())
}
