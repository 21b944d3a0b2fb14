package query

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/transfers"
)

// The bounds of a page of undone transactions.
const (
	maxPageBlocks       = 8
	maxPageTransactions = 1000
)

// Undone lists a page of the transactions that a notice undid. It follows parent links down from
// each chain's last replaced block, in the record of transfers or else on the nodes.
func (e *Explainer) Undone(ctx context.Context, number uint64, cursor *api.UndoneCursor) (page api.UndonePage, err error) {
	snapshot, err := e.Quorum.Read(ctx)
	if err != nil {
		return page, err
	}
	notices, kept := NoticesAfter(snapshot, number-1)
	if number == 0 || !kept || len(notices) == 0 {
		return page, caller.Refused("notice %d is not among those that are kept, which `belay notices` lists", number)
	}
	var collecting bool
	awaitRecord(ctx, func() bool {
		collecting = slices.ContainsFunc(notices[0].Chains, func(f api.Fall) bool {
			i, known := snapshot.IndexOf(f.ChainID)
			return known && e.Transfers.CollectingFor(i, min(number, snapshot.Chain(i).LastNotice()))
		})
		return collecting && cursor == nil
	})
	err = lookUpFor(ctx, ofUndone, func(ctx context.Context) (err error) {
		page, err = e.undonePage(ctx, snapshot, notices[0], cursor)
		return err
	})
	if err == nil && page.Incomplete && collecting && time.Since(notices[0].Time) < transfers.MaxCollecting {
		err = errCollecting
	}
	return page, err
}

// undonePage ends a page early, rather than fail, if a read fails after the first block.
func (e *Explainer) undonePage(ctx context.Context, snapshot *cluster.Snapshot, notice api.Notice, cursor *api.UndoneCursor) (page api.UndonePage, err error) {
	falls := slices.DeleteFunc(slices.Clone(notice.Chains), func(f api.Fall) bool { return f.FirstReplaced == nil })
	if cursor == nil {
		cursor = firstOf(falls)
		page.Forgery, err = e.forgeryOf(ctx, snapshot, notice)
		page.Incomplete = errors.Is(err, errForgeryLost)
		if err != nil && !page.Incomplete {
			return page, lookupError(notice.Fault.ChainID, err)
		}
	}
	page.Blocks, page.Next = []api.UndoneBlock{}, cursor
	for room := maxPageTransactions; page.Next != nil && room > 0 && len(page.Blocks) < maxPageBlocks; {
		block, next, err := e.listUndone(ctx, snapshot, falls, *page.Next, room)
		if err != nil && len(page.Blocks) == 0 {
			return page, err
		} else if err != nil {
			break
		}
		page.Blocks, page.Next, room = append(page.Blocks, block), next, room-len(block.Transactions)
		page.Incomplete = page.Incomplete || block.Unavailable > 0
	}
	for _, fall := range falls {
		if err := e.leaveOutPosted(ctx, snapshot, fall, &page); err != nil {
			return page, lookupError(fall.ChainID, err)
		}
	}
	return page, nil
}

// leaveOutPosted is for a chain that was sent back to posted blocks which it had left. Those stood throughout, so a
// transaction that they hold was not undone, though a replaced block has it too. If they cannot all be read, the page is incomplete.
func (e *Explainer) leaveOutPosted(ctx context.Context, snapshot *cluster.Snapshot, fall api.Fall, page *api.UndonePage) error {
	posted := fall.RebuildOn
	if posted == nil || fall.Old.LocalUnsafe == nil || *posted != *fall.Old.LocalUnsafe {
		return nil
	}
	listed := map[common.Hash]bool{}
	for _, b := range page.Blocks {
		for _, hash := range b.Transactions {
			if b.ChainID == fall.ChainID {
				listed[hash] = true
			}
		}
	}
	for at := *posted; len(listed) > 0 && at.Number >= fall.FirstReplaced.Number; {
		hashes, parent, err := e.transactionsOf(ctx, snapshot, api.ChainBlock{ChainID: fall.ChainID, Block: at})
		if errors.Is(err, ethrpc.ErrNotFound) || posted.Number-at.Number == maxSearchedBlocks {
			page.Incomplete = true
			break
		} else if err != nil {
			return err
		}
		for _, hash := range hashes {
			delete(listed, hash)
		}
		at = api.Block{Number: at.Number - 1, Hash: parent}
	}
	for k, b := range page.Blocks {
		if b.ChainID == fall.ChainID {
			page.Blocks[k].Transactions = slices.DeleteFunc(b.Transactions, func(hash common.Hash) bool { return !listed[hash] })
		}
	}
	return nil
}

func firstOf(falls []api.Fall) *api.UndoneCursor {
	if len(falls) == 0 {
		return nil
	}
	return &api.UndoneCursor{ChainBlock: api.ChainBlock{ChainID: falls[0].ChainID, Block: *falls[0].LastReplaced}}
}

// listUndone lists up to room transactions of the block at a cursor, and returns the cursor that follows them.
func (e *Explainer) listUndone(ctx context.Context, snapshot *cluster.Snapshot, falls []api.Fall, at api.UndoneCursor, room int) (api.UndoneBlock, *api.UndoneCursor, error) {
	listed := api.UndoneBlock{ChainBlock: at.ChainBlock, Transactions: []common.Hash{}}
	k := slices.IndexFunc(falls, func(f api.Fall) bool {
		return f.ChainID == at.ChainID && f.FirstReplaced.Number <= at.Block.Number && at.Block.Number <= f.LastReplaced.Number
	})
	if k < 0 {
		return listed, nil, caller.Refused("the cursor is not of that notice")
	}
	hashes, parent, err := e.transactionsOf(ctx, snapshot, at.ChainBlock)
	if errors.Is(err, ethrpc.ErrNotFound) {
		i, _ := snapshot.IndexOf(at.ChainID)
		below, known := snapshot.Chain(i).ParentOf(at.Block)
		if listed.Unavailable, parent = 1, below.Hash; !known {
			listed.Unavailable = hexutil.Uint64(at.Block.Number - falls[k].FirstReplaced.Number + 1)
			return listed, firstOf(falls[k+1:]), nil
		}
	} else if err != nil {
		return listed, nil, lookupError(at.ChainID, err)
	}
	rest := hashes[min(uint64(at.Skip), uint64(len(hashes))):]
	listed.Transactions = append(listed.Transactions, rest[:min(room, len(rest))]...)
	switch {
	case len(rest) > room:
		at.Skip += hexutil.Uint64(room)
	case at.Block.Number > falls[k].FirstReplaced.Number:
		at.Block, at.Skip = api.Block{Number: at.Block.Number - 1, Hash: parent}, 0
	default:
		return listed, firstOf(falls[k+1:]), nil
	}
	return listed, &at, nil
}

// transactionsOf returns the hashes of a block's transactions, and of its parent.
func (e *Explainer) transactionsOf(
	ctx context.Context, snapshot *cluster.Snapshot, b api.ChainBlock,
) (hashes []common.Hash, parent common.Hash, err error) {
	if contents := e.Transfers.Contents(b); contents != nil {
		return contents.Transactions(), contents.Parent, nil
	}
	i, _ := snapshot.IndexOf(b.ChainID)
	nodes, err := e.nodesOf(i)
	if err != nil {
		return nil, parent, err
	}
	if hashes, err = nodes.Transactions(ctx, b.Block.Hash); err != nil {
		return nil, parent, err
	}
	header, err := nodes.Header(ctx, b.Block.Hash)
	return hashes, header.Parent, err
}

var errForgeryLost = errors.New("the block with the wrong message is forgotten, or no longer served")

// forgeryOf returns the transaction whose wrong message caused a notice, or nil if none did.
func (e *Explainer) forgeryOf(ctx context.Context, snapshot *cluster.Snapshot, notice api.Notice) (*api.Forgery, error) {
	if notice.Cause != api.CauseInvalidMessage {
		return nil, nil
	}
	i, _ := snapshot.IndexOf(notice.Fault.ChainID)
	log, refuted := snapshot.Chain(i).RefutedLog(notice.Fault.Block)
	if snapshot.Chain(i).UndoneBy(notice.Fault.Block) == 0 {
		fate := e.Transfers.Fate(notice.Fault)
		if fate == nil {
			return nil, errForgeryLost
		}
		log, refuted = fate.RefutedLog, fate.Refuted
	}
	nodes, err := e.nodesOf(i)
	if !refuted || err != nil {
		return nil, err
	}
	if contents := e.Transfers.Contents(notice.Fault); contents != nil {
		if hash, known := contents.Emitter(log); known {
			return &api.Forgery{ChainBlock: notice.Fault, Transaction: hash, LogIndex: hexutil.Uint64(log)}, nil
		}
	}
	if _, err := nodes.Transactions(ctx, notice.Fault.Block.Hash); errors.Is(err, ethrpc.ErrNotFound) {
		return nil, errForgeryLost
	}
	header, err := nodes.Header(ctx, notice.Fault.Block.Hash)
	if err != nil {
		return nil, err
	}
	hash, err := nodes.Emitter(ctx, header, log)
	return &api.Forgery{ChainBlock: notice.Fault, Transaction: hash, LogIndex: hexutil.Uint64(log)}, err
}

// NoticesAfter returns the notices after a cursor. It also serves one from before the numbers leapt, up to that leap.
func NoticesAfter(snapshot *cluster.Snapshot, after uint64) (notices []api.Notice, kept bool) {
	if former := snapshot.FormerNotices(after); len(former) > 0 {
		return former, true
	}
	return snapshot.Notices(after)
}
