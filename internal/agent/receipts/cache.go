// Package receipts is the part of an agent that reads each block's receipts once, and serves them to every validator
// in the compact form. They come from the node, or from a sequencer that pushes them as it executes.
//
// Nothing is verified here, since each validator checks what it gets against the block's header.
package receipts

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/ethrpc"
)

const (
	// keptFor is how long a whole block stays. By then a validator has read it, and any other has stepped in.
	keptFor = 5 * time.Second
	// One that has yet to be sent for both its hashings stays unreadTimes as long. The second waits behind a burst, and
	// validators that are behind can least afford a slower read.
	hashings, unreadTimes = 2, 12
	// maxBytes bounds the frames that are kept. It has room for two blocks of a million logs.
	maxBytes = 512 << 20
	// frameOverheadBytes covers a frame's place in its block's list, as that grows.
	frameOverheadBytes = 128
	// maxFilling bounds the blocks that are arriving, and blockTimeout how long one may take to arrive or to be sent.
	maxFilling   = 64
	blockTimeout = time.Minute
	// sealWait is how long a published block waits for its sequencer's push to name it, before the node is asked.
	sealWait = 50 * time.Millisecond
)

var (
	errBusy   = errors.New("too many blocks are being read")
	errNoRoom = errors.New("the receipts do not fit in the agent's memory")
)

// Cache has the receipts of a chain's newest blocks, and of those lately asked for.
type Cache struct {
	life     context.Context
	source   *ethrpc.Chain
	maxBytes int
	keptFor  time.Duration
	// lastDraft is the latest push to begin.
	lastDraft latest.Value[agentlink.Draft]
	lastHead  atomic.Uint64

	mu sync.Mutex
	// blocks has all that take memory. byHash has those whose hashes are known.
	blocks         map[*block]struct{}
	byHash         map[common.Hash]*block
	bytes, filling int
}

// New returns a cache, whose reads end with life.
func New(life context.Context, source *ethrpc.Chain) *Cache {
	return &Cache{
		life: life, source: source, maxBytes: maxBytes, keptFor: keptFor,
		blocks: map[*block]struct{}{}, byHash: map[common.Hash]*block{},
	}
}

// Prefetch is given each new head in turn, and begins to read it, as validators are about to ask for it. A lower head
// than the last is nearly always the block that the chain has rewound to, which they have read.
func (c *Cache) Prefetch(header ethrpc.Header) {
	if header.Number >= c.lastHead.Swap(header.Number) {
		_, _ = c.find(c.life, header.Hash)
	}
}

// Serve adds the paths at which validators get receipts.
func (c *Cache) Serve(paths *http.ServeMux) {
	paths.HandleFunc("GET "+agentlink.DraftsPath, c.announceDrafts)
	paths.HandleFunc("GET "+agentlink.DraftsPath+"/{id}", c.sendDraft)
	paths.HandleFunc("GET "+agentlink.LogsPath+"{hash}", c.sendLogs)
	paths.HandleFunc("GET "+agentlink.ReceiptsPath+"{hash}", func(w http.ResponseWriter, r *http.Request) {
		b, err := c.find(r.Context(), common.HexToHash(r.PathValue("hash")))
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		b.send(r.Context(), w)
	})
}

// find returns a block that is whole or arriving. It starts a read of the node if it must.
func (c *Cache) find(ctx context.Context, hash common.Hash) (*block, error) {
	if b, _ := c.lookUp(hash, common.Hash{}); b != nil {
		return b, nil
	}
	header, err := c.source.Header(ctx, hash)
	if err != nil {
		return nil, err
	}
	if _, candidate := c.lookUp(hash, header.Parent); candidate != nil {
		select {
		case <-candidate.named:
		case <-time.After(sealWait):
		}
	}
	return c.fetch(header)
}

// lookUp returns the block with a hash, or else a push that may turn out to be it.
func (c *Cache) lookUp(hash, parent common.Hash) (found, candidate *block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b := c.byHash[hash]; b != nil {
		return b, nil
	}
	for b := range c.blocks {
		if b.named != nil && b.hash == (common.Hash{}) && b.draft.Parent == parent {
			return nil, b
		}
	}
	return nil, nil
}

// fetch begins to read a block from the node, unless it is there by now. The read outlives the validator that asked first.
func (c *Cache) fetch(header ethrpc.Header) (*block, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b := c.byHash[header.Hash]; b != nil {
		return b, nil
	}
	b := &block{cache: c, hash: header.Hash}
	if err := c.admit(b); err != nil {
		return nil, err
	}
	c.byHash[b.hash] = b
	go c.fill(b, func(frames io.Writer) error {
		ctx, cancel := context.WithTimeout(c.life, blockTimeout)
		defer cancel()
		return c.source.CompactReceipts(ctx, header, frames)
	})
	return b, nil
}

// admit must be followed by fill. The caller holds the lock.
func (c *Cache) admit(b *block) error {
	if c.filling == maxFilling {
		return errBusy
	}
	c.filling++
	b.admitted = time.Now()
	c.blocks[b] = struct{}{}
	return nil
}

// fill takes in a block's frames. One that fails is forgotten at once, so that the next request tries the node.
func (c *Cache) fill(b *block, write func(frames io.Writer) error) {
	err := write(b)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.filling--
	if b.end(err); err != nil {
		c.forget(b)
		return
	}
	timesLeft := unreadTimes
	b.expiry = time.AfterFunc(c.keptFor, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if timesLeft--; timesLeft > 0 && b.asks.Load() < hashings {
			b.expiry.Reset(c.keptFor)
			return
		}
		c.forget(b)
	})
}

// reserve finds room for more of a block, if need be by forgetting whole ones early.
func (c *Cache) reserve(b *block, bytes int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytes+bytes > c.maxBytes {
		for _, other := range slices.SortedFunc(maps.Keys(c.blocks), leastNeededFirst) {
			if c.bytes+bytes > c.maxBytes && other.expiry != nil && other.expiry.Stop() {
				c.forget(other)
			}
		}
	}
	if c.bytes+bytes > c.maxBytes {
		return errNoRoom
	}
	c.bytes, b.bytes = c.bytes+bytes, b.bytes+bytes
	return nil
}

// leastNeededFirst puts the blocks that have been sent for both hashings first, and then the oldest.
func leastNeededFirst(a, b *block) int {
	return cmp.Or(cmp.Compare(min(b.asks.Load(), hashings), min(a.asks.Load(), hashings)), a.admitted.Compare(b.admitted))
}

// forget is called with the lock held. Whoever is being sent the block still gets it.
func (c *Cache) forget(b *block) {
	c.bytes -= b.bytes
	delete(c.blocks, b)
	if c.byHash[b.hash] == b {
		delete(c.byHash, b.hash)
	}
}
