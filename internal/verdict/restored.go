package verdict

import (
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

// rereading finds out when a restored cluster has read settlement as far as any lost log had found it final.
//
// What a node said before the confirmation proves nothing: it may have been behind, and this validator may have run
// through the restore. So each node is first seen to move, and is then asked what is final. That is its goal. It is not
// asked without end, as finality may rise faster than it is recorded. But each time that a node first answers, all are
// asked once more. Otherwise nodes that give an old answer in turn would count together.
//
// Example: the backup has S5 final. After the confirmation the only node moves, and then calls S9 final. Settlement is
// read whole once S9 is agreed to be final, though the node may say S12 by then.
type rereading struct {
	// base is the restore's NoticeBase, and since when this validator first saw it confirmed.
	base  uint64
	since time.Time
	// floor is what was final by then, or when the restore ran. A node that calls less final is behind.
	floor uint64
	goals map[uint32]*goal
	// joined is when a node last gave its first answer, unless one node is enough.
	joined time.Time
}

// goal is one node's. moved is when the node was seen to have moved, and final is nil until it has been asked since.
type goal struct {
	moved, asked time.Time
	final        *uint64
}

// whole reports whether the agreed finality has reached the goals of Agree nodes, if a restored cluster waits for that.
func (r *rereading) whole(state *safety.State, nodes *Nodes, now time.Time) bool {
	if !state.SettlementStale() {
		return false
	}
	_, final, _ := state.SettlementHeads()
	if r.base != state.NoticeBase() {
		*r = rereading{base: state.NoticeBase(), since: now, floor: state.SettlementFloor(), goals: map[uint32]*goal{}}
		if final != state.Network().Settlement.Anchor { // The anchor is final only by the configuration's word.
			r.floor = max(r.floor, final.Number)
		}
	}
	return nodes.Concur(nodes.moving(Lately(now), r.since), func(reading *Reading) bool {
		wanted, known := r.goalOf(reading, nodes.Agree, now)
		return known && wanted <= final.Number
	})
}

// goalOf is given the reading of a node that has moved.
func (r *rereading) goalOf(reading *Reading, agree int, now time.Time) (final uint64, known bool) {
	g := r.goals[reading.Node]
	onlyCatchesUp := g != nil && g.final == nil && reading.stay.behind
	if g == nil || onlyCatchesUp {
		g = &goal{moved: now}
		r.goals[reading.Node] = g
	}
	askedSinceMove, behind := reading.FinalityAsked.After(g.moved), reading.CallsFinal < r.floor
	if g.final == nil && askedSinceMove && !behind {
		g.final = new(reading.CallsFinal)
		if agree > 1 {
			r.joined = now
		}
	}
	if g.final == nil {
		return 0, false
	}
	if !g.asked.After(r.joined) {
		g.final, g.asked = new(max(*g.final, reading.CallsFinal)), reading.FinalityAsked
	}
	return *g.final, g.asked.After(r.joined)
}

// awaitsBatches reports whether it is too soon to record what a restored chain's nodes show. They may have come back on
// a branch that fell long ago, and blocks that were finalized would then be linked to it, and fall with it. Only the
// chain's batches can show that.
func awaitsBatches(state *safety.State, c safety.Chain) bool {
	_, _, unread := c.Unread()
	return c.Stale() && (state.SettlementStale() || unread)
}

// belowRivals returns a head that ends below a restored chain's two posted rivals, if it has headers that the core
// lacks, or else nil. The core takes no head that is on the second rival, and the first cannot be refuted until the
// headers below it are known.
func (l *look) belowRivals() *safety.Head {
	c, rivals := l.agreed.chain, l.state.Rivals(l.index)
	onFirstRival := rivals != nil && c.Has(rivals[0])
	if !onFirstRival || c.Pending() || c.Abandoned() {
		return nil
	}
	shown, concur := l.nodes.Concurred(l.agreed, Lately(l.now))
	through := min(l.agreed.shares(shown), rivals[0].Number-1)
	if !concur || through <= c.Known() {
		return nil
	}
	return l.head(shown.upTo(through, l.agreed))
}
