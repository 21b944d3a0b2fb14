package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
)

const (
	// searchBlocks is how far below its anchor settlement is searched for a batch of unknown
	// age. It is several hours of a chain like Ethereum.
	searchBlocks  = 2000
	blocksPerStep = 50
	readsAtOnce   = 4
	// highestBlock is far beyond any chain. A node calls a number of 64 bits an error, and not a block that it lacks.
	highestBlock = 1 << 62
)

// posted is a batch, and the number of the settlement block that holds it.
type posted struct {
	ethrpc.Batch
	in uint64
}

func (b *posted) last() uint64 { return b.First + uint64(len(b.Hashes)) - 1 }

func (b *posted) parent() api.Block { return api.Block{Number: b.First - 1, Hash: b.Parent} }

// continues reports whether the batch has a child of a block. A cluster that is anchored there takes it from that child on.
func (b *posted) continues(anchor api.Block) bool {
	if anchor.Number < b.First {
		return b.parent() == anchor
	}
	return anchor.Number < b.last() && b.Hashes[anchor.Number-b.First] == anchor.Hash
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
		group.Go(func() (err error) { found[i], err = s.batchesIn(ctx, header); return err })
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

// batchesIn reads a block once for each chain, if its batches do not fit in the memory for one reply.
func (s *settlementReader) batchesIn(ctx context.Context, header ethrpc.Header) ([]ethrpc.Batch, error) {
	if all, err := s.Batches(ctx, header, s.inbox); !errors.Is(err, ethrpc.ErrOversize) {
		return all, err
	}
	var all []ethrpc.Batch
	oneOfEach, err := s.SomeBatches(ctx, header, s.inbox, func(message.ChainID) int { return 1 })
	for _, first := range oneOfEach {
		some, err := s.SomeBatches(ctx, header, s.inbox, onlyOf(first.ChainID))
		if err != nil {
			return nil, err
		}
		all = append(all, some...)
	}
	return all, err
}

// onlyOf wants all of one chain's hashes, and none of another's.
func onlyOf(chain message.ChainID) func(message.ChainID) int {
	wanted := map[message.ChainID]int{chain: math.MaxInt}
	return func(id message.ChainID) int { return wanted[id] }
}

// readEnough reads further back if need be, and reports whether it had read enough already: searchBlocks
// below a block, and down to a time. It reads only so much at once, since what it finds may change what is asked.
func (s *settlementReader) readEnough(ctx context.Context, below, untilTime uint64) (had bool, err error) {
	lowest := below - min(below, searchBlocks)
	enough := func() bool { return s.oldest.Number == 0 || s.oldest.Number <= lowest && s.oldest.Time < untilTime }
	had = enough()
	for from := s.oldest.Number; err == nil && !enough() && (s.oldest.Number > lowest || from-s.oldest.Number < searchBlocks); {
		err = s.readOlder(ctx, 0)
	}
	return had, err
}

// firstAt returns the first block that is no earlier than a time, or the oldest that has been read if that comes first.
func (s *settlementReader) firstAt(ctx context.Context, time uint64) (uint64, error) {
	// The nodes may have dropped their oldest blocks, so this goes down in growing steps, and bisects only the last.
	low, high := uint64(0), s.oldest.Number
	for step := uint64(1); low+1 < high; step = min(2*step, highestBlock) {
		probe := high - min(step, (high-low)/2)
		header, err := s.AgreedAt(ctx, probe)
		switch {
		case errors.Is(err, ethrpc.ErrNotFound), err == nil && header.Time < time:
			low = probe
		case err == nil:
			high = probe
		default:
			return 0, err
		}
	}
	if low > 0 { // If that is one which they have dropped, nothing shows that it was earlier.
		if _, err := s.AgreedAt(ctx, low); err != nil {
			return 0, fmt.Errorf("settlement's block %d: %w", low, err)
		}
	}
	return high, nil
}

// readForward passes on the batches from a block up to the oldest that has been read, a few blocks at a time. It keeps none.
func (s *settlementReader) readForward(ctx context.Context, from uint64, take func(newestFirst map[message.ChainID][]posted) error) error {
	for next := from; next < s.oldest.Number; next += blocksPerStep {
		if (next-from)%searchBlocks == 0 {
			s.logger.Info("checking the chains' older batches", "block", next, "until", s.oldest.Number)
		}
		above, err := s.AgreedAt(ctx, min(next+blocksPerStep, s.oldest.Number))
		part := settlementReader{Chain: s.Chain, inbox: s.inbox, batches: map[message.ChainID][]posted{}}
		var headers []ethrpc.Header
		if err == nil {
			headers, err = s.Ancestors(ctx, above, int(above.Number-next))
		}
		if err == nil {
			err = part.read(ctx, headers)
		}
		if err != nil {
			return fmt.Errorf("reading settlement from block %d: %w", next, err)
		}
		if err := take(part.batches); err != nil {
			return err
		}
	}
	return nil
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
