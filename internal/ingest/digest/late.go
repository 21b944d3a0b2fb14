package digest

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/safety"
)

// TCP shares a link evenly. So on a narrow one the busiest chain's block would get a tenth, while the other chains'
// newer blocks came and went, only to wait for it. Beside a late fetch, such early blocks go one at a time, and work
// that can wait does.
//
// But a link also looks narrow while some chains' own nodes are slow. So none of this holds back a chain whose blocks
// come quickly. On a link that is really full, those are small.

// A fetch is late after lateFetch. A chain is quick if its last took under quickFetch, and none has been under way for longer.
const lateFetch, quickFetch = time.Second, 250 * time.Millisecond

// lateFetches are those on a narrow link.
type lateFetches struct {
	state *safety.State
	// chains has those with a late fetch.
	chains []int
	// paces has, for each chain, the longest of its last fetch and those under way, or more if it has had none. It is nil unless the link is narrow.
	paces []time.Duration
	// oldest is the lowest timestamp that is being fetched, of the chains that are late or last were.
	oldest uint64
	// hasEarly is set while an early block is being fetched.
	hasEarly bool
}

func (p *planner) lateFetches(v view) lateFetches {
	l := lateFetches{state: v.state, oldest: math.MaxUint64}
	if !v.link.Narrow() {
		for _, q := range p.queues {
			q.lastRead = 0
		}
		return l
	}
	var underWay []*task
	for _, q := range p.queues {
		pace := q.lastRead
		for _, t := range q.tasks {
			if t.phase == fetching || t.phase == stalled {
				pace = max(pace, v.now.Sub(t.began))
			}
			if t.phase != fetching {
				continue
			}
			if underWay = append(underWay, t); v.now.Sub(t.began) >= lateFetch {
				l.chains = append(l.chains, t.chain)
			}
		}
		if q.lastRead == 0 {
			pace = max(pace, quickFetch)
		}
		l.paces = append(l.paces, pace)
	}
	l.chains = slices.Compact(l.chains)
	for _, t := range slices.SortedFunc(slices.Values(underWay), func(a, b *task) int { return cmp.Compare(a.time, b.time) }) {
		l.add(t)
	}
	return l
}

// add takes a fetch that is under way.
func (l *lateFetches) add(t *task) {
	if l.hasEarly = l.hasEarly || l.isEarly(t); l.paces != nil && l.paces[t.chain] >= lateFetch {
		l.oldest = min(l.oldest, t.time)
	}
}

func (l *lateFetches) isQuick(chain int) bool {
	return chain < len(l.paces) && l.paces[chain] < quickFetch
}

// mayBeEarly reports whether a block is newer than the next of its chain to become cross-unsafe.
func (l *lateFetches) mayBeEarly(t *task) bool {
	if l.paces == nil || l.isQuick(t.chain) {
		return false
	}
	c := l.state.Chain(t.chain)
	next := c.Height(api.CrossUnsafe) + 1
	return next <= c.Top() && t.time > c.At(next).Time
}

// isEarly reports whether it is newer than a late fetch too.
func (l *lateFetches) isEarly(t *task) bool { return t.time > l.oldest && l.mayBeEarly(t) }

// compare puts the blocks that may be early last, the oldest first. The late chains' come after all others, which they would shut out.
func (l *lateFetches) compare(a, b *task) int {
	place := func(t *task) (int, uint64) {
		switch {
		case !l.mayBeEarly(t):
			return 0, 0
		case !l.isEarly(t) || !slices.Contains(l.chains, t.chain):
			return 1, t.time
		}
		return 2, t.time
	}
	aGroup, aTime := place(a)
	bGroup, bTime := place(b)
	return cmp.Or(cmp.Compare(aGroup, bGroup), cmp.Compare(aTime, bTime))
}

// takeAllOf reports whether published blocks need all of a link: those of several chains are late.
// One chain alone does not count, or its huge blocks could hold back every other's second hashings.
func (l *lateFetches) takeAllOf(link intake.State) bool { return link.Tight() && len(l.chains) > 1 }

// spares reports whether a chain's second hashings need not wait behind other chains' blocks. They do for the CPU,
// and while the chain is behind itself.
func (p *planner) spares(chain int) bool {
	if p.inFullUse != intake.OfLink || !p.late.isQuick(chain) {
		return false
	}
	c := p.late.state.Chain(chain)
	return c.At(c.Top()).Time <= c.At(min(c.Height(api.CrossUnsafe)+1, c.Top())).Time+trailsAfter
}
