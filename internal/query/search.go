package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/transfers"
)

// search looks for a transaction: on the nodes' branch, then among the record's undone blocks, and last in the undone
// blocks that the record lacks. A node finds a transaction by its hash only on its branch, but may serve other blocks.
type search struct {
	record *transfers.Record
	nodes  *ethrpc.Chain
	at     transfers.Moment
	chain  int
	hash   common.Hash
	skip   uint64
}

// located is a transaction in its block. The header is zero if it was not found.
type located struct {
	// named is the block that the nodes have it in, or zero if it is not on their branch.
	named   common.Hash
	header  ethrpc.Header
	receipt ethrpc.Receipt
	// fate is set if the record has the block as undone. partial is set if the receipt lacks its messages.
	fate    *transfers.Fate
	partial bool
	// unsearched counts the undone blocks that were not looked in. collecting is set if the record may soon have them.
	unsearched int
	collecting bool
}

func (s *search) run(ctx context.Context) (found located, err error) {
	id := s.at.State.Chain(s.chain).ID()
	var named common.Hash
	err = lookUpFor(ctx, s.nodes, func(ctx context.Context) (err error) {
		if named, err = s.nodes.BlockOf(ctx, s.hash); errors.Is(err, ethrpc.ErrNotFound) {
			return nil
		}
		return lookupError(id, err)
	})
	if err != nil {
		return found, err
	}
	collecting := s.record.Collecting(s.chain, s.at)
	read := func(ctx context.Context) (located, error) { return s.readFrom(ctx, named) }
	if named == (common.Hash{}) {
		awaitRecord(ctx, func() bool { collecting = s.record.Collecting(s.chain, s.at); return collecting })
		read = s.readUndone
	}
	var unread error
	err = lookUpFurther(ctx, s.nodes, func(ctx context.Context) error {
		found, unread = read(ctx)
		return unread
	})
	found.named, found.collecting = named, collecting
	return found, cmp.Or(lookupError(id, unread), err)
}

// lookUpFurther is [lookUpFor], for reads that follow a first. Unless they wait for the ration, an eager client spends all of it on that one.
func lookUpFurther(ctx context.Context, nodes *ethrpc.Chain, read func(context.Context) error) error {
	return lookUpFor(ctx, nodes, func(ctx context.Context) error {
		for waited := time.Duration(0); ; waited += rationPause {
			if err := read(ctx); !errors.Is(err, ethrpc.ErrRationed) || waited >= rationPatience || !sleep.For(ctx, rationPause) {
				return err
			}
		}
	})
}

// readFrom reads the transaction's receipt from the nodes, given its block.
func (s *search) readFrom(ctx context.Context, block common.Hash) (found located, err error) {
	hashes, err := s.nodes.Transactions(ctx, block)
	index := slices.Index(hashes, s.hash)
	if index < 0 {
		return found, errors.Join(err, ethrpc.ErrBadReply)
	}
	if found.header, err = s.nodes.Header(ctx, block); err == nil {
		found.receipt, err = s.nodes.Receipt(ctx, found.header, index, s.skip)
	}
	return found, err
}

// readUndone reads the transaction's receipt from whichever undone block has it.
func (s *search) readUndone(ctx context.Context) (located, error) {
	c := s.at.State.Chain(s.chain)
	// This list comes first. A block that is recorded meanwhile is then searched twice, and not left out.
	recorded := func(b api.Block) bool { return s.record.Fate(api.ChainBlock{ChainID: c.ID(), Block: b}) != nil }
	unrecorded := slices.DeleteFunc(c.Undone(), recorded)
	if undone := s.record.FindUndone(c.ID(), s.hash); undone != nil {
		return s.readRecorded(ctx, undone)
	}
	block, unsearched, err := searchBlocks(ctx, s.nodes, s.hash, unrecorded)
	if block == (common.Hash{}) {
		return located{unsearched: unsearched}, err
	}
	return s.readFrom(ctx, block)
}

// readRecorded makes the receipt from the record. For the messages of a large block it must turn to the nodes.
func (s *search) readRecorded(ctx context.Context, u *transfers.Undone) (located, error) {
	header := ethrpc.Header{Number: u.Block.Number, Hash: u.Block.Hash, Parent: u.Contents.Parent, Time: u.Contents.Time}
	receipt, whole := u.Contents.Receipt(s.at.State.Chain(s.chain).ID(), u.Block.Number, u.Place, s.skip)
	if !whole {
		if served, err := s.readFrom(ctx, u.Block.Hash); err == nil || errors.Is(err, ethrpc.ErrRationed) {
			served.fate = u.Fate
			return served, err
		}
	}
	return located{header: header, receipt: receipt, fate: u.Fate, partial: !whole}, nil
}

// searchBlocks returns the first block that holds a transaction, or else how many blocks it could not look in.
func searchBlocks(ctx context.Context, nodes *ethrpc.Chain, hash common.Hash, blocks []api.Block) (block common.Hash, unsearched int, err error) {
	unsearched = len(blocks)
	for k, transactions := 0, 0; k < min(len(blocks), maxSearchedBlocks) && transactions < maxSearchedTransactions; k++ {
		switch hashes, err := nodes.TransactionsOrPass(ctx, blocks[k].Hash); {
		case errors.Is(err, ethrpc.ErrNotFound):
		case err != nil:
			return common.Hash{}, 0, err
		case slices.Contains(hashes, hash):
			return blocks[k].Hash, 0, nil
		default:
			transactions += len(hashes)
			unsearched--
		}
	}
	return common.Hash{}, unsearched, nil
}
