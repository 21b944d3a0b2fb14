package safety_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

const blockSeconds = 2

// load drives the core alone, with every chain consuming from every other. A
// copy of a load carries on from the same state, and leaves the original be.
type load struct {
	t      testing.TB
	state  *safety.State
	chains int
	// edges is how many same-timestamp edges each block has to each other chain.
	edges  int
	hashes uint64
}

func newLoad(t testing.TB, chains, edges int) *load {
	l := &load{t: t, state: new(safety.State), chains: chains, edges: edges}
	network := &safety.Network{}
	for i := range chains {
		network.Chains = append(network.Chains, safety.ChainSpec{ID: idOf(i)})
	}
	l.apply(network)
	return l
}

func (l *load) apply(records ...safety.Record) {
	for _, record := range records {
		var err error
		if l.state, err = l.state.Apply(record); err != nil {
			l.t.Fatalf("%T: %v", record, err)
		}
	}
}

func (l *load) newHash() (hash common.Hash) {
	l.hashes++
	binary.BigEndian.PutUint64(hash[:], l.hashes)
	return hash
}

// round gives every chain a block at the next timestamp, and returns the records that took.
func (l *load) round() (records []safety.Record) {
	for i := range l.chains {
		c := l.state.Chain(i)
		top := c.At(c.Top())
		header := safety.Header{Hash: l.newHash(), Time: top.Time + blockSeconds}
		records = append(records, &safety.Head{Chain: uint32(i), Revision: c.Revision(), Base: top.Block, Headers: []safety.Header{header}})
	}
	l.apply(records...)
	tops := make([]safety.Link, l.chains)
	for i := range tops {
		c := l.state.Chain(i)
		tops[i] = safety.Link{Chain: uint32(i), Block: c.At(c.Top()).Block}
	}
	for i := range l.chains {
		records = append(records, l.digest(i, slices.Delete(slices.Clone(tops), i, i+1)))
	}
	l.apply(records[l.chains:]...)
	return records
}

// digest has a chain's top block emit a few logs, and consume a few from each link, turn by turn.
func (l *load) digest(i int, links []safety.Link) *safety.Digest {
	c := l.state.Chain(i)
	top := c.At(c.Top())
	d := &safety.Digest{Chain: uint32(i), Block: top.Block, Parent: c.At(top.Number - 1).Hash, Time: top.Time, Messages: 10_000, Links: links}
	for _, link := range links {
		d.Sources = d.Sources.With(int(link.Chain), int(d.Messages)/len(links))
	}
	for turn := range l.edges {
		first := uint32(turn * l.chains)
		for k, link := range links {
			d.Edges = append(d.Edges, safety.Edge{Log: first + 1 + uint32(k), Source: link.Chain, SourceLog: first})
		}
	}
	return d
}

// rollback returns the fall that takes some blocks off a chain.
func (l *load) rollback(i int, depth uint64) *safety.Fall {
	c := l.state.Chain(i)
	return &safety.Fall{Chain: uint32(i), Settlement: l.state.Basis(i).Settlement, First: c.At(c.Top() - depth + 1).Block, Newest: l.state.Newest()}
}

// rebuild has every chain obey its notice, and then build a block.
func (l *load) rebuild() {
	for i := range l.chains {
		if c := l.state.Chain(i); c.Owed() != nil {
			l.apply(l.rollback(i, c.Top()-c.Owed().RebuildOn.Number))
		}
	}
	l.round()
}

// settle adds a settlement block that posts all but some chains, and perhaps finalizes it.
func (l *load) settle(finalize bool, withholding ...int) {
	head, _, revision := l.state.SettlementHeads()
	next := safety.SettlementBlock{Hash: l.newHash()}
	for i := range l.chains {
		c := l.state.Chain(i)
		batch := safety.Batch{Chain: uint32(i), First: c.Posted() + 1, Parent: c.At(c.Posted()).Hash}
		for n := batch.First; n <= c.Top(); n++ {
			batch.Hashes = append(batch.Hashes, c.At(n).Hash)
		}
		if !slices.Contains(withholding, i) {
			next.Batches = append(next.Batches, batch)
		}
	}
	record := &safety.Settlement{Revision: revision, Base: head, Blocks: []safety.SettlementBlock{next}}
	if finalize {
		record.Finalized = api.Block{Number: head.Number + 1, Hash: next.Hash}
	}
	l.apply(record)
}
