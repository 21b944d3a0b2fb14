package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// A source is a chain, or settlement, with the nodes through which Belay follows it.
type source struct {
	// name is the process that makes its blocks: the sequencer, or "settlement".
	name string
	// moves is the head that it has truly published.
	moves steps[*block]
	nodes []*node
	agree int
	// deciders can show a rollback merely by staying low, if that many of them do:
	// the sequencer's node or, with none marked, agree of all the nodes.
	deciders     []*node
	decidersNeed int
	// frozenAfter is four block times and at least 8 s, or never if no block time is configured.
	frozenAfter moment
}

// headAt returns the head that the source had published at that moment, or else its first.
func (s *source) headAt(at moment) *block { return s.moves[max(s.moves.upTo(at), 1)-1].value }

// A node is one of a source's nodes, with the head that it showed Belay over time.
type node struct {
	name   string
	source *source
	views  steps[*sight]
}

// A sight is a head that a node showed.
type sight struct {
	head *block
	// superseded is when the source moved on from that head, and outdated when it published a block
	// that the head does not include. They differ after a rewind. Both are zero for a made-up head.
	superseded, outdated moment
}

// buildSources must follow buildChains.
func (f *facts) buildSources(views []*history.View, madeUp []*history.MadeUp) error {
	slices.SortStableFunc(views, func(a, b *history.View) int { return cmp.Compare(a.At, b.At) })
	byNode := map[string][]*history.View{}
	for _, v := range views {
		byNode[v.Node] = append(byNode[v.Node], v)
	}
	if err := f.traceChains(); err != nil {
		return err
	}
	f.traceSettlement()
	f.addMadeUp(madeUp)
	for _, c := range f.sources() {
		c.configure(c.Nodes, c.BlockTime)
		for _, n := range c.nodes {
			c.watch(n, byNode[n.name], f.run.ClockError)
		}
		c.concur()
	}
	return nil
}

// traceChains notes on each block when it comes and goes.
func (f *facts) traceChains() error {
	for _, c := range f.chains {
		c.name = fmt.Sprintf("chain-%d", c.index)
		c.moves.set(0, c.anchor)
	}
	for _, record := range f.heads {
		c := f.chain(record.Chain)
		if c == nil || c.find(&record.Block) == nil {
			return fmt.Errorf("chain %d's head %v is not recorded", record.Chain, record.Block)
		}
		if head := c.find(&record.Block); head.number >= c.anchor.number {
			noteMove(c.moves.before(never).value, head, record.At)
			c.moves.set(record.At, head)
		}
	}
	for _, c := range f.chains {
		c.moves.before(never).value.lastPresent = never
	}
	for _, b := range slices.Backward(f.blocks) {
		b.parent.lastPresent = max(b.parent.lastPresent, b.lastPresent)
	}
	return nil
}

func noteMove(from, to *block, at moment) {
	shared := fork(from, to)
	for ; from != shared; from = from.parent {
		from.left = append(from.left, at)
	}
	for to.lastPresent = at; to != shared; to = to.parent {
		to.lastArrival, to.published = max(to.lastArrival, at), min(to.published, at)
	}
}

// traceSettlement describes settlement as a chain without logs, so that its nodes are judged as any others.
func (f *facts) traceSettlement() {
	c := &chain{index: len(f.chains), byHash: map[common.Hash]*block{}}
	c.name, c.BlockTime, c.Nodes = settlementNode, f.run.SettlementBlockTime, f.run.SettlementNodes
	for _, record := range f.settlement {
		if c.byHash[record.Block.Hash] == nil {
			c.byHash[record.Block.Hash] = newBlock(c, record.Block, c.byHash[record.Parent])
		}
		head := c.byHash[record.Block.Hash]
		noteMove(cmp.Or(c.moves.before(never).value, head), head, record.At)
		c.moves.set(record.At, head)
	}
	f.settler = c
}

func (f *facts) addMadeUp(records []*history.MadeUp) {
	slices.SortFunc(records, func(a, b *history.MadeUp) int { return cmp.Compare(a.Number, b.Number) })
	for _, record := range records {
		if c := f.chain(record.Chain); c != nil && c.shownAs(record.Number, record.Hash) == nil {
			b := newBlock(c, api.Block{Number: record.Number, Hash: record.Hash}, c.shownAs(record.Number-1, record.Parent))
			b.timestamp, b.logs = record.Timestamp, record.Logs
			c.madeUp[b.number] = append(c.madeUp[b.number], b)
		}
	}
}

// shownAs returns a block, real or made up, or nil.
func (c *chain) shownAs(number uint64, hash common.Hash) *block {
	if i := slices.IndexFunc(c.madeUp[number], func(b *block) bool { return b.hash == hash }); i >= 0 {
		return c.madeUp[number][i]
	}
	return c.byHash[hash]
}

func (s *source) configure(described history.Nodes, blockTime moment) {
	names := described.Names
	if s.frozenAfter = max(frozenAfterBlocks*blockTime, frozenAfterAtLeast); len(names) == 0 || blockTime == 0 {
		s.frozenAfter = never
	}
	if len(names) == 0 {
		names = []string{s.name}
	}
	for _, name := range names {
		s.nodes = append(s.nodes, &node{name: name, source: s})
	}
	s.agree = cmp.Or(described.Agree, len(names)/2+1)
	s.deciders, s.decidersNeed = s.nodes, s.agree
	if i := slices.Index(names, described.Sequencer); i >= 0 {
		s.deciders, s.decidersNeed = s.nodes[i:i+1], 1
	}
}

// watch gives a node its views. Until its first, a source's own node shows the truth.
func (c *chain) watch(n *node, views []*history.View, clockError moment) {
	show := func(at moment, head *block) {
		if last := n.views.before(never).value; last == nil || last.head != head {
			n.views.set(at, c.sight(head, at+clockError))
		}
	}
	for _, move := range c.moves {
		if n.name == c.name && (len(views) == 0 || move.at < views[0].At) {
			show(move.at, move.value)
		}
	}
	for _, v := range views {
		show(v.At, cmp.Or(c.shownAs(v.Block.Number, v.Block.Hash), newBlock(c, v.Block, nil)))
	}
}

// sight dates a head that a node began to show at that moment, by the last time that the source moved to it.
func (s *source) sight(head *block, at moment) *sight {
	i := s.moves.upTo(at)
	for i > 0 && s.moves[i-1].value != head {
		i--
	}
	if i == 0 { // The node's record may come before its source's own.
		i = 1 + slices.IndexFunc(s.moves, func(move step[*block]) bool { return move.value == head })
	}
	if i == 0 {
		return &sight{head: head}
	}
	seen, later := &sight{head, never, never}, s.moves[i:]
	if len(later) > 0 {
		seen.superseded = later[0].at
	}
	if j := slices.IndexFunc(later, func(move step[*block]) bool { return !move.value.under(head) }); j >= 0 {
		seen.outdated = later[j].at
	}
	return seen
}

// concur notes on each block when agree nodes had first shown it, or a block on top of it.
func (s *source) concur() {
	heads := make([]steps[*block], len(s.nodes))
	for i, n := range s.nodes {
		for _, view := range n.views {
			heads[i].set(view.at, view.value.head)
		}
	}
	for b, at := range firstCovered(heads, s.agree) {
		b.concurred = at
	}
}

// firstCovered takes some nodes' heads, and returns when enough of the nodes had first had each block under theirs.
func firstCovered(nodes []steps[*block], enough int) map[*block]moment {
	times := map[*block][]moment{}
	for _, heads := range nodes {
		covered := map[*block]bool{}
		for _, head := range heads {
			for b := head.value; b != nil && !covered[b]; b = b.parent {
				covered[b], times[b] = true, append(times[b], head.at)
			}
		}
	}
	first := map[*block]moment{}
	for b := range times {
		first[b] = nth(times[b], enough)
	}
	return first
}
