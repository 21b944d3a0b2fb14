package operator

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// A chain whose anchor is lost may have had any higher one. So an unsound block above its new anchor may have been
// trusted and finalized, or judged and found invalid, and nothing says which. The chain is added only if it has none.

// anchoring is what a chain's blocks would be judged from, and by.
type anchoring struct {
	anchor     common.Hash
	activation uint64
}

// sourcesAtOnce bounds the source blocks that are read side by side.
const sourcesAtOnce = 32

var errUnsound = errors.New("would be invalid")

// historyReading says that a chain's blocks above next, up to top, are sound. No higher one had been finalized.
type historyReading struct {
	top     api.Block
	next    ethrpc.Header
	sources *sourceBlocks
}

// readingOf goes on with an unfinished reading, unless the chain has left the block that it began at.
func (o *Operator) readingOf(
	ctx context.Context, nodes *ethrpc.Chain, key anchoring, search provision.BatchSearch, inbox common.Address,
) (historyReading, error) {
	head, err := nodes.Concurred(ctx, (*ethrpc.Node).Head)
	if err != nil {
		return historyReading{}, err
	}
	if last, begun := o.historyReadings.Get(key); begun && last.top.Number <= head.Number {
		if shown, err := nodes.AgreedAt(ctx, last.top.Number); err != nil || shown.Hash == last.top.Hash {
			return last, err
		}
	}
	head, err = o.caughtUpHead(ctx, nodes, search, inbox)
	return historyReading{head.Block(), head, newSourceBlocks()}, err
}

// caughtUpHead returns the head of a chain's nodes, unless settlement may have finalized a higher block.
// It asks settlement first, so that nodes which keep up are never behind.
func (o *Operator) caughtUpHead(
	ctx context.Context, nodes *ethrpc.Chain, search provision.BatchSearch, inbox common.Address,
) (head ethrpc.Header, err error) {
	var posted uint64
	var final ethrpc.Header
	if settlement := o.sources.Load().SettlementRPC; search.Derived { // It has no batches to read.
		final, err = settlement.Concurred(ctx, (*ethrpc.Node).Finalized)
	} else {
		posted, err = search.HighestPosted(ctx, settlement, inbox)
	}
	if err != nil {
		return head, fmt.Errorf("asking settlement how far the chain has come: %w", err)
	}
	const behind = "its nodes are behind, at block %d, and may hide a finalized block that is unsound: %s %d. " +
		"Repeat the command once they have come that far"
	switch head, err = nodes.Concurred(ctx, (*ethrpc.Node).Head); {
	case err != nil:
		return head, err
	case head.Number < posted:
		return head, fmt.Errorf(behind, head.Number, "it has posted block", posted)
	case head.Time < final.Time:
		return head, fmt.Errorf(behind, head.Number, "settlement is finalized up to timestamp", final.Time)
	}
	return head, nil
}

// isSoundAbove fails unless every block that a chain's nodes show above its anchor would be judged sound.
func (o *Operator) isSoundAbove(
	ctx context.Context, state *safety.State, nodes *ethrpc.Chain, spec safety.ChainSpec, search provision.BatchSearch,
) (err error) {
	head, _, _ := state.SettlementHeads()
	if state, err = state.Apply(&safety.AddChain{ChainSpec: spec, Through: head}); err != nil {
		return err
	}
	key := anchoring{spec.Anchor.Hash, spec.Activation}
	reading, err := o.readingOf(ctx, nodes, key, search, state.Network().Inbox)
	if err != nil {
		return err
	}
	history := lostHistory{o.finalLogsOf(state, reading.sources), len(state.Network().Chains) - 1, nodes}
	next, err := readForATurn(ctx, nodes, reading.next, spec.AnchorTime, func(b ethrpc.Header, all []ethrpc.Consumed) error {
		if b.Number <= spec.Anchor.Number {
			return nil
		}
		return history.judge(ctx, b, all)
	})
	switch {
	case err == nil, errors.Is(err, errUnsound):
		o.historyReadings.Remove(key)
		return err
	case errors.Is(err, errTurnOver):
		o.historyReadings.Add(key, historyReading{reading.top, next, reading.sources})
		return stillReading("above its new anchor", next)
	default: // The sources may have changed by the time that the operator tries again.
		o.historyReadings.Add(key, historyReading{reading.top, next, newSourceBlocks()})
		return fmt.Errorf("%w. Repeat the command at this validator to go on from its block %d", err, next.Number)
	}
}

// lostHistory judges the blocks of the chain with an index. It reads from the nodes what the backup has not finalized.
type lostHistory struct {
	*finalLogs
	chain int
	nodes *ethrpc.Chain
}

func (h lostHistory) judge(ctx context.Context, b ethrpc.Header, consumed []ethrpc.Consumed) error {
	bySource := map[message.Position][]ethrpc.Consumed{}
	for _, m := range consumed {
		source := message.Position{ChainID: m.ChainID, BlockNumber: m.BlockNumber}
		bySource[source] = append(bySource[source], m)
	}
	judging, ctx := errgroup.WithContext(ctx)
	judging.SetLimit(sourcesAtOnce)
	for _, some := range bySource {
		judging.Go(func() error { return h.judgeEach(ctx, b, some) })
	}
	return judging.Wait()
}

func (h lostHistory) judgeEach(ctx context.Context, b ethrpc.Header, consumed []ethrpc.Consumed) error {
	for _, m := range consumed {
		reason, err := h.whyWrong(ctx, b, m)
		if err != nil {
			return fmt.Errorf("reading block %d of chain %v, from which its block %d consumes: %w",
				m.BlockNumber, m.ChainID, b.Number, err)
		} else if reason != "" {
			return fmt.Errorf("from a new anchor its block %d %w (%s, from chain %v), and it may have been finalized. "+
				"If the cluster has lost that chain too, add it first. If the block was invalid before, have the chain replace it. "+
				"If it was below the old anchor, put the chain in this validator's file, with an anchor from that block "+
				"(hash %v, timestamp %d) up to the old one, and restart it", b.Number, errUnsound, reason, m.ChainID, b.Hash, b.Time)
		}
	}
	return nil
}

// whyWrong returns no reason for a sound message.
//
// It looks for no cycle through another chain. That one would have consumed from this one before it was first added.
func (h lostHistory) whyWrong(ctx context.Context, b ethrpc.Header, m ethrpc.Consumed) (api.Reason, error) {
	if m.Malformed {
		return api.ReasonMalformed, nil
	}
	source, reason := new(verdict.Hit).Admit(h.state, &m.Claim, h.chain, b.Time, 0)
	if reason != "" {
		return reason, nil
	}
	isLater := m.BlockNumber > b.Number || (m.BlockNumber == b.Number && m.Claim.LogIndex >= m.LogIndex)
	if source == h.chain && isLater {
		return api.ReasonBeforeSource, nil
	}
	if found, err := h.hasLog(ctx, source, m); !found {
		return api.ReasonNoSuchLog, err
	}
	for _, at := range []sourceHeight{{h.chain, b.Number}, {source, m.BlockNumber}} {
		if activates, err := h.isActivationBlock(ctx, at); activates || err != nil {
			return api.ReasonNotActivated, err
		}
	}
	return "", nil
}

func (h lostHistory) hasLog(ctx context.Context, source int, m ethrpc.Consumed) (bool, error) {
	if c := h.state.Chain(source); source != h.chain && (c.Retired() || m.BlockNumber <= c.Height(api.Finalized)) {
		return h.have(ctx, source, m.Claim)
	}
	b, err := h.shownAt(ctx, sourceHeight{source, m.BlockNumber})
	return err == nil && b.has(m.Claim), err
}

// isActivationBlock is for a block that is no earlier than its chain's activation.
func (h lostHistory) isActivationBlock(ctx context.Context, at sourceHeight) (bool, error) {
	activation := h.state.Chain(at.chain).Activation()
	if activation == 0 || at.number == 0 {
		return false, nil
	}
	parent, err := h.shownAt(ctx, sourceHeight{at.chain, at.number - 1})
	return parent.time < activation, err
}

func (h lostHistory) shownAt(ctx context.Context, at sourceHeight) (_ sourceBlock, err error) {
	nodes := h.nodes
	if at.chain != h.chain {
		if nodes, err = h.nodesOf(at.chain); err != nil {
			return sourceBlock{}, err
		}
	}
	return h.blockAt(ctx, nodes, at, func() (ethrpc.Header, error) { return nodes.AgreedAt(ctx, at.number) })
}
