package seal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

const (
	// declareWithin bounds one declaration. By then Belay has read the block's receipts.
	declareWithin = 5 * time.Second
	sourcesAtOnce = 16
	// receiptsPerSource bounds the search for a message that was really consumed. Transactions that revert use it up.
	receiptsPerSource = 8
)

// checkedBlock is a block with messages. If it has a pass, they were all valid as of a notice.
type checkedBlock struct {
	api.Block
	timestamp uint64
	pass      client.Decision
	claims    []message.Claim
	relays    []relay
	notice    uint64
}

// relay is a transaction whose access list names messages.
type relay struct {
	encoded hexutil.Bytes
	claims  []message.Claim
}

// Run declares the links of each block that the sequencer publishes, until ctx ends.
func (g *Guard) Run(ctx context.Context) {
	defer g.receipts.Close()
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
// An access list may name messages that were never consumed, so a receipt must bear out each link. A message names its
// source block only by number. Belay's hash for that number is the one that was checked, if the gate shows afterwards
// that no notice has touched the source.
func (g *Guard) declare(ctx context.Context, block checkedBlock) error {
	ctx, cancel := context.WithTimeout(ctx, declareWithin)
	defer cancel()
	links, err := g.linksOf(ctx, block)
	if err != nil || len(links) == 0 {
		return err
	}
	draft := g.newDraft()
	for _, link := range links {
		draft.Add(link, api.Answer{Notice: hexutil.Uint64(block.notice)})
	}
	decision := g.belay.BeforeSeal(ctx, draft)
	if decision.Action != client.Seal {
		return decision.Err
	}
	declaration := decision.Declaration(block.Block)
	declaration.Messages = 0 // Only all the receipts could count them. A notice then lists the block as uncounted.
	err = g.belay.DeclareLinks(ctx, g.chain, declaration)
	refusal, refused := errors.AsType[*api.Error](err)
	g.keyRefused.Store(refused && refusal.Code == api.CodeUnauthorized)
	if err != nil {
		return err
	}
	g.declared.Add(1)
	return nil
}

// linksOf returns the highest block that a block is shown to have consumed from, on each other chain.
func (g *Guard) linksOf(ctx context.Context, block checkedBlock) ([]api.ChainBlock, error) {
	bySource := block.candidates()
	delete(bySource, g.chain)
	sources := slices.Collect(maps.Keys(bySource))
	links := make([]api.ChainBlock, len(sources))
	var lookups errgroup.Group
	lookups.SetLimit(sourcesAtOnce)
	for k, source := range sources {
		lookups.Go(func() error {
			number, found, err := g.highestConsumed(ctx, block.Hash, source, bySource[source])
			if err != nil || !found {
				return err
			}
			report, err := g.belay.BlockByNumber(ctx, source, number)
			if err != nil {
				return fmt.Errorf("looking up block %d of chain %v: %w", number, source, err)
			}
			if report.Standing == api.Live {
				links[k] = api.ChainBlock{ChainID: source, Block: api.Block{Number: number, Hash: report.Block.Hash}}
			}
			return nil
		})
	}
	err := lookups.Wait()
	return slices.DeleteFunc(links, func(link api.ChainBlock) bool { return link == api.ChainBlock{} }), err
}

// candidate is a relay, with the highest block that it names on one source.
type candidate struct {
	*relay
	highest uint64
}

// candidates lists the relays that name each source, in the block's order.
func (b *checkedBlock) candidates() map[message.ChainID][]candidate {
	bySource := map[message.ChainID][]candidate{}
	for k := range b.relays {
		r := &b.relays[k]
		for _, claim := range r.claims {
			listed := bySource[claim.ChainID]
			if last := len(listed) - 1; last >= 0 && listed[last].relay == r {
				listed[last].highest = max(listed[last].highest, claim.BlockNumber)
			} else {
				bySource[claim.ChainID] = append(listed, candidate{r, claim.BlockNumber})
			}
		}
	}
	return bySource
}

// highestConsumed reads the receipts of those who name the highest blocks, until none of the rest could do better.
// That is nearly always one. Of two that name the same block it takes the earlier, which wins if they race.
func (g *Guard) highestConsumed(
	ctx context.Context, block common.Hash, source message.ChainID, candidates []candidate,
) (highest uint64, found bool, _ error) {
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.highest, a.highest) })
	for _, c := range candidates[:min(len(candidates), receiptsPerSource)] {
		if found && highest >= c.highest {
			break
		}
		consumed, err := g.consumedBy(ctx, block, c.relay)
		if err != nil {
			return 0, false, err
		}
		for _, claim := range consumed {
			if claim.ChainID == source {
				highest, found = max(highest, claim.BlockNumber), true
			}
		}
	}
	return highest, found, nil
}

// consumedBy returns those of a relay's messages that its receipt shows. It returns none if the node has left the block.
func (g *Guard) consumedBy(ctx context.Context, block common.Hash, r *relay) (consumed []message.Claim, err error) {
	var receipt struct {
		BlockHash common.Hash
		Logs      []struct {
			Address common.Address
			Topics  []common.Hash
			Data    hexutil.Bytes
		}
	}
	err = g.receipts.Ask(ctx, &receipt, "eth_getTransactionReceipt", crypto.Keccak256Hash(r.encoded))
	if err != nil || receipt.BlockHash != block {
		return nil, err
	}
	checked := make(map[message.Claim]bool, len(r.claims))
	for _, claim := range r.claims {
		checked[claim] = true
	}
	for _, log := range receipt.Logs {
		m, consumes, err := message.ParseEvent(log.Address, log.Topics, log.Data)
		if claim := m.Claim(); consumes && err == nil && checked[claim] {
			consumed = append(consumed, claim)
		}
	}
	return consumed, nil
}
