package transfers

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/ethrpc"
)

const readTimeout = 10 * time.Second

func (r *Record) rank(w *want) int { return r.Rank(binary.BigEndian.Uint64(w.Block.Hash[:])) }

// nextRead returns the small or the large block for which a chain's nodes should be asked next, or nil.
func (r *Record) nextRead(ch *chain, large bool, now time.Time) (next *want) {
	if ch.reading >= maxReadsOfChain {
		return nil
	}
	for _, w := range ch.wants {
		// The nodes are not asked for history from before the record began.
		eligible := w.large() == large && (w != ch.hole || ch.fillHole)
		if eligible && (next == nil || w.before(next)) && w.dueOfNodes(now, r.rank) {
			next = w
		}
	}
	if next == nil || !r.hasRoomFor(next) {
		return nil
	}
	if nodes := r.Nodes(ch.index); nodes == nil || nodes.Throttled() {
		return nil
	}
	return next
}

// hasRoomFor reports whether the store would take what a block lacks.
func (r *Record) hasRoomFor(w *want) bool {
	switch {
	case w.undone:
		return r.store.undone.hasRoom()
	case w.needsDeliveries():
		return r.store.deliveries.hasRoom()
	}
	return r.store.blocks.hasRoom()
}

func (r *Record) readSmall(ctx context.Context, ch *chain, now time.Time) {
	for r.rations.mayRead(now, false) {
		w := r.nextRead(ch, false, now)
		if w == nil {
			return
		}
		r.beginRead(ctx, ch, w, now)
	}
}

func (r *Record) readLarge(ctx context.Context, chains []*chain, now time.Time) {
	for r.rations.mayRead(now, true) {
		var first *want
		var of *chain
		for _, ch := range chains {
			if w := r.nextRead(ch, true, now); w != nil && (first == nil || w.before(first)) {
				first, of = w, ch
			}
		}
		if first == nil {
			return
		}
		r.beginRead(ctx, of, first, now)
	}
}

// beginRead pays what a read is likely to cost, and the rest when it ends.
func (r *Record) beginRead(ctx context.Context, ch *chain, w *want, now time.Time) {
	paid, asked := max(cmp.Or(w.outline.transactions(), w.logs), minReadCost), *w
	r.rations.payForRead(now, w.large(), paid)
	w.nodes.underWay = true
	ch.reading++
	r.work(ctx, func() func() {
		size, err := r.read(ctx, ch, &asked)
		if err != nil {
			r.Logger.Debug("could not record a block", "chain", ch.id.String(), "block", asked.Block, "error", err)
		}
		return func() {
			now, large := time.Now(), max(size.logs, size.transactions) > ethrpc.MaxPayloads
			r.rations.payForRead(now, large, max(0, size.transactions+logCost*size.logs-paid))
			ch.reading--
			w.nodes.end(now, min(max(now.Sub(w.since)/2, minNodesPause), maxNodesPause))
			w.look(r.store)
			ch.settle(w)
			r.readSmall(ctx, ch, now)
		}
	})
}

// readSize is how much a read has fetched.
type readSize struct{ transactions, logs int }

// read asks the nodes for what a block lacks, and stores it. It has its own copy of the want.
func (r *Record) read(life context.Context, ch *chain, w *want) (size readSize, err error) {
	class := bulk.Spare
	if w.undone {
		class = bulk.Published // Its nodes may be about to drop it.
	}
	ctx, endTurn := bulk.Admit(life, class)
	defer endTurn()
	ctx, end := intake.Within(ctx, readTimeout)
	defer end(&err)
	nodes := r.Nodes(ch.index)
	if w.outline == nil {
		if w.header, err = nodes.Header(ctx, w.Block.Hash); err != nil || w.header.Block() != w.Block {
			return size, err
		}
	}
	readReceipts := func() error {
		logs, err := nodes.Logs(ctx, w.header)
		if err == nil {
			r.putDeliveries(ch, w.header, logs)
			size.logs, w.outline = len(logs.Hashes), outlineOf(logs)
		}
		return err
	}
	if w.needsDeliveries() {
		err = readReceipts()
	}
	if err != nil || !w.needsContents() {
		return size, err
	}
	hashes, err := nodes.ListTransactions(ctx, w.header, w.outline.transactions())
	if err != nil {
		return size, err
	}
	// The hashes come first, as the nodes may be about to drop the block. They are worth keeping even alone.
	if size.transactions = len(hashes); w.outline == nil && max(w.logs, len(hashes)) <= ethrpc.MaxPayloads {
		err = readReceipts()
	}
	state, _ := r.Agreed()
	contents := newContents(w.header, hashes, w.outline)
	r.keep(state, w.ChainBlock, contents)
	r.archive(life, state, w.ChainBlock, contents)
	listedTotal.Add(float64(len(hashes)))
	return size, err
}
