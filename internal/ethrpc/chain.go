// Package ethrpc reads a chain through standard Ethereum JSON-RPC, and verifies
// what it reads: chain IDs, header hashes, parent links and receipt roots.
//
// It knows nothing of safety, and decides nothing. An error means only that
// nothing was learned. Every wait and every reply is bounded.
//
// Heads, other headers and receipts each have their own connections, so that a
// rollback is never seen late because a large block is on the wire.
package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/internal/config"
)

var (
	// ErrWrongChain is wrapped when an endpoint serves another chain than the
	// configured one. Unlike other errors, it needs an operator.
	ErrWrongChain = errors.New("wrong chain")
	// ErrNotFound is wrapped when an endpoint says that it has no such block.
	ErrNotFound = errors.New("block not found")
	// ErrBadReply is wrapped when a reply cannot be parsed, or fails verification.
	ErrBadReply = errors.New("bad reply")
)

const (
	cachedHeaders = 1024
	// spareCheckTimeout keeps an absent spare from delaying a start.
	spareCheckTimeout = time.Second
)

// Chain reads one chain from its head endpoint and its spares. It is safe for
// concurrent use, and connects when first asked.
type Chain struct {
	config config.Chain
	logger *slog.Logger
	life   context.Context
	close  context.CancelFunc

	heads    *pool
	lastHead atomic.Pointer[decodedHead]

	// endpoints holds the head endpoint, then the spares.
	endpoints []*endpoint
	// preferred is the endpoint that last served a block, so that a dead one
	// costs one timeout rather than one for each block.
	preferred atomic.Int32
	headers   *lru.Cache[common.Hash, Header]
}

// endpoint is a node that serves block data.
type endpoint struct {
	headers, receipts *pool
	lacksRawReceipts  atomic.Bool
}

// New returns a reader of the chain. Close releases its connections.
func New(chain config.Chain, logger *slog.Logger) *Chain {
	c := &Chain{
		config:  chain,
		logger:  logger.With("chain", chain.ID.String()),
		headers: lru.NewCache[common.Hash, Header](cachedHeaders),
	}
	c.life, c.close = context.WithCancel(context.Background())
	for i, url := range append([]string{chain.RPC}, chain.Spares...) {
		d := dialer{url: url, chainID: chain.ID, near: new(atomic.Bool)}
		c.endpoints = append(c.endpoints, &endpoint{headers: newPool(c.life, d), receipts: newPool(c.life, d)})
		if i == 0 {
			d.tryWebSocket = true
			c.heads = newPool(c.life, d)
		}
	}
	return c
}

// Close ends every connection, and with them every call in progress.
func (c *Chain) Close() { c.close() }

// Verify checks that the head endpoint has the configured chain ID and anchor,
// and that no spare within reach serves another chain. An error that does not
// wrap [ErrWrongChain] means that the head endpoint could not say.
func (c *Chain) Verify(ctx context.Context) error {
	errs := make([]error, len(c.endpoints))
	var spares sync.WaitGroup
	for i := 1; i < len(c.endpoints); i++ {
		spares.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, spareCheckTimeout)
			defer cancel()
			if err := c.verifyAnchor(ctx, c.endpoints[i]); errors.Is(err, ErrWrongChain) {
				errs[i] = err
			}
		})
	}
	errs[0] = c.verifyAnchor(ctx, c.endpoints[0])
	spares.Wait()
	return errors.Join(errs...)
}

func (c *Chain) verifyAnchor(ctx context.Context, e *endpoint) error {
	anchor := c.config.Anchor
	header, err := e.headerAt(ctx, anchor.Number)
	switch {
	case err != nil:
		return fmt.Errorf("reading the anchor: %w", err)
	case header.Hash != anchor.Hash:
		return fmt.Errorf("%w: block %d at %s is %v, but the anchor is %v",
			ErrWrongChain, anchor.Number, e.headers.host(), header.Hash, anchor.Hash)
	case header.Time != anchor.Timestamp:
		return fmt.Errorf("%w: the anchor's timestamp is %d, but is configured as %d",
			ErrWrongChain, header.Time, anchor.Timestamp)
	}
	return nil
}

// fromAny returns what the first endpoint able to serve it gives.
func fromAny[T any](ctx context.Context, c *Chain, read func(*endpoint) (T, error)) (T, error) {
	var errs []error
	first := int(c.preferred.Load())
	for i := range c.endpoints {
		at := (first + i) % len(c.endpoints)
		result, err := read(c.endpoints[at])
		if err == nil {
			c.preferred.Store(int32(at))
			return result, nil
		}
		errs = append(errs, err)
		if ctx.Err() != nil {
			// The caller's patience may be shorter than our timeouts.
			c.preferred.Store(int32((at + 1) % len(c.endpoints)))
			break
		}
	}
	var none T
	return none, errors.Join(errs...)
}
