package safety_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

// BenchmarkHeight decodes, applies and sums one height of the target, as a replica does. Its records have the shape of
// a real run's. Each block has a declaration that comes ahead of it, a head, its declaration again, and its digest.
// It links to 90 chains, and a third of those links have an edge. A height takes about 70 records.
func BenchmarkHeight(b *testing.B) {
	for _, chains := range []int{120, 600, 1200} {
		b.Run(fmt.Sprint("chains=", chains), func(b *testing.B) {
			l := newLoad(b, chains, 0)
			l.targetHeight()
			start := l.state
			records := l.targetHeight()
			b.ReportAllocs()
			for b.Loop() {
				state := start
				for _, data := range records {
					record, err := safety.Decode(data)
					if err == nil {
						state, err = state.Apply(record)
					}
					if err != nil || state.Fingerprint() == 0 {
						b.Fatal(err)
					}
				}
			}
		})
	}
}

// BenchmarkUnfinalized measures the memory of a block while nothing finalizes.
func BenchmarkUnfinalized(b *testing.B) {
	for _, size := range []struct{ chains, heights int }{{120, 200}, {600, 20}} {
		b.Run(fmt.Sprint("chains=", size.chains), func(b *testing.B) {
			l := newLoad(b, size.chains, 0)
			for range 70 { // The newest blocks are never packed.
				l.targetHeight()
			}
			heap := heapBytes()
			for b.Loop() {
				for range size.heights {
					l.targetHeight()
				}
			}
			b.ReportMetric(float64(heapBytes()-heap)/float64(b.N*size.heights*l.chains), "heap-B/block")
			l.targetHeight()
		})
	}
}

// targetHeight gives every chain a block, and returns the records that took.
func (l *load) targetHeight() (records [][]byte) {
	const links, recordsOfAKind = 90, 18
	var heads []safety.Head
	var next, last []safety.Link
	for i := range l.chains {
		c := l.state.Chain(i)
		top, link := c.At(c.Top()), safety.Link{Chain: uint32(i)}
		link.Block = top.Block
		last = append(last, link)
		link.Block.Number, link.Block.Hash = top.Number+1, l.newHash()
		header := safety.Header{Hash: link.Block.Hash, Time: top.Time + blockSeconds}
		next, heads = append(next, link), append(heads, safety.Head{Chain: link.Chain, Base: top.Block, Headers: []safety.Header{header}})
	}
	var ahead, declared, digests []safety.Digest
	for i, own := range next {
		d := safety.Digest{Chain: own.Chain, Block: own.Block, Parent: last[i].Block.Hash, Time: heads[i].Headers[0].Time, Messages: 6667}
		word := d
		for k := range links {
			source := (i + 1 + k) % l.chains
			if d.Sources = d.Sources.With(source, 74); k%3 > 0 {
				d.Links = append(d.Links, last[source])
				continue
			}
			d.Links = append(d.Links, next[source])
			d.Edges = append(d.Edges, safety.Edge{Log: uint32(1 + k), Source: uint32(source)})
		}
		word.Links, word.More, word.Declared, word.NextNotice = d.Links, true, true, 1
		early := safety.Digest{Chain: d.Chain, Block: d.Block, Unsure: d.Links, More: true, Declared: true, Ahead: true, NextNotice: 1}
		ahead, declared, digests = append(ahead, early), append(declared, word), append(digests, d)
	}
	take := func(f *safety.Findings) {
		data := safety.Encode(f)
		record, err := safety.Decode(data) // So the state shares nothing with what is made here.
		if err != nil {
			l.t.Fatal(err)
		}
		l.apply(record)
		records = append(records, data)
	}
	each := l.chains/recordsOfAKind + 1
	for part := range slices.Chunk(ahead, each) {
		take(&safety.Findings{Digests: part})
	}
	for part := range slices.Chunk(heads, each) {
		take(&safety.Findings{Heads: part})
	}
	for part := range slices.Chunk(slices.Concat(declared, digests), each) {
		take(&safety.Findings{Digests: part})
	}
	if c := l.state.Chain(0); c.Matched() != c.Top() {
		l.t.Fatal("a block was not matched")
	}
	return records
}
