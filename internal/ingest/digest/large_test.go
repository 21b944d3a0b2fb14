package digest

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// heavyWorld has one validator, and chains whose last block was large.
func heavyWorld(t *testing.T, chains int) *world {
	w := newWorld(t, 1, chains)
	for chain := range chains {
		w.publish(chain, 1)
		w.apply(&safety.Digest{Chain: uint32(chain), Block: blockOf(chain, 1), Parent: blockOf(chain, 0).Hash, Time: 1, Logs: largeLogs})
	}
	return w
}

func TestLargeBlocksAreFetchedAFewAtATime(t *testing.T) {
	w := heavyWorld(t, 12)
	for chain := range 12 {
		w.publish(chain, 5)
	}
	w.pass(largeFetchFor / 2)
	w.wantRunning(maxLargeFetches, "after a cascade")
	w.pass(largeFetchFor)
	w.wantRunning(2*maxLargeFetches, "once the first have proved slow")
}

func TestNoChainWaitsForTheBacklogOfOthers(t *testing.T) {
	w := heavyWorld(t, 3)
	w.publish(2, 50)
	for w.state.Chain(2).Matched() < w.state.Chain(2).Top() {
		w.pass(time.Millisecond)
		w.each(w.digest)
	}
	w.publish(0, 40)
	w.pass(time.Millisecond)
	w.wantRunning(maxChainLargeFetches, "with one chain behind")
	w.publish(1, 40)
	w.pass(time.Millisecond)
	w.publish(2, 1)
	w.each(w.digest)
	w.pass(time.Millisecond)
	started := false
	if w.each(func(_ *worklist, t *task) bool { started = started || t.chain == 2; return false }); !started {
		t.Error("the newest block waits for older ones of other chains")
	}
}

func TestALargeBlockThatIsRolledBackInTheQueueIsStillRead(t *testing.T) {
	const chains = maxLargeFetches + 1
	w := heavyWorld(t, chains)
	for chain := range chains {
		w.publish(chain, 1)
	}
	w.pass(time.Millisecond)
	w.apply(&safety.Rewind{Chain: chains - 1, First: blockOf(chains-1, 2), Last: blockOf(chains-1, 2)})
	w.each(w.digest)
	w.pass(time.Millisecond)
	w.wantRunning(1, "once there is room")
	w.each(func(q *worklist, t *task) bool { q.noteEnd(t, ethrpc.ErrNotFound, w.now); return true })
	w.pass(time.Second)
	if w.wantRunning(0, "after its nodes have dropped it"); w.now.Before(w.validators[0].queues[chains-1].unreadableUntil) {
		t.Error("the chain counts as unreadable")
	}
}

func TestOnlyTheBacklogOfManyChainsHoldsBackOtherWork(t *testing.T) {
	w := heavyWorld(t, 12)
	v := w.validators[0]
	w.publish(0, 40)
	if w.pass(farBehind); v.crowded || newMember(v.said).backlogged || v.isFarBehind() {
		t.Error("one chain's backlog holds back second hashings")
	}
	for chain := 1; chain < 12; chain++ {
		w.publish(chain, 5)
	}
	if w.pass(farBehind / 2); !v.crowded || !newMember(v.said).backlogged || v.isFarBehind() {
		t.Error("as a burst begins, not just the second hashings are held back")
	}
	if w.pass(farBehind); !v.isFarBehind() {
		t.Error("blocks are still hashed ahead")
	}
	for len(v.running) > 0 {
		w.each(w.digest)
		w.pass(time.Millisecond)
	}
	if v.crowded || v.isFarBehind() {
		t.Error("the burst has outlasted its blocks")
	}
}
