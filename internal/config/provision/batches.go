package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
)

const (
	// searchBlocks is how far below its finalized block settlement is searched for a batch of unknown
	// age. It is several hours of a chain like Ethereum.
	searchBlocks  = 2000
	blocksPerStep = 50
	readsAtOnce   = 4
	neverPosted   = math.MaxUint64
	// highestBlock is far beyond any chain. A node calls a number of 64 bits an error, and not a block that it lacks.
	highestBlock = 1 << 62
)

// posted is a batch, and the number of the settlement block that holds it.
type posted struct {
	ethrpc.Batch
	in uint64
}

func (b *posted) last() uint64 { return b.First + uint64(len(b.Hashes)) - 1 }

// since returns the settlement block before the batch's, or neverPosted if there is no batch.
func (b *posted) since() uint64 {
	if b == nil {
		return neverPosted
	}
	return b.in - 1
}

// settlementReader reads settlement's batches backward from its head, as far as they are wanted.
type settlementReader struct {
	*ethrpc.Chain
	inbox  common.Address
	logger *slog.Logger
	final  ethrpc.Header
	// batches has each chain's, newest first, down to those of the block oldest.
	batches map[message.ChainID][]posted
	oldest  ethrpc.Header
}

// readSettlement returns a reader, which the caller must close.
func readSettlement(ctx context.Context, settlement config.Settlement, logger *slog.Logger) (_ *settlementReader, err error) {
	s := &settlementReader{Chain: ethrpc.New(settlement.Chain, logger), inbox: settlement.Inbox, logger: logger, batches: map[message.ChainID][]posted{}}
	var head ethrpc.Header
	if s.final, err = s.Concurred(ctx, (*ethrpc.Node).Finalized); err == nil {
		head, err = s.Concurred(ctx, (*ethrpc.Node).Head)
	}
	if err == nil {
		err = s.read(ctx, []ethrpc.Header{head})
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("asking settlement for its head and its finalized block: %w", err)
	}
	return s, nil
}

// readOlder reads some more blocks, but none below a number.
func (s *settlementReader) readOlder(ctx context.Context, lowest uint64) error {
	if s.oldest.Number%searchBlocks < blocksPerStep && s.oldest.Number > searchBlocks {
		s.logger.Info("reading settlement's batches", "block", s.oldest.Number)
	}
	headers, err := s.Ancestors(ctx, s.oldest, int(min(blocksPerStep, s.oldest.Number-lowest)))
	if err == nil {
		err = s.read(ctx, headers)
	}
	if err != nil {
		return fmt.Errorf("reading settlement below block %d: %w", s.oldest.Number, err)
	}
	return nil
}

func (s *settlementReader) read(ctx context.Context, newestFirst []ethrpc.Header) error {
	found := make([][]ethrpc.Batch, len(newestFirst))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i, header := range newestFirst {
		group.Go(func() (err error) { found[i], err = s.Batches(ctx, header, s.inbox); return err })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, header := range newestFirst {
		for _, batch := range slices.Backward(found[i]) {
			if batch.First > 0 && batch.First < highestBlock && header.Number > 0 { // Nothing comes before a genesis.
				s.batches[batch.ChainID] = append(s.batches[batch.ChainID], posted{batch, header.Number})
			}
		}
		s.oldest = header
	}
	return nil
}

// poster compares a chain's batches with what its nodes show.
type poster struct {
	*ethrpc.Chain
	settlement *settlementReader
}

// findBatch returns the chain's newest batch that is wanted, or else the oldest that it saw, or nil. It goes back
// for searchBlocks, and on to a time if that is earlier. It sees only those blocks of a batch that the chain still has.
func (p poster) findBatch(ctx context.Context, untilTime uint64, wanted func(posted) bool) (oldest *posted, err error) {
	s, id := p.settlement, p.Nodes().Config.ID
	for k := 0; ; k++ {
		for k == len(s.batches[id]) {
			if s.oldest.Number == 0 || s.oldest.Number+searchBlocks <= s.final.Number && s.oldest.Time < untilTime {
				return oldest, nil
			}
			if err := s.readOlder(ctx, 0); err != nil {
				return nil, err
			}
		}
		batch := s.batches[id][k]
		if batch.Hashes, err = p.stillShown(ctx, batch.Batch); err != nil {
			return nil, err
		}
		if len(batch.Hashes) > 0 {
			if oldest = &batch; wanted(batch) {
				return oldest, nil
			}
		}
	}
}

// firstBatchAbove finds the batch that posts the child of a block. If there is none yet, it finds the one that posts the block.
func (p poster) firstBatchAbove(ctx context.Context, number, time uint64) (*posted, error) {
	first, err := p.findBatch(ctx, time, func(b posted) bool { return b.First <= number+1 })
	if first == nil || err != nil {
		return nil, err
	}
	child, err := p.AgreedAt(ctx, number+1)
	if errors.Is(err, ethrpc.ErrNotFound) {
		return first, nil
	}
	// That batch may be a repeat, which settles nothing. The one that counts is the oldest, and is no older than the child.
	s := p.settlement
	for err == nil && s.oldest.Number > 0 && s.oldest.Time >= child.Time {
		err = s.readOlder(ctx, 0)
	}
	for _, b := range s.batches[p.Nodes().Config.ID] {
		if k := child.Number - b.First; b.in < first.in && k < uint64(len(b.Hashes)) && b.Hashes[k] == child.Hash {
			first = &b
		}
	}
	return first, err
}

// stillShown returns the first hashes of a batch, as far as the chain's nodes show them. Any after those were invalid, or ignored.
func (p poster) stillShown(ctx context.Context, batch ethrpc.Batch) ([]common.Hash, error) {
	var failure error
	gone := func(i int) bool {
		header, err := p.AgreedAt(ctx, batch.First+uint64(i))
		if err != nil && !errors.Is(err, ethrpc.ErrNotFound) {
			failure = err
		}
		return header.Hash != batch.Hashes[i]
	}
	if !gone(len(batch.Hashes) - 1) {
		return batch.Hashes, nil
	}
	shown := sort.Search(len(batch.Hashes)-1, gone)
	return batch.Hashes[:shown], failure
}

// walkBack visits a header and so many of its ancestors, newest first, until visit is done or fails.
func walkBack(ctx context.Context, chain *ethrpc.Chain, from ethrpc.Header, blocks uint64, visit func(ethrpc.Header) (done bool, err error)) error {
	for headers := []ethrpc.Header{from}; ; {
		for _, header := range headers {
			if done, err := visit(header); done || err != nil {
				return err
			}
		}
		last := headers[len(headers)-1]
		if last.Number == 0 || from.Number-last.Number >= blocks {
			return nil
		}
		var err error
		if headers, err = chain.Ancestors(ctx, last, int(min(blocksPerStep, blocks-(from.Number-last.Number)))); err != nil {
			return err
		}
	}
}
