package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
)

const (
	// AnyTime lets [FindAnchors] choose anchors as late as the chains allow.
	AnyTime = math.MaxUint64
	// maxLowerings bounds how often the cut is lowered to get clear of batches that settled nothing.
	maxLowerings = 32
)

// FindAnchors gives settlement and each chain an anchor, on which enough of its nodes agree.
//
// Belay trusts all that is below the anchors, so nothing there may have consumed from a block
// above them. A source is never later than its consumer, so it is enough to cut every chain at
// one time: before the last final block of each, and before the time given. Settlement is anchored
// just below the first batch that posts anything above the cut.
//
// A chain is never anchored below where its batches began, since the blocks there would never be posted.
// If that is after the cut, the blocks in between are read, and must rest on nothing above an anchor.
//
// All of each chain's batches are then checked, but for those up to the settlement block trusted, for which the operator vouches.
// If the error is a [LeftError], the anchors are set, and hold if the operator says that those blocks were invalid.
func FindAnchors(ctx context.Context, network *config.Network, before, trusted uint64, logger *slog.Logger) error {
	settlement, err := readSettlement(ctx, network.Settlement, logger)
	if err != nil {
		return err
	}
	defer settlement.Close()
	if trusted > settlement.final.Number {
		return fmt.Errorf("settlement's block %d cannot be trusted, as its finalized block is %d", trusted, settlement.final.Number)
	}
	logger.Info("searching settlement for each chain's last finalized batch", "from", settlement.final.Number)
	chains := make(candidates, len(network.Chains))
	for i := range chains {
		chains[i] = &candidate{poster: newPoster(network.Chains[i], settlement, logger)}
		defer chains[i].Close()
	}
	cut, settledBy, err := chains.search(ctx, settlement, before)
	if err != nil {
		return err
	}
	if err := chains.each(func(c *candidate) error { return c.checkDerivedAnchor(ctx, settlement) }); err != nil {
		return err
	}
	left, err := chains.posting().checkHistory(ctx, settlement, trusted, settledBy)
	if err != nil {
		return err
	}
	for i, c := range chains {
		if network.Chains[i].Anchor = anchorAt(c.anchor); len(c.batches) == 0 && !c.derived() {
			logger.Warn("this chain has posted no batch, so it is new or the inbox is wrong; it is anchored at its own finalized block",
				"chain", network.Chains[i].ID.String(), "inbox", network.Settlement.Inbox)
		}
	}
	if err := chains.each(func(c *candidate) error { return RestsOnFinal(ctx, c.Chain, c.anchor, cut, network.Chains, before) }); err != nil {
		return err
	}
	header, err := settlement.AgreedAt(ctx, settledBy)
	if network.Settlement.Anchor = anchorAt(header); err == nil && len(left) > 0 {
		return LeftError{left}
	}
	return err
}

// RestsOnFinal reads an anchor and the blocks below it, back to the time from, and fails if one has consumed from a block that may
// not be final. Final are the blocks up to the anchors of the chains given, and those of any other chain that are earlier than othersBefore.
func RestsOnFinal(ctx context.Context, nodes *ethrpc.Chain, anchor ethrpc.Header, from uint64, anchored []config.Chain, othersBefore uint64) error {
	isFinal := func(m ethrpc.Consumed) bool {
		if k := slices.IndexFunc(anchored, func(c config.Chain) bool { return c.ID == m.ChainID }); k >= 0 {
			return m.BlockNumber <= anchored[k].Anchor.Number
		}
		return m.Timestamp < othersBefore
	}
	return EachConsumed(ctx, nodes, anchor, from, func(header ethrpc.Header, consumed []ethrpc.Consumed) error {
		for _, m := range consumed {
			if !m.Malformed && !isFinal(m) {
				return fmt.Errorf("its anchor, block %d, would make its block %d final, and that consumes from block %d of chain %v, which may not be. "+
					"Try again once this chain has posted a batch, and every chain has finalized a block that is later than that anchor",
					anchor.Number, header.Number, m.BlockNumber, m.ChainID)
			}
		}
		return nil
	})
}

// EachConsumed visits a block and those below it, back to the time from, with the messages that each has consumed. It stops at the first error.
func EachConsumed(ctx context.Context, nodes *ethrpc.Chain, top ethrpc.Header, from uint64, visit func(ethrpc.Header, []ethrpc.Consumed) error) error {
	return walkBack(ctx, nodes, top, top.Number, func(header ethrpc.Header) (done bool, err error) {
		if header.Time < from || header.Number == 0 {
			return true, nil
		}
		logs, err := nodes.Logs(ctx, header)
		if err != nil {
			return true, fmt.Errorf("reading what its block %d has consumed: %w", header.Number, err)
		}
		return false, visit(header, logs.Consumed)
	})
}

// SettledBy returns a final settlement block, after which a chain posted all that is above its configured anchor.
func SettledBy(ctx context.Context, from config.Settlement, chain config.Chain, logger *slog.Logger) (since uint64, err error) {
	settlement, err := readSettlement(ctx, from, logger)
	if err != nil {
		return 0, err
	}
	defer settlement.Close()
	if chain.Derived {
		return settlement.final.Number, nil
	}
	p, anchor := newPoster(chain, settlement, logger), api.Block{Number: chain.Anchor.Number, Hash: chain.Anchor.Hash}
	defer p.Close()
	childTime, err := p.timeOfChild(ctx, anchor.Number, AnyTime)
	for enough := false; !enough && err == nil; {
		if err = p.replay(ctx); err == nil {
			since = p.since(anchor)
			enough, err = settlement.readEnough(ctx, since, childTime)
		}
	}
	return since, err
}

// SettledByUnasked is [SettledBy] for a chain whose nodes are dead. It cannot tell which batches counted, so it goes below all that have a block above the anchor.
func SettledByUnasked(ctx context.Context, from config.Settlement, chain config.Chain, logger *slog.Logger) (since uint64, err error) {
	settlement, err := readSettlement(ctx, from, logger)
	if err != nil {
		return 0, err
	}
	defer settlement.Close()
	since = settlement.final.Number
	for enough := chain.Derived; !enough && err == nil; {
		for _, b := range settlement.batches[chain.ID] {
			if b.last() > chain.Anchor.Number {
				since = min(since, b.in-1)
			}
		}
		enough, err = settlement.readEnough(ctx, since, chain.Anchor.Timestamp)
	}
	return since, err
}

func anchorAt(h ethrpc.Header) config.Anchor {
	return config.Anchor{Number: h.Number, Hash: h.Hash, Timestamp: h.Time}
}

// candidate is a chain whose anchor is being chosen.
type candidate struct {
	*poster
	// final is its last block in a finalized batch. If it has none, it is the block that its batches will begin after.
	final ethrpc.Header
	// before is a time before which all of its blocks are final.
	before uint64
	anchor ethrpc.Header
}

type candidates []*candidate

// each works on many chains at once, so do must change nothing but its own candidate.
func (all candidates) each(do func(*candidate) error) error {
	return DoEach(all, func(c *candidate) error { return c.named(do(c)) })
}

// earliest asks each chain for a time, and returns the least.
func (all candidates) earliest(ask func(*candidate) (uint64, error)) (uint64, error) {
	times, err := AskEach(all, func(c *candidate) (uint64, error) {
		time, err := ask(c)
		return time, c.named(err)
	})
	return slices.Min(append(times, AnyTime)), err
}

// named puts the chain's ID before an error, unless that is nil.
func (c *candidate) named(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("chain %v: %w", c.Nodes().Config.ID, err)
}

// search chooses the anchors, and returns the time of the cut, and the number of settlement's anchor.
//
// The oldest batch that is read may itself have settled nothing. A chain then seems stuck at it, and its anchor comes
// out near the end of what was read. So this goes on until it has read far below every batch that the anchors rest on.
func (all candidates) search(ctx context.Context, settlement *settlementReader, before uint64) (cut, settledBy uint64, err error) {
	if len(all.posting()) == 0 {
		cut, err = all.choose(ctx, before)
		return cut, settlement.final.Number, err
	}
	_, err = settlement.readEnough(ctx, settlement.final.Number, AnyTime)
	for enough := false; !enough && err == nil; {
		if cut, err = all.choose(ctx, before); err != nil {
			break
		}
		settledBy = settlement.final.Number
		for _, c := range all {
			settledBy = min(settledBy, c.since(c.anchor.Block()))
		}
		var untilTime uint64 // No batch is older than the blocks in it.
		untilTime, err = all.earliest(func(c *candidate) (uint64, error) { return c.timeOfChild(ctx, c.anchor.Number, AnyTime) })
		if err == nil {
			enough, err = settlement.readEnough(ctx, settledBy, untilTime)
		}
	}
	return cut, settledBy, err
}

// choose cuts every chain at the latest time that suits them all, by the batches read so far.
func (all candidates) choose(ctx context.Context, cut uint64) (uint64, error) {
	final, err := all.earliest(func(c *candidate) (uint64, error) {
		err := c.findLastFinal(ctx)
		return c.before, err
	})
	cut = min(cut, final)
	for lowerings, tried := 0, uint64(AnyTime); err == nil && (lowerings == 0 || cut < tried); lowerings++ {
		tried = cut
		cut, err = all.earliest(func(c *candidate) (uint64, error) {
			stray, err := c.cut(ctx, tried)
			if stray == nil || err != nil {
				return tried, err
			}
			// A cluster takes the stray for what it is, if it has first taken the batch before.
			lower, err := c.AgreedAt(ctx, max(stray.after, c.origin.Number+1))
			if err == nil && (lower.Time >= tried || lowerings == maxLowerings) {
				return tried, fmt.Errorf("its batch in settlement block %d settled nothing, but a new cluster would count it. "+
					"Try again once its batches follow one another, and every chain has finalized a later block", stray.in)
			}
			return lower.Time, err
		})
	}
	return cut, err
}

func (c *candidate) findLastFinal(ctx context.Context) (err error) {
	if c.derived() {
		return c.findTaggedFinal(ctx)
	}
	if err := c.replay(ctx); err != nil {
		return err
	}
	number := c.finalized()
	switch {
	case c.begun:
		c.final, err = c.AgreedAt(ctx, number)
	case len(c.batches) > 0:
		return errors.New("its nodes show no block that one of its batches follows. Try again once they have caught up, or it has posted a sound batch")
	default:
		c.final, err = c.Concurred(ctx, (*ethrpc.Node).Finalized)
		c.origin, number = c.final.Block(), c.final.Number
	}
	if err != nil {
		return fmt.Errorf("finding its last final block, by its batches or else by its nodes' finalized tag: %w", err)
	}
	if c.before = c.final.Time; number == c.origin.Number {
		c.before, err = c.timeOfChild(ctx, number, c.final.Time) // The first block will be no earlier than this one.
	}
	return err
}

// cut anchors the chain at its last block before a time, or where its batches began. It returns any batch that would mislead a cluster there.
func (c *candidate) cut(ctx context.Context, before uint64) (stray *taken, err error) {
	if c.anchor, err = c.lastBefore(ctx, before); err != nil {
		return nil, err
	}
	if hash, compared := c.shown[c.anchor.Number]; compared && hash != c.anchor.Hash {
		return nil, fmt.Errorf("it has just replaced its block %d; try again", c.anchor.Number)
	}
	return c.misleading(c.anchor.Block()), nil
}

// lastBefore returns the last final block that is earlier than a time, or else the one that its batches began after.
// It searches from the top, since a node may have dropped its oldest blocks.
func (c *candidate) lastBefore(ctx context.Context, before uint64) (found ethrpc.Header, err error) {
	found = c.final
	late := found.Number + 1
	for step := uint64(1); found.Time >= before && found.Number > c.origin.Number && err == nil; step *= 2 {
		late = found.Number
		found, err = c.AgreedAt(ctx, late-min(step, late-c.origin.Number))
	}
	for late-found.Number > 1 && err == nil {
		var middle ethrpc.Header
		if middle, err = c.AgreedAt(ctx, found.Number+(late-found.Number)/2); middle.Time < before {
			found = middle
		} else {
			late = middle.Number
		}
	}
	return found, err
}
