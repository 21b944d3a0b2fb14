package client

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

var declaring = delivery{copies: 1, pause: 250 * time.Millisecond}

// DeclareLinks tells Belay which blocks a block that the sequencer has just published consumes from. If one
// of those is rolled back in the next moments, the chain is then told at once, and not when Belay has read the
// block's receipts. It needs the chain's [Options.Key].
//
// It returns nil once the declaration is recorded, or can no longer matter. It keeps trying until ctx ends, or for 30 s
// if that has no deadline. So call it in a goroutine of its own: no block need wait for it, and a failure needs no action.
func (c *Client) DeclareLinks(ctx context.Context, chain message.ChainID, declaration api.Declaration) error {
	ctx, cancel := bounded(ctx)
	defer cancel()
	return c.record(ctx, declaring, nil, "belay_declareLinks", chain, declaration)
}

// drawn is what a draft consumes from one chain.
type drawn struct {
	// highest is the highest block that it draws on.
	highest  api.ChainBlock
	messages uint64
	// rivalled is set if it was given another hash at that height too, and unhashed if any message came with none.
	rivalled, unhashed bool
}

// known reports whether highest is sure to have the highest messages. A link to a block that lacks one would bind
// the draft's block to it, and fell it though each of its logs has reappeared in another.
func (d drawn) known() bool { return d.messages > 0 && !d.rivalled && !d.unhashed }

// Add notes a message that the draft consumes, with the valid answer to its check. It keeps [Draft.Sources] and
// [Draft.Notice], and the links for [Decision.Declaration].
//
// source is the block in which the message's log was found, with the hash that came with the log. Don't look the hash
// up later, by number: after a rollback that would name another block. If the hash is not known, leave it zero.
// No link to that chain is then declared, nor if its highest messages came with two hashes.
func (d *Draft) Add(source api.ChainBlock, checked api.Answer) {
	if len(d.Sources) == 0 || uint64(checked.Notice) < d.Notice {
		d.Notice = uint64(checked.Notice)
	}
	if d.drawn == nil {
		d.drawn = map[message.ChainID]drawn{}
	}
	from := d.drawn[source.ChainID]
	if !slices.Contains(d.Sources, source.ChainID) {
		d.Sources, from = append(d.Sources, source.ChainID), drawn{}
	}
	from.messages++
	switch block, highest := source.Block, from.highest.Block; {
	case block.Hash == common.Hash{}:
		from.unhashed = true
	case highest == api.Block{} || block.Number > highest.Number:
		from.highest, from.rivalled = source, false
	case block.Number == highest.Number && block != highest:
		from.rivalled = true
	}
	d.drawn[source.ChainID] = from
}

// LeaveOut takes some chains' messages out of the draft, as [Decision.Halted] asks.
func (d *Draft) LeaveOut(sources []message.ChainID) {
	d.Sources = slices.DeleteFunc(slices.Clone(d.Sources), func(source message.ChainID) bool {
		return slices.Contains(sources, source)
	})
}

// declaration returns all of the draft's declaration that is known before the seal.
func (d *Draft) declaration() (declared api.Declaration) {
	for _, source := range d.Sources {
		from := d.drawn[source]
		declared.Messages += hexutil.Uint64(from.messages)
		if source != d.ChainID && from.known() {
			declared.Links = append(declared.Links, from.highest)
		}
	}
	return declared
}

// Declaration returns what to give [Client.DeclareLinks] for the block that was sealed on this decision. It has the
// messages that [Draft.Add] had noted.
func (d Decision) Declaration(sealed api.Block) api.Declaration {
	declared := d.declared
	declared.Block, declared.NextNotice = sealed, d.NextNotice()
	return declared
}
