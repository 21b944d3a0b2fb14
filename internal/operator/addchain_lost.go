package operator

import (
	"context"
	"errors"
	"fmt"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// A chain that seems new may be one that a restore has lost, with every note of its anchor. The lost log trusted the
// blocks below that anchor, and judged those above. Any new anchor would be a guess, unless it makes no difference: a
// block that consumes nothing is sound whether it is trusted or judged. So such a chain is added only if it had consumed
// nothing by the time of the restore. The old anchor may have been any block, so all of them are read.

const lostChainAdvice = "If the cluster had it, put a validator's *.memory.chains file that lists it back, " +
	"run `belay recover`, and add it before you confirm. Otherwise found a new cluster with it"

// needsNoOldAnchor fails if a lost log may have judged any block of a chain otherwise than a new anchor would have it.
func (o *Operator) needsNoOldAnchor(
	ctx context.Context, state *safety.State, nodes *ethrpc.Chain, anchor ethrpc.Header,
) error {
	if !state.MayHaveLost(nodes.Nodes().Config.ID) {
		return nil
	}
	if anchor.Time <= state.LostUntil() {
		return errors.New("the restore may have lost it, and its anchor is from before the confirmation. " +
			"Wait until it has finalized a later block")
	}
	top, err := lastBlockBy(ctx, nodes, anchor, state.LostUntil())
	if err != nil {
		return err
	}
	next, begun := o.lostReadings.Get(top.Hash)
	if !begun {
		next = top
	}
	next, err = readForATurn(ctx, nodes, next, 0, func(header ethrpc.Header, consumed []ethrpc.Consumed) error {
		if len(consumed) > 0 {
			return fmt.Errorf("its block %d consumed a message before then, and may have been found invalid", header.Number)
		}
		return nil
	})
	if o.lostReadings.Add(top.Hash, next); errors.Is(err, errTurnOver) {
		return stillReading("before the restore", next)
	} else if err != nil {
		return fmt.Errorf("a restore may have lost it, and %w. %s", err, lostChainAdvice)
	}
	return nil
}

// lastBlockBy returns the highest ancestor of a later, final block whose timestamp is not after a time, or else genesis.
func lastBlockBy(ctx context.Context, nodes *ethrpc.Chain, later ethrpc.Header, time uint64) (ethrpc.Header, error) {
	low, high := uint64(0), later.Number
	for high-low > 1 {
		middle, err := nodes.FinalHeader(ctx, low+(high-low)/2, later.Block())
		if err != nil {
			return middle, err
		} else if middle.Time <= time {
			low = middle.Number
		} else {
			high = middle.Number
		}
	}
	return nodes.FinalHeader(ctx, low, later.Block())
}
