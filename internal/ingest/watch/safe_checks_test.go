package watch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/verdict"
)

// A rollup node's last reply is old if the node is distant, or is slow to give its records.
func TestARollupNodeHasASecondToAnswerEachRequestOfACheck(t *testing.T) {
	source, settles := uselessNodes(t), uselessNodes(t)
	urls := source.Nodes().Config.Nodes
	source.Reconfigure(config.Chain{Nodes: urls[:1], RollupNodes: urls[1:], Derived: true})
	synctest.Test(t, func(t *testing.T) {
		w := NewChain(0, source, NewSettlement(agreedOn(t), settles, quiet), quiet)
		now := w.watched.Load()
		waits := func(want time.Duration, when string) {
			t.Helper()
			since := time.Now()
			w.publish(now.pollers[0], verdict.Reply{Tip: genesis, Asked: since, Answered: since}, w.agreed(w.Replica.Load().State))
			if w.Await(t.Context(), since, false); time.Since(since) != want {
				t.Errorf("%s it waits for %v, and not %v", when, time.Since(since), want)
			}
		}
		p, takes := now.safePollers[0], verdict.MaxLag*3/4
		waits(verdict.MaxLag, "after no reply at all")

		p.unanswered.Store(new(time.Now()))
		time.AfterFunc(takes, func() { p.answered.note(); p.unanswered.Store(nil) })
		waits(takes+verdict.MaxLag, "behind an older request")

		p.unanswered.Store(new(time.Now().Add(-verdict.MaxLag)))
		waits(0, "beside a node that hangs")
	})
}
