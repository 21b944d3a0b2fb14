package digest

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/test/known"
)

func TestTheBacklogOfManyChainsMakesNoPlanLongerThanThatOf120(t *testing.T) {
	const chains = 1200
	w := newWorld(t, 1, chains)
	w.publish(0, maxUndigested)
	w.pass(beat)
	w.wantRunning(maxChainFetches, "with a backlog")
	if tasks := len(w.validators[0].queues[0].tasks); chains*tasks > 120*maxUndigested {
		t.Errorf("each plan looks at %d tasks of a chain", tasks)
	}
}

// The fetches that a validator may have under way do not grow with the chains. These blocks are small, and cost no CPU.
func TestTwoValidatorsKeepUpWith1200ChainsWhoseFetchesTakeAQuarterOfASecond(t *testing.T) {
	if known.Bug(t, "E5", `one block of each chain took`) {
		return
	}
	const chains, blockTime, fetchTime = 1200, 2 * time.Second, 250 * time.Millisecond
	w := newWorld(t, 2, chains)
	for chain := range chains {
		shown := ethrpc.Header{Number: 1, Hash: blockOf(chain, 1).Hash, Parent: blockOf(chain, 0).Hash, Time: 1}
		for _, v := range w.validators {
			v.queues[chain].sight(w.state.Chain(chain), shown, w.now)
		}
	}
	began, fetched := w.now, map[int]bool{}
	for len(fetched) < chains && w.now.Sub(began) < 2*blockTime {
		w.pass(beat)
		w.each(func(q *worklist, t *task) bool {
			if w.now.Sub(t.began) < fetchTime {
				return false
			}
			q.noteFetched(t)
			fetched[t.chain] = true
			return true
		})
	}
	if took := w.now.Sub(began); took > blockTime {
		t.Errorf("one block of each chain took %v, and the next come after %v", took, blockTime)
	}
}
