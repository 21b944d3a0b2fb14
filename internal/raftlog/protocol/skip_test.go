package protocol_test

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/cluster"
)

func (v *validator) skip(names ...string) (err error) {
	v.step(func(now time.Time) { err = v.engine.Skip(now, names) })
	return err
}

func TestSkipLosesNothingThoughTheSkippedVoterStillRuns(t *testing.T) {
	t.Parallel()
	for told := range 2 {
		w, all := serving(t, 3, 0)
		leader, rest := w.leader()
		w.cutBetween(leader, rest[0])
		w.cutBetween(rest[1], rest[0])
		w.result(leader.append("held by two"))
		kill(rest[1])
		clear(w.cut)
		w.cutBetween(leader, rest[0])
		w.cutBetween(leader, rest[1])
		w.run(time.Second)
		start(rest[1])
		w.wantWaiting(rest[1])
		if err := rest[told].skip(leader.name); err != nil {
			w.fail("%v", err)
		}
		w.awaitServing(rest...)
		w.wantAll(rest...)
		isCutOff := true
		leader.ask(func(*cluster.Snapshot) {
			if isCutOff {
				w.fail("the skipped voter has answered")
			}
		})
		w.run(time.Second)
		isCutOff = false
		clear(w.cut)
		w.awaitServing(all...)
		w.wantAll(all...)
	}
}

func TestSkipNeedsMostVotersAndTheirLogs(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	kill(v[1], v[2])
	w.run(time.Second)
	if v[0].skip("v1", "v2") == nil || v[0].skip("nobody") == nil || v[0].skip("v2") != nil {
		w.fail("the wrong words were refused")
	}
	v[1].disk = disk{}
	start(v[1])
	w.wantWaiting(v[1])
}
