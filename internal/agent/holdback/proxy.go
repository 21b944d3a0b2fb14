// Package holdback is the part of an agent that stands between a chain's batcher and its node. It holds each new block
// back for a while, and knows the highest that it has released. So after a rollback it can say that the dropped blocks
// were never sent to settlement.
//
// Only a block's age holds it back, unless the agent is replacing it.
// The proxy never asks Belay, so the chain posts whatever becomes of Belay.
package holdback

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/internal/agent/upstream"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
)

const (
	// openAfter is how long anything but a block's age may keep the batcher waiting. The proxy then lets blocks through,
	// and reports a trouble, because a rollup that does not post in time loses its blocks.
	openAfter = time.Minute
	// maxBatchCalls bounds a batch of calls.
	maxBatchCalls = 1000
)

// Proxy serves a batcher. It has only the methods that a batcher needs, as any other might show a block that is held.
type Proxy struct {
	// soleSource is the operator's word, and bypassed is set once a posted block has shown it false.
	soleSource   bool
	bypassed     atomic.Bool
	bypassedPath string
	logger       *slog.Logger
	now          func() time.Time
	// headers and node are the same node. The first verifies what it reads, and the second passes replies on as they are.
	headers      *ethrpc.Node
	node, rollup *upstream.Client
	server       *rpc.Server
	released     *released

	// turn has a token while ages or references are in use. That includes calls to the node, so that they apply in order.
	turn       chan struct{}
	ages       ages
	references references
	// last is the latest allowance, for the status.
	last atomic.Pointer[allowance]
}

// Open returns the proxy of an agent whose configuration has a batcher. It locks the data folder until Close.
func Open(cfg *config.Agent, node *ethrpc.Node, logger *slog.Logger) (*Proxy, error) {
	return open(cfg, node, logger, time.Now)
}

func open(cfg *config.Agent, node *ethrpc.Node, logger *slog.Logger, now func() time.Time) (p *Proxy, err error) {
	p = &Proxy{
		soleSource: cfg.Batcher.SoleSource, logger: logger, now: now, headers: node, node: upstream.New(cfg.Node),
		server: rpc.NewServer(), turn: make(chan struct{}, 1), ages: ages{hold: cfg.Batcher.Hold},
		bypassedPath: filepath.Join(cfg.DataDir, bypassedFile),
	}
	p.last.Store(new(allowance))
	p.loadBypassed()
	p.server.SetBatchLimits(maxBatchCalls, upstream.MaxBytes)
	err = errors.Join(p.server.RegisterName("eth", ethMethods{p}), p.server.RegisterName("miner", minerMethods{p}))
	if cfg.RollupNode != "" {
		p.rollup = upstream.New(cfg.RollupNode)
		err = errors.Join(err, p.server.RegisterName("optimism", rollupMethods{p}), p.server.RegisterName("admin", adminMethods{p}))
	}
	if err != nil {
		return nil, err
	}
	if p.released, err = openReleased(cfg.DataDir, logger, now); err != nil {
		return nil, err
	}
	return p, nil
}

// Close ends the proxy's connections. It releases no further block.
func (p *Proxy) Close() {
	p.server.Stop()
	p.released.close()
	p.node.Close()
	p.rollup.Close()
}

// ServeHTTP serves JSON-RPC, over HTTP or a WebSocket.
func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") != "" {
		p.serveSocket(w, r)
	} else {
		p.server.ServeHTTP(w, r)
	}
}

// Observe starts the age of the node's newest blocks. Call it whenever the head changes.
// A failure only makes them seem younger, as each of the batcher's calls looks again.
func (p *Proxy) Observe(ctx context.Context) {
	if _, err := p.allowed(ctx); err == nil && p.rollup != nil {
		_, _ = p.readSyncStatus(ctx)
	}
}

// Withhold keeps a block, and every higher one, from the batcher until [Proxy.StopWithholding].
// It reports whether the batcher is known never to have had them.
func (p *Proxy) Withhold(number, timestamp uint64) (unsent bool) {
	p.released.limit(number - 1)
	return p.word().Excludes(number, timestamp, p.now())
}

// StopWithholding leaves only their age to hold blocks back.
func (p *Proxy) StopWithholding() { p.released.limit(noCeiling) }

// Report adds the proxy's part to the agent's status. It never waits.
func (p *Proxy) Report(status *agentlink.Status) {
	if status.Released = p.word(); p.bypassed.Load() {
		status.Troubles = append(status.Troubles, troubleBypassed)
	}
	last := p.last.Load()
	status.HeldBlocks = last.head - last.height
	if last.opened {
		status.Troubles = append(status.Troubles, troubleOpened)
	}
	if err := p.released.failure.Load(); err != nil {
		status.Troubles = append(status.Troubles, fmt.Sprintf("%s: %.300v", troubleUnsaved, err))
	}
}

const (
	troubleOpened   = "no new block lasts for batcher.hold, so the batcher gets them all at once"
	troubleBypassed = "a block was posted that it never released, so its sole_source is false. " +
		"Turn that off; or mend the batcher, delete the agent's file " + bypassedFile + ", and restart it"
	troubleUnsaved = "the height that the batcher has had cannot be saved"
)

// allowed reads the node's head, and returns what the batcher may have of that branch.
func (p *Proxy) allowed(ctx context.Context) (allowed allowance, err error) {
	err = p.inTurn(ctx, func(ctx context.Context) error {
		head, err := p.headers.Head(ctx)
		if err != nil {
			return err
		}
		p.released.begin(head)
		if err := p.ages.observe(head, p.now(), p.onBranch(ctx)); err != nil {
			return err
		}
		allowed = p.ages.allowed(p.now(), p.released.height.Load())
		allowed.height = min(allowed.height, p.released.ceiling.Load())
		if before := p.last.Swap(new(allowed)); allowed.opened && !before.opened {
			p.logger.Error(troubleOpened)
		}
		return nil
	})
	return allowed, err
}

// inTurn gives the batcher a plain error, and not the node's code, which would be about another call than its own.
func (p *Proxy) inTurn(ctx context.Context, use func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, upstream.Timeout)
	defer cancel()
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := use(ctx); err != nil {
		return fmt.Errorf("reading %s: %v", p.headers.Name(), err)
	}
	return nil
}

func (p *Proxy) onBranch(ctx context.Context) onBranch {
	return func(block blockID) (bool, error) {
		header, err := p.headers.HeaderAt(ctx, block.Number)
		return header.Hash == block.Hash, err
	}
}
