// Package holdback is the part of an agent that stands between a chain's batcher and its node. It holds each new block
// back for a while, so that an invalid one can be replaced before it is posted.
//
// Only a block's age holds it back, unless the agent is replacing it.
// The proxy never asks Belay, so the chain posts whatever becomes of Belay.
package holdback

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/internal/agent/upstream"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
)

const (
	// maxBatchCalls bounds a batch of calls.
	maxBatchCalls = 1000
	noCeiling     = math.MaxUint64
	troubleStuck  = "no new block lasts for batcher.hold, so the batcher gets none"
)

// errStarting spares the batcher a head that seems to have gone back to genesis.
var errStarting = errors.New("the agent has just started, and has held no block for batcher.hold yet")

// Proxy serves a batcher. It has only the methods that a batcher needs, as any other might show a block that is held.
type Proxy struct {
	logger *slog.Logger
	now    func() time.Time
	// headers and node are the same node. The first verifies what it reads, and the second passes replies on as they are.
	headers      *ethrpc.Node
	node, rollup *upstream.Client
	server       *rpc.Server
	// ceiling is the highest block that is not being replaced.
	ceiling atomic.Uint64

	// turn has a token while ages or references are in use. That includes calls to the node, so that they apply in order.
	turn       chan struct{}
	ages       ages
	references references
	// last is the latest allowance, for the status.
	last atomic.Pointer[allowance]
}

// Open returns the proxy of an agent whose configuration has a batcher.
func Open(cfg *config.Agent, node *ethrpc.Node, logger *slog.Logger) (*Proxy, error) {
	return open(cfg, node, logger, time.Now)
}

func open(cfg *config.Agent, node *ethrpc.Node, logger *slog.Logger, now func() time.Time) (p *Proxy, err error) {
	p = &Proxy{
		logger: logger, now: now, headers: node, node: upstream.New(cfg.Node),
		server: rpc.NewServer(), turn: make(chan struct{}, 1), ages: ages{hold: cfg.Batcher.Hold},
	}
	p.last.Store(new(allowance))
	p.ceiling.Store(noCeiling)
	p.server.SetBatchLimits(maxBatchCalls, upstream.MaxBytes)
	err = errors.Join(p.server.RegisterName("eth", ethMethods{p}), p.server.RegisterName("miner", minerMethods{p}))
	if cfg.RollupNode != "" {
		p.rollup = upstream.New(cfg.RollupNode)
		err = errors.Join(err, p.server.RegisterName("optimism", rollupMethods{p}), p.server.RegisterName("admin", adminMethods{p}))
	}
	return p, err
}

// Close ends the proxy's connections.
func (p *Proxy) Close() {
	p.server.Stop()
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
	if _, err := p.allowed(ctx); (err == nil || errors.Is(err, errStarting)) && p.rollup != nil {
		_, _ = p.readSyncStatus(ctx)
	}
}

// Withhold keeps a block, and every higher one, from the batcher until [Proxy.StopWithholding].
func (p *Proxy) Withhold(number uint64) { p.ceiling.Store(number - 1) }

// StopWithholding leaves only their age to hold blocks back.
func (p *Proxy) StopWithholding() { p.ceiling.Store(noCeiling) }

// Report adds the proxy's part to the agent's status. It never waits.
func (p *Proxy) Report(status *agentlink.Status) {
	last := p.last.Load()
	if !last.starting {
		status.HeldBlocks = last.head - last.height
	}
	if last.stuck {
		status.Troubles = append(status.Troubles, troubleStuck)
	}
}

// allowed reads the node's head, and returns what the batcher may have of that branch.
func (p *Proxy) allowed(ctx context.Context) (allowed allowance, err error) {
	err = p.inTurn(ctx, func(ctx context.Context) error {
		head, err := p.headers.Head(ctx)
		if err != nil {
			return err
		}
		if err := p.ages.observe(head, p.now(), p.onBranch(ctx)); err != nil {
			return err
		}
		allowed = p.ages.allowed(p.now())
		allowed.height = min(allowed.height, p.ceiling.Load())
		if before := p.last.Swap(new(allowed)); allowed.stuck && !before.stuck {
			p.logger.Error(troubleStuck)
		}
		return nil
	})
	if allowed.starting {
		return allowed, errStarting
	}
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
