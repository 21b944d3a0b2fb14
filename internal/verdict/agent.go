package verdict

import (
	"time"

	"github.com/meridian-network/belay/api"
)

// A rollback waits a second because two things may trail: settlement's nodes, which may have yet to show a batch, and
// the chain's own, which may have yet to show that it has gone back. An agent removes both. The batcher gets blocks
// only from it, so it knows which cannot be posted. And its chain's sequencer's node is taken not to trail.
//
// So the validator reads that node, and then asks the agent. If the node had left a block, and the batcher has still
// never had it, then the block was rolled back at the moment of the reading. The agent's word binds nobody: the chain
// may go back a moment later. So a consumer that is newer than the reading needs another. See journal/quick-falls.md.
//
// Example: the sequencer's node shows A5'. The agent then says that the batcher has had nothing above A4. A5 falls.

// AgentWord is what a chain's agent has said. It is immutable.
type AgentWord struct {
	// Sequencer is a reading of the sequencer's node, which the validator had before it asked the agent.
	Sequencer *Reading
	// Unsent reports whether the batcher had never been given a block with that number and timestamp, or a later one.
	Unsent func(number, timestamp uint64) bool
}

// unsentSince returns the sequencer's reading, if that was made since a time and a block was unsent then.
// Otherwise it returns nil.
func (n *Nodes) unsentSince(b api.Block, agreed Agreed, since, now time.Time) *Reading {
	word, c := n.Agent, agreed.chain
	if word == nil || !n.Sequencer || word.Sequencer.Node != n.Readings[0].Node {
		return nil
	}
	recent := n.Heard(word.Sequencer, Window{Since: later(since, now.Add(-MaxLag))})
	// Whatever is known of a batch outranks the agent.
	mayBePosted := b.Number <= agreed.Posted || c.Pending() || c.MayBePosted(b)
	catchingUp := c.Stale() || c.Behind()
	if !recent || mayBePosted || catchingUp || !word.Unsent(b.Number, c.TimeOf(b)) {
		return nil
	}
	return word.Sequencer
}

// LeftUnsent reports whether the chain had replaced a block, and never sent it, at some moment since a suspicion arose.
func (p *Posting) LeftUnsent(s *Suspicion) (asOf time.Time, proven bool) {
	own := p.nodes.unsentSince(s.About, p.agreed, s.Since, p.now)
	if own == nil || p.settlement.hasReadBatchOf(p.index, s.About) {
		return time.Time{}, false
	}
	rival := own.rival(p.agreed)
	replacesAncestor := p.agreed.Has(s.About) && rival != noBlock && rival.Number <= s.About.Number
	// A node that has come back from an old disk shows a head that has fallen.
	current := !own.onlyCastsDoubt(p.agreed) && !p.agreed.dropped(own.Tip)
	left := (replacesAncestor || own.Replaces(s.About)) && current
	return own.Asked, left && !p.nodes.Stands(s.About, Lately(p.now))
}

// replacedUnsent reports whether a fallen block's log is absent by the agent's word. After the consumer was seen, the
// sequencer's node had the block compared in the fallen one's place, and no block of that height had been sent.
func (s *Suspicion) replacedUnsent(f Finding, agreed Agreed, nodes *Nodes, now time.Time) bool {
	b, c := f.Block.Block, agreed.chain
	if f.Lost.Number != b.Number || !c.IsLive(b) || c.InDoubt(b.Number) {
		return false
	}
	own := nodes.unsentSince(f.Lost, agreed, s.Since, now)
	return own != nil && own.Has(b) && nodes.Stands(b, Lately(now))
}

// askAgent has the agent asked about a drop, and again whenever a block has come since that may be a consumer.
func (l *look) askAgent(d *drop) {
	assert(len(l.arrivals) > 0, "each look notes the newest block first")
	due := later(d.Since, l.now.Add(-MaxLag/2))
	if at, unsent := l.LeftUnsent(&d.Suspicion); unsent {
		d.leftAt, due = at, later(due, l.arrivals[len(l.arrivals)-1].at)
	}
	l.AskAgent = later(l.AskAgent, due)
}
