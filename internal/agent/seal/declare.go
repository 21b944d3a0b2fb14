package seal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

const (
	// declareWithin bounds one declaration. By then Belay has read the block's receipts.
	declareWithin = 5 * time.Second
	lookupsAtOnce = 8
)

// checkedBlock is a block with messages. If it has a pass, they were all valid as of a notice.
type checkedBlock struct {
	api.Block
	timestamp uint64
	pass      client.Decision
	claims    []message.Claim
	notice    uint64
}

// Run declares the links of each block that the sequencer publishes, until ctx ends.
func (g *Guard) Run(ctx context.Context) {
	for {
		select {
		case block := <-g.published:
			if err := g.declare(ctx, block); err != nil && ctx.Err() == nil {
				g.logger.Warn("a block's links were not declared", "block", block.Block, "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// declare says only what is certain, since a false declaration binds the chain.
//
// So it goes by the block's logs, as an access list may name messages that were never consumed. A message names its
// source block only by number. Belay's hash for that number is the one that was checked, if the gate shows afterwards
// that no notice has touched the source.
func (g *Guard) declare(ctx context.Context, block checkedBlock) error {
	ctx, cancel := context.WithTimeout(ctx, declareWithin)
	defer cancel()
	consumed, err := g.consumedBy(ctx, block)
	if err != nil || len(consumed) == 0 {
		return err
	}
	links, err := g.linksOf(ctx, consumed)
	if err != nil {
		return err
	}
	draft := g.newDraft()
	for _, claim := range consumed {
		draft.Add(*links[claim.ChainID], api.Answer{Notice: hexutil.Uint64(block.notice)})
	}
	decision := g.belay.BeforeSeal(ctx, draft)
	if decision.Action != client.Seal {
		return decision.Err
	}
	err = g.belay.DeclareLinks(ctx, g.chain, decision.Declaration(block.Block))
	refusal, refused := errors.AsType[*api.Error](err)
	g.keyRefused.Store(refused && refusal.Code == api.CodeUnauthorized)
	if err != nil {
		return err
	}
	g.declared.Add(1)
	return nil
}

// consumedBy returns those of a block's checked messages that its logs show.
func (g *Guard) consumedBy(ctx context.Context, block checkedBlock) (consumed []message.Claim, err error) {
	var logs []struct {
		Address common.Address
		Topics  []common.Hash
		Data    hexutil.Bytes
	}
	wanted := map[string]any{"blockHash": block.Hash, "address": message.Inbox}
	if err := g.node.Ask(ctx, &logs, "eth_getLogs", wanted); err != nil {
		return nil, err
	}
	checked := make(map[message.Claim]bool, len(block.claims))
	for _, claim := range block.claims {
		checked[claim] = true
	}
	for _, log := range logs {
		m, consumes, err := message.ParseEvent(log.Address, log.Topics, log.Data)
		if claim := m.Claim(); consumes && err == nil && checked[claim] {
			consumed = append(consumed, claim)
		}
	}
	return consumed, nil
}

// linksOf returns the highest block that some messages name on each chain.
func (g *Guard) linksOf(ctx context.Context, claims []message.Claim) (map[message.ChainID]*api.ChainBlock, error) {
	links := map[message.ChainID]*api.ChainBlock{}
	for _, claim := range claims {
		if link := links[claim.ChainID]; link == nil || claim.BlockNumber > link.Block.Number {
			links[claim.ChainID] = &api.ChainBlock{ChainID: claim.ChainID, Block: api.Block{Number: claim.BlockNumber}}
		}
	}
	var lookups errgroup.Group
	lookups.SetLimit(lookupsAtOnce)
	for _, link := range links {
		lookups.Go(func() error {
			report, err := g.belay.BlockByNumber(ctx, link.ChainID, link.Block.Number)
			if err != nil {
				return fmt.Errorf("looking up block %d of chain %v: %w", link.Block.Number, link.ChainID, err)
			}
			if report.Standing == api.Live { // A link with no hash is left out.
				link.Block.Hash = report.Block.Hash
			}
			return nil
		})
	}
	return links, lookups.Wait()
}
