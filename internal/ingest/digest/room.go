package digest

import (
	"cmp"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/base/intake"
)

const (
	// Fetches at once, of one chain and of all. Those that have stalled count only for their chain.
	maxChainFetches = 4
	maxFetches      = 64
	// A few large fetches fill a validator's link. More would finish no sooner, and would put their
	// receipts in the network's queues ahead of polls and checks. While the link has room, a fetch counts only for
	// its first largeFetchFor, so that a chain with slow nodes or huge blocks cannot keep the others waiting.
	maxLargeFetches, maxChainLargeFetches = 4, 2
	largeLogs                             = 1800
	largeFetchFor                         = 2 * time.Second
	// A larger network gets a large fetch for each chainsPerLargeFetch. Its link must be as much wider, and a fetch takes
	// no less time, so with only four a validator would never catch up after a deep rollback.
	chainsPerLargeFetch = 10
	// A full link takes only tightFetches times that many of any size, and each counts until it ends.
	// A chain that has none under way is spared this, or two others could take the whole link for good.
	tightFetches = 2
	// Even the least window of a fetch queues about 15 ms of rateOfFetch. So a thin link takes fewer still, though never under two.
	rateOfFetch = 300_000
	// A link that is narrow or untried counts as full for the first rampUp of a burst, as it cannot yet have shown that it is.
	rampUp = 150 * time.Millisecond
)

// start begins those of some tasks for which there is room, and adds them to the loads.
func (p *planner) start(tasks []*task, as part, all *load, byChain []load, v view) (started []*task) {
	// Each chain's next block goes first, so that no chain waits for another's backlog. Among those the
	// oldest go first, as later ones wait for them, and then the largest, as it takes longest.
	depth := func(t *task) int64 { return int64(t.block.Number - v.state.Chain(t.chain).Matched()) }
	late := &p.late
	slices.SortStableFunc(tasks, func(a, b *task) int {
		return cmp.Or(late.compare(a, b), cmp.Compare(depth(a), depth(b)), cmp.Compare(a.time, b.time), cmp.Compare(b.logs, a.logs))
	})
	mostLarge := max(maxLargeFetches, len(p.queues)/chainsPerLargeFetch)
	if all.fetches == 0 {
		p.idleAt = v.now
	}
	full := v.link.Full || len(late.chains) > 0 || (v.link.Narrow() || len(p.reads) == 0) && v.now.Sub(p.idleAt) < rampUp
	var waiting *task // the first for which the validator has no room
	for _, t := range tasks {
		if !p.queues[t.chain].hasMemoryFor(t, v.state) {
			continue
		}
		ofChain := &byChain[t.chain]
		strict, most := full && ofChain.fetches > 0, maxFetches
		if strict {
			most = min(most, tightFetches*mostLarge, fetchesFor(v.link))
		}
		switch {
		case !ofChain.hasRoom(t, maxChainFetches, maxChainLargeFetches, strict):
		case late.isEarly(t) && late.hasEarly:
			p.crowded = p.crowded || !slices.Contains(late.chains, t.chain)
		case !all.hasRoom(t, most, mostLarge, strict):
			p.crowded, waiting = true, cmp.Or(waiting, t)
		case v.link.Tight() && waiting != nil && depth(t) > depth(waiting) && t.time > waiting.time:
			// It would take the link from older blocks, only to wait for them.
		default:
			t.begin(as, v.now)
			all.add(t, v.now)
			ofChain.add(t, v.now)
			late.add(t)
			started = append(started, t)
		}
	}
	return started
}

func fetchesFor(link intake.State) int {
	if !link.Narrow() {
		return maxFetches
	}
	return int(max(2, link.Rate/rateOfFetch))
}

// load counts the fetches under way, those of them that are large, and those of the large ones that have lately begun.
type load struct{ fetches, large, young int }

func (l *load) add(t *task, now time.Time) {
	if l.fetches++; t.logs < largeLogs {
		return
	}
	if l.large++; now.Sub(t.began) < largeFetchFor {
		l.young++
	}
}

// hasRoom counts a large fetch however old it is, if strict is set.
func (l *load) hasRoom(t *task, maxFetches, maxLarge int, strict bool) bool {
	return l.fetches < maxFetches && (t.logs < largeLogs || l.young < maxLarge && (!strict || l.large < maxLarge))
}
