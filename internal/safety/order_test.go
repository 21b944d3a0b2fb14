package safety_test

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meridian-network/belay/api"
)

// TestHonestChainsFinalizeTheSameBlocksInAnyOrder lets two clusters watch one honest world, each with delays
// and gaps of its own. Both must finalize all that the chains end up with, and never undo any of it.
func TestHonestChainsFinalizeTheSameBlocksInAnyOrder(t *testing.T) {
	t.Parallel()
	wanted := []string{"rollback", "settlement-reorg", "the clusters' notices differ", "a cascade"}
	checkHistories(t, *histories/4, wanted, func(t *rapid.T, counts map[string]int) {
		w := newHonestWorld(t)
		t.Cleanup(func() { t.Log(w.describeBlocks()) })
		var told [2]string
		for k := range told {
			notices := w.watch()
			told[k] = describeNotices(notices)
			for _, n := range notices {
				counts[string(n.Cause)]++
				if n.Cause != api.CauseSettlementReorg && len(n.Chains) > 1 {
					counts["a cascade"]++
				}
			}
		}
		if told[0] != told[1] {
			counts["the clusters' notices differ"]++
		}
	})
}

// honestWorld has chains that consume only canonical logs, post only what they have published,
// never leave a block that was posted, and rebuild when a source does. Settlement reorganizes at will.
type honestWorld struct {
	*harness
	t *rapid.T
	moment
	past []moment
}

func newHonestWorld(t *rapid.T) *honestWorld {
	w := &honestWorld{harness: newHarness(t, rapid.IntRange(2, 4).Draw(t, "chains")), t: t}
	w.settlement, w.finalized = w.model.settlement, w.model.finalized
	for _, c := range w.model.chains {
		w.tips = append(w.tips, c.top)
	}
	actions := []func(){w.grow, w.grow, w.grow, w.ring, w.rollBack, w.rollBack, w.post, w.post, w.reorganize, w.finalize}
	for range 8 + w.pick(24) {
		w.tips = slices.Clone(w.tips)
		actions[w.pick(len(actions))]()
		w.past = append(w.past, w.moment)
	}
	w.postUpTo(w.tips)
	w.finalized = w.settlement
	return w
}

func (w *honestWorld) pick(n int) int { return int(pick(w.t, uint64(n))) }

func (w *honestWorld) recent(chain int) *block {
	return w.tips[chain].ancestor(w.tips[chain].number - min(w.tips[chain].number, uint64(w.pick(3))))
}

func (w *honestWorld) grow() {
	tip, from := w.tips[w.pick(len(w.tips))], w.recent(w.pick(len(w.tips)))
	b := w.build(tip.chain, tip, max(1, tip.time, from.time)+uint64(w.pick(2)))
	if b.logs, w.tips[b.chain] = []*consumed{nil}, b; from.parent != nil {
		b.logs = append(b.logs, &consumed{from: from})
	}
}

// ring gives every chain a block that consumes from the next one's.
func (w *honestWorld) ring() {
	time := slices.MaxFunc(w.tips, func(a, b *block) int { return int(a.time) - int(b.time) }).time + 1
	for i, tip := range w.tips {
		w.tips[i] = w.build(i, tip, time)
	}
	for i, b := range w.tips {
		b.logs = []*consumed{nil, {from: w.tips[(i+1)%len(w.tips)]}}
	}
}

// rollBack has a chain drop some blocks, and the others all that depends on those, unless any was ever posted.
func (w *honestWorld) rollBack() {
	tips, keep := slices.Clone(w.tips), w.recent(w.pick(len(w.tips)))
	tips[keep.chain] = keep
	lost := func(msg *consumed) bool { return msg != nil && !tips[msg.from.chain].extends(msg.from) }
	for again := true; again; {
		again = false
		for i, tip := range tips {
			if k := slices.IndexFunc(tip.path(), func(b *block) bool { return slices.ContainsFunc(b.logs, lost) }); k >= 0 {
				tips[i], again = tip.ancestor(uint64(k-1)), true
			}
		}
	}
	for i, tip := range w.tips {
		if tip != tips[i] && w.everPosted(tip.ancestor(tips[i].number+1)) {
			return
		}
	}
	w.tips = tips
}

func (w *honestWorld) post() {
	var ends []*block
	for i := range w.tips {
		ends = append(ends, w.recent(i))
	}
	w.postUpTo(ends)
}

func (w *honestWorld) postUpTo(ends []*block) {
	w.settlement = w.build(settlementChain, w.settlement, 0)
	for _, end := range ends {
		first := 1
		for _, in := range w.settlement.path() {
			first += len(slices.Concat(in.batchesOf(end.chain)...))
		}
		if first <= int(end.number) {
			w.settlement.batches = append(w.settlement.batches, end.path()[first:])
		}
	}
}

func (w *honestWorld) reorganize() {
	w.settlement = w.settlement.ancestor(w.finalized.number + uint64(w.pick(int(w.settlement.number-w.finalized.number)+1)))
	w.postUpTo(nil)
}

func (w *honestWorld) finalize() { w.finalized = w.settlement.ancestor(w.finalized.number + 1) }

// watch has a new cluster follow the world to its end, and returns its notices.
func (w *honestWorld) watch() []api.Notice {
	l := newLearner(w.t, w.world, backup{w.state, w.model})
	for k, now := range w.past {
		l.now = now
		if l.pick(4) == 3 {
			l.deliverNow(l.observeHead(w.past[l.pick(k+1)].tips[l.pick(len(w.tips))]))
		}
		l.learn([]int{0, 1, 3, 12}[l.pick(4)])
	}
	l.now = w.moment
	l.learn(math.MaxInt)
	notices, _ := l.state.Notices(0)
	for i, tip := range w.tips {
		if c := l.state.Chain(i); *c.Heads().Finalized != tip.ref() {
			w.t.Fatalf("%v should be finalized, and the cluster has %q", tip, describeChain(c))
		}
	}
	for _, n := range notices {
		for _, fall := range n.Chains {
			if first := fall.FirstReplaced; first != nil && w.tips[chainNamed(letterOf(fall.ChainID))].ancestor(first.Number).ref() == *first {
				w.t.Fatalf("a block that its chain never left was undone by\n%s", describeNotices([]api.Notice{n}))
			}
		}
	}
	return notices
}
