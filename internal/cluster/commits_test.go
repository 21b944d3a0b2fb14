package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/raftlog"
)

func TestCommitsAreSlowOnlyWhileNoProposalIsAgreedQuickly(t *testing.T) {
	var timer commitTimer
	now := time.Now()
	for k, step := range []struct {
		after, takes time.Duration
		agreed, slow bool
	}{
		{takes: time.Millisecond, agreed: true},
		{after: time.Minute, takes: time.Second, agreed: true},
		{takes: 1500 * time.Millisecond},
		{takes: 1500 * time.Millisecond, slow: true},
		{takes: 3 * time.Second, agreed: true, slow: true},
		{takes: time.Millisecond, agreed: true},
		{takes: 5 * time.Second, slow: true},
		{after: time.Minute, takes: time.Second},
	} {
		now = now.Add(step.after)
		if step.after > 0 && timer.slow(now) {
			t.Errorf("before step %d, commits are slow though nothing is proposed", k)
		}
		began := now
		now = now.Add(step.takes)
		timer.begin(began)
		timer.end(began, now, step.agreed)
		if timer.slow(now) != step.slow {
			t.Errorf("after step %d, slow is not %t", k, step.slow)
		}
	}
}

func TestTheLogIsStalledOnlyWhileARecordWaitsAndNothingIsAgreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewReplica(nil, quiet, nil)
		want := func(stalled bool, when string) {
			if r.Stalled() != stalled {
				t.Errorf("%s, stalled is not %t", when, stalled)
			}
		}
		time.Sleep(time.Minute)
		want(false, "with nothing proposed")
		r.commits.begin(time.Now())
		time.Sleep(StallAfter / 2)
		want(false, "soon after a proposal")
		time.Sleep(StallAfter / 2)
		want(true, "long after it")
		r.Apply([]raftlog.Entry{{Index: 1}})
		want(false, "once another's record is agreed")
	})
}
