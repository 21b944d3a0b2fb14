package watch

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/verdict"
)

func TestASpareNodeIsAskedOnlyWhenAnotherIsLate(t *testing.T) {
	source := uselessNodes(t)
	urls := source.Nodes().Config.Nodes
	source.Reconfigure(config.Chain{Nodes: []string{urls[0], urls[1], urls[1] + "/spare"}})
	synctest.Test(t, func(t *testing.T) {
		shared := agreedOn(t)
		shared.PollsPerSecond = 500
		w := NewSettlement(shared, source, quiet)
		pollers, done := w.watched.Load().pollers, make(chan struct{}, 2)
		answer := func(nodes ...int) {
			for _, k := range nodes {
				reply := verdict.Reply{Tip: settlement, Asked: time.Now(), Answered: time.Now()}
				pollers[k].unanswered.Store(nil)
				w.publish(pollers[k], reply, w.agreed(w.Replica.Load().State))
			}
		}
		ask := func() {
			time.Sleep(time.Millisecond)
			since := time.Now().Add(-1)
			late := w.PollEnough(since)
			go func() {
				w.AwaitEnough(t.Context(), since, late)
				done <- struct{}{}
			}()
		}
		want := func(answered int, asked ...int) {
			t.Helper()
			synctest.Wait()
			var got []int
			for k, p := range pollers {
				if len(p.prompt.Prompt) > 0 {
					<-p.prompt.Prompt
					p.unanswered.Store(new(p.prompt.begin()))
					got = append(got, k)
				}
			}
			if !slices.Equal(got, asked) || len(done) != answered {
				t.Fatalf("it asks %v and has answered %d, and not %v and %d", got, len(done), asked, answered)
			}
		}
		answer(0, 1, 2)
		ask()
		want(0, 0, 1)
		answer(1)
		want(0)
		time.Sleep(maxSpareWait)
		want(0, 2)
		answer(2)
		want(1)

		ask()
		want(1, 1, 2) // The node that is still late is passed over.
		answer(1, 2)
		want(2)
	})
}
