package judge

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// A ledger is the settlement chain.
type ledger struct {
	pages     map[common.Hash]*page
	head      *page
	finalized uint64
}

// A page is a settlement block.
type page struct {
	number  uint64
	parent  *page
	batches [][]*block
}

func newLedger() ledger { return ledger{pages: map[common.Hash]*page{}} }

func (l *ledger) learn(record *history.Settlement, f *facts) {
	if l.pages[record.Block.Hash] != nil {
		return
	}
	p := &page{number: record.Block.Number, parent: l.pages[record.Parent]}
	l.pages[record.Block.Hash] = p
	for _, batch := range record.Batches {
		blocks := f.postedIn(batch)
		for _, b := range blocks {
			b.lastArrival, b.batched = max(b.lastArrival, record.At), min(b.batched, record.At)
			b.pages = append(b.pages, f.settler.byHash[record.Block.Hash])
		}
		p.batches = append(p.batches, blocks)
	}
}

// postedIn returns a batch's blocks, as far as they exist and follow one another.
func (f *facts) postedIn(batch history.Batch) (blocks []*block) {
	c, parent := f.chain(batch.Chain), batch.Parent
	if c == nil {
		return nil
	}
	for i, hash := range batch.Hashes {
		b := c.find(&api.Block{Number: batch.FirstNumber + uint64(i), Hash: hash})
		if b == nil || b.parent == nil || b.parent.hash != parent {
			break
		}
		blocks, parent = append(blocks, b), hash
	}
	return blocks
}

func (l *ledger) move(record *history.Settlement) {
	l.head, l.finalized = l.pages[record.Block.Hash], max(l.finalized, record.Finalized)
}

// settle takes the batches in settlement's order. One counts only if it extends
// what is settled so far, and only up to its first invalid block.
func (r *replay) settle() {
	var pages []*page
	for p := r.ledger.head; p != nil; p = p.parent {
		pages = append(pages, p)
	}
	for _, c := range r.chains {
		c.settled, c.settledFinally = c.anchor, c.anchor
	}
	for _, p := range slices.Backward(pages) {
		for _, batch := range p.batches {
			r.take(batch, p.number <= r.ledger.finalized)
		}
	}
	for _, c := range r.chains {
		cause := &cascade{cause: api.CauseSettlementConflict, chain: c}
		if c.abandoned(r.now) && c.settled.under(c.tip()) {
			cause = c.abandon // It goes on, and takes whatever loses its batch.
		}
		r.rebranch(c, cause)
		for _, b := range c.unfinalized() {
			b.setLevel(min(b.level, api.CrossUnsafe))
		}
	}
}

func (r *replay) take(batch []*block, finally bool) {
	for _, b := range batch {
		if b.invalid || b.parent != b.chain.settled || !r.mayCount(b) || (b.displaces() && r.refute(b)) {
			return
		}
		b.chain.settled, b.posted = b, min(b.posted, r.now)
		if finally {
			b.chain.settledFinally = b
		}
	}
}
