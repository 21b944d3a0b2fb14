package provision

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
)

// The search for anchors reads only recent batches, and believes the oldest of them. But whether a batch counts depends on every
// batch before it. So the anchors are then checked against each chain's whole history, which is read forward and is not kept.

const (
	// maxLeadSeconds is how far a chain's clock is taken to be ahead of settlement's, at most.
	maxLeadSeconds = 24 * 60 * 60
	// maxShown bounds the hashes that are remembered of each chain meanwhile.
	maxShown = 1 << 16

	trustAdvice = "If you know that every posted block was sound and in order up to some block of settlement, --trust-through NUMBER begins after it"
)

// LeftError lists the posted branches that chains have left, below the anchors. Unless each was invalid, a new cluster would
// finalize a rival of what is settled. Settlement and the nodes show the same either way, so only an operator can say.
type LeftError struct{ Left []Left }

func (e LeftError) Error() string {
	l := e.Left[0]
	return fmt.Sprintf("chain %v has left its block %v, which it posted in settlement block %d; have it go back, unless that block was invalid", l.ChainID, l.First, l.PostedIn)
}

// ledger takes all of a chain's batches, oldest first, as a core would that had followed it from the beginning.
type ledger struct {
	*candidate
	// It begins after settlement's block trusted. settledBy is the number of settlement's anchor.
	trusted, settledBy uint64
	// ways has one for the first batch, and one for each that begins lower than all before it. See [poster.replay].
	ways []way
	left []Left
	// unfound, unless nil, is why its last trusted batch could not be looked for.
	unfound error
}

type way struct {
	origin, head api.Block
	// final is the number of the head as of settlement's finalized block, and in the settlement block whose batch counted last.
	final, in uint64
}

// checkHistory fails unless all the batches after a settlement block settle just what the recent ones seem to.
func (all candidates) checkHistory(ctx context.Context, settlement *settlementReader, trusted, settledBy uint64) (left []Left, err error) {
	if len(all) == 0 {
		return nil, nil
	}
	ledgers := map[*candidate]*ledger{}
	for _, c := range all {
		ledgers[c] = &ledger{candidate: c, trusted: trusted, settledBy: settledBy}
	}
	take := func(batches map[message.ChainID][]posted) error {
		return all.each(func(c *candidate) error { return ledgers[c].takeAll(ctx, batches[c.Nodes().Config.ID]) })
	}
	first := trusted + 1
	if trusted == 0 {
		first, err = all.firstBlockToRead(ctx, settlement)
	} else {
		err = takeLastTrusted(ctx, settlement, trusted, slices.Collect(maps.Values(ledgers)))
	}
	if err == nil {
		err = settlement.readForward(ctx, first, take)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the chains' older batches: %w\n%s", err, trustAdvice)
	}
	if err := take(settlement.batches); err != nil {
		return nil, err
	}
	for _, c := range all {
		left = append(left, ledgers[c].left...)
	}
	return left, all.each(func(c *candidate) error { return ledgers[c].agrees() })
}

// firstBlockToRead returns a settlement block before which none of the chains can have posted.
func (all candidates) firstBlockToRead(ctx context.Context, settlement *settlementReader) (uint64, error) {
	began, err := all.earliest(func(c *candidate) (uint64, error) { return c.earliestPosting(ctx) })
	if err != nil {
		return 0, err
	}
	return settlement.firstAt(ctx, began)
}

// earliestPosting returns a time before which the chain cannot have posted.
func (c *candidate) earliestPosting(ctx context.Context) (uint64, error) {
	genesis, err := c.AgreedAt(ctx, 0)
	if errors.Is(err, ethrpc.ErrNotFound) || c.anchor.Number > 0 && c.anchor.Time > c.settlement.final.Time+maxLeadSeconds {
		return 0, nil // Nothing shows when it began, by settlement's clock.
	}
	return genesis.Time - min(genesis.Time, maxLeadSeconds), err
}

func (l *ledger) takeAll(ctx context.Context, newestFirst []posted) error {
	for _, b := range slices.Backward(newestFirst) {
		if b.in <= l.trusted {
			continue
		}
		if l.unfound != nil && len(l.ways) == 0 && b.First > 1 {
			return fmt.Errorf("nothing shows that the blocks below %d were posted before its batch in settlement block %d: %w\n"+
				"If you know that they were, give a --trust-through that includes that batch", b.First, b.in, l.unfound)
		}
		if err := l.take(ctx, b); err != nil {
			return err
		}
	}
	if len(l.shown) > maxShown {
		clear(l.shown)
	}
	return nil
}

func (l *ledger) take(ctx context.Context, b posted) error {
	err := l.begin(ctx, b)
	for k := 0; k < len(l.ways) && err == nil; k++ {
		err = l.extend(ctx, &l.ways[k], b)
	}
	return err
}

// begin adds a way if a batch may be the first that counts.
func (l *ledger) begin(ctx context.Context, b posted) error {
	origin := b.parent()
	if len(l.ways) > 0 && origin.Number >= l.ways[len(l.ways)-1].origin.Number {
		return nil
	}
	switch onBranch, err := l.mayHave(ctx, origin); {
	case err != nil:
		return err
	case onBranch:
		l.ways = append(l.ways, way{origin: origin, head: origin, final: origin.Number})
	case len(l.ways) == 0 && len(b.Hashes) > 0 && origin.Number > 0:
		return l.noteLeft(ctx, b, origin) // The chain may have left the very branch on which its batches began.
	}
	return nil
}

func (l *ledger) extend(ctx context.Context, w *way, b posted) error {
	if b.parent() != w.head {
		return nil
	}
	w.in = b.in
	for _, hash := range b.Hashes {
		next := api.Block{Number: w.head.Number + 1, Hash: hash}
		if onBranch, err := l.mayHave(ctx, next); err != nil {
			return err
		} else if !onBranch {
			return l.noteLeft(ctx, b, w.head)
		}
		if w.head = next; b.in <= l.settlement.final.Number {
			w.final = next.Number
		}
	}
	return nil
}

// mayHave is [poster.shows], but takes a batch's word for a block that the nodes have dropped.
// If the chain had left that block, its later batches do not follow, and the ledger does not agree.
func (l *ledger) mayHave(ctx context.Context, b api.Block) (bool, error) {
	onBranch, err := l.shows(ctx, b)
	_, compared := l.shown[b.Number]
	return onBranch || !compared && b.Number < l.anchor.Number, err
}

// noteLeft lists a batch's child of a block, which the nodes do not show. Above both anchors, that is for [FindLeft].
func (l *ledger) noteLeft(ctx context.Context, b posted, parent api.Block) error {
	first := api.Block{Number: parent.Number + 1, Hash: b.Hashes[parent.Number+1-b.First]}
	if first.Number > l.anchor.Number && b.in > l.settledBy || slices.ContainsFunc(l.left, func(listed Left) bool { return listed.First == first }) {
		return nil
	}
	isChild, err := mayBeChild(ctx, l.Chain, first.Hash, parent)
	if isChild {
		l.left = append(l.left, Left{ChainID: l.Nodes().Config.ID, First: first, Last: b.last(), PostedIn: b.in})
	}
	return err
}

// agrees fails unless some way ends where the recent batches do. With no recent batch, that is at the nodes' finalized block.
func (l *ledger) agrees() error {
	settled := l.final.Number
	if l.begun {
		settled = l.batches[l.newest()].after
	}
	if len(l.ways) == 0 || slices.ContainsFunc(l.ways, func(w way) bool { return w.head.Number == settled && w.final >= l.anchor.Number }) {
		return nil
	}
	w := l.ways[0]
	return fmt.Errorf("it seems settled up to block %d, but taken in order its batches end at block %v, in settlement block %d. "+
		"Have it post its blocks from %d on, and try again once they are final. If its nodes have dropped that block, give nodes that have it.\n%s",
		settled, w.head, w.in, w.head.Number+1, trustAdvice)
}
