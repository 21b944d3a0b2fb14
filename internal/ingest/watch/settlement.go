package watch

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

const (
	// A record has at most this many settlement blocks, and this many posted blocks: of all chains, and of one.
	// Even with a batch for each block, that fits in the agreed log.
	maxRecordSettlementBlocks = 256
	maxRecordPostedBlocks     = 32768
	maxChainPostedBlocks      = 16384
	// maxCachedBlocks bounds the cache of batches, to about 16 MB of hashes.
	maxCachedBlocks = 1 << 19
	// unreadTimeout keeps one chain's old batches from delaying settlement's new blocks for long.
	unreadTimeout = 2 * time.Second
	// readAtOnce blocks are fetched side by side while catching up.
	readAtOnce = 16
)

// Settlement returns a watcher of the settlement chain.
func Settlement(shared *Shared, from *ethrpc.Chain, logger *slog.Logger) *Watcher {
	s := &settlementSubject{failures: lru.NewBasicLRU[common.Hash, int](maxRecordSettlementBlocks), batches: map[common.Hash][]ethrpc.Batch{}}
	s.Watcher = newWatcher(shared, from, logger, verdict.OfSettlement, s)
	s.settlement = s.Watcher
	return s.Watcher
}

type settlementSubject struct {
	*Watcher
	// batches spares a second fetch while a report waits for its turn.
	batches map[common.Hash][]ethrpc.Batch
	// cachedBlocks counts the posted blocks in batches.
	cachedBlocks int
	// failures counts the failed fetches of each block, so that a node gets longer to serve a huge one.
	failures lru.BasicLRU[common.Hash, int]
	// lastRead is the chain whose unread batches were read last.
	lastRead int
}

func (*settlementSubject) upToDate(state *safety.State, r *verdict.Reading) bool {
	head, final, _ := state.SettlementHeads()
	_, unread := nextUnread(state, 0)
	return r.Tip == head && r.Finalized <= final.Number && !state.SettlementStale() && !unread
}

func (s *settlementSubject) rule(gate *verdict.Gate, state *safety.State, now time.Time) verdict.Ruling {
	s.recording.Store(false)
	return gate.Settlement(state, s.Nodes(), now)
}

// complete gives the record's blocks their batches, and leaves out those that do not fit or cannot be read.
// With no record, it reports batches that the core has yet to get.
func (s *settlementSubject) complete(ctx context.Context, state *safety.State, ruled safety.Record) (safety.Record, error) {
	record, news := ruled.(*safety.Settlement)
	if !news {
		return s.postings(ctx, state)
	}
	shown, posted := record.Blocks[:min(len(record.Blocks), maxRecordSettlementBlocks)], 0
	record.Blocks = nil
	for k, next := range shown {
		if k%readAtOnce == 0 && len(shown)-k >= readAtOnce {
			s.readAhead(ctx, shown[k:k+readAtOnce], state.Network().Inbox)
		}
		batches, err := s.batchesIn(ctx, state, next.Hash)
		if err != nil && len(record.Blocks) == 0 && record.Replaces == record.Finalized {
			return nil, err // A reorganization, finality, or the blocks so far, would not wait for this one.
		}
		if posted += countPosted(batches); err != nil || posted > maxRecordPostedBlocks && len(record.Blocks) > 0 {
			break
		}
		record.Blocks = append(record.Blocks, fit(next.Hash, batches))
	}
	s.recording.Store(len(record.Blocks) > 0 || record.Replaces != api.Block{})
	return record, nil
}

func countPosted(batches []safety.Batch) (blocks int) {
	for _, batch := range batches {
		blocks += len(batch.Hashes)
	}
	return blocks
}

// fit returns a settlement block that fits in a record. The chains that posted
// most are left out, so that one which posts without measure delays only itself.
func fit(hash common.Hash, batches []safety.Batch) safety.SettlementBlock {
	block, posted, total := safety.SettlementBlock{Hash: hash}, map[uint32]int{}, countPosted(batches)
	for _, batch := range batches {
		posted[batch.Chain] += len(batch.Hashes)
	}
	mostFirst := func(a, b uint32) int { return cmp.Or(cmp.Compare(posted[b], posted[a]), cmp.Compare(a, b)) }
	for _, chain := range slices.SortedFunc(maps.Keys(posted), mostFirst) {
		if total > maxRecordPostedBlocks || posted[chain] > maxChainPostedBlocks {
			block.Omitted, total = append(block.Omitted, chain), total-posted[chain]
		}
	}
	block.Batches = slices.DeleteFunc(batches, func(b safety.Batch) bool { return slices.Contains(block.Omitted, b.Chain) })
	return block
}

// nextUnread returns the first chain after one, going round, of which the core wants batches.
func nextUnread(state *safety.State, after int) (chain int, found bool) {
	chains := len(state.Network().Chains)
	for k := range chains {
		chain = (after + 1 + k) % chains
		if _, _, wanted := state.Chain(chain).Unread(); wanted {
			return chain, true
		}
	}
	return 0, false
}

// postings returns the next batches that the core wants, or nil. The chains take turns.
func (s *settlementSubject) postings(ctx context.Context, state *safety.State) (safety.Record, error) {
	chain, found := nextUnread(state, s.lastRead)
	if !found {
		return nil, nil
	}
	s.lastRead = chain
	in, skip, _ := state.Chain(chain).Unread()
	ctx, cancel := context.WithTimeout(ctx, unreadTimeout)
	defer cancel()
	batches, err := s.batchesIn(ctx, state, in.Hash)
	if err != nil {
		return nil, err
	}
	batches = slices.DeleteFunc(batches, func(b safety.Batch) bool { return int(b.Chain) != chain })
	record, posted := &safety.Postings{Chain: uint32(chain), In: in, Skipped: skip}, 0
	for _, batch := range batches[min(skip, uint64(len(batches))):] {
		if posted += len(batch.Hashes); posted > maxChainPostedBlocks {
			record.More = true
			break
		}
		record.Batches = append(record.Batches, batch)
	}
	return record, nil
}

// batchesIn returns a settlement block's batches of the network's chains.
// One that is too long for a record is cut into several.
func (s *settlementSubject) batchesIn(ctx context.Context, state *safety.State, hash common.Hash) (batches []safety.Batch, err error) {
	if err := s.fetch(ctx, hash, state.Network().Inbox); err != nil {
		return nil, err
	}
	for _, whole := range s.batches[hash] {
		index, known := state.IndexOf(whole.ChainID)
		if !known {
			continue
		}
		first, parent := whole.First, whole.Parent
		for hashes := range slices.Chunk(whole.Hashes, maxChainPostedBlocks) {
			batches = append(batches, safety.Batch{Chain: uint32(index), First: first, Parent: parent, Hashes: hashes})
			first, parent = first+uint64(len(hashes)), hashes[len(hashes)-1]
		}
	}
	return batches, nil
}

// fetch puts a settlement block's batches in the cache.
func (s *settlementSubject) fetch(ctx context.Context, hash common.Hash, inbox common.Address) error {
	if _, cached := s.batches[hash]; cached {
		return nil
	}
	failures, _ := s.failures.Get(hash)
	batches, err := s.read(ethrpc.WithProgress(ctx, &ethrpc.Progress{Failures: failures}), hash, inbox)
	if err != nil {
		s.failures.Add(hash, failures+1)
		return err
	}
	s.keep(hash, batches)
	return nil
}

// readAhead only saves time. It tries each block once, and leaves any that is slow or large to fetch.
func (s *settlementSubject) readAhead(ctx context.Context, blocks []safety.SettlementBlock, inbox common.Address) {
	ctx, cancel := context.WithTimeout(ctx, unreadTimeout)
	defer cancel()
	var reading sync.WaitGroup
	var keeping sync.Mutex
	for _, b := range blocks {
		if s.failures.Contains(b.Hash) {
			continue
		}
		s.failures.Add(b.Hash, 0)
		reading.Go(func() {
			batches, err := s.read(ctx, b.Hash, inbox)
			keeping.Lock()
			defer keeping.Unlock()
			if err == nil && sizeOf(batches) <= maxCachedBlocks/readAtOnce {
				s.keep(b.Hash, batches)
			}
		})
	}
	reading.Wait()
}

func (s *settlementSubject) read(ctx context.Context, hash common.Hash, inbox common.Address) ([]ethrpc.Batch, error) {
	header, err := s.source.Header(ctx, hash)
	if err != nil {
		return nil, err
	}
	return s.source.Batches(ctx, header, inbox)
}

func (s *settlementSubject) keep(hash common.Hash, batches []ethrpc.Batch) {
	s.fetched.note()
	if s.cachedBlocks > maxCachedBlocks || len(s.batches) > 2*maxRecordSettlementBlocks {
		clear(s.batches)
		s.cachedBlocks = 0
	}
	s.batches[hash] = batches
	s.cachedBlocks += sizeOf(batches)
}

func sizeOf(batches []ethrpc.Batch) (blocks int) {
	for _, batch := range batches {
		blocks += 1 + len(batch.Hashes)
	}
	return blocks
}
