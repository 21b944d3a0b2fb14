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
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/base/budget"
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
	// ErrOversize is wrapped when enough nodes to agree give a block more logs than the limit, or more than memory can ever hold.
	ErrOversize = errors.New("the block is too large for tuning.max_block_logs or limits.memory_mb")

	// errFalse marks a whole and well-formed reply that the block's hash contradicts.
	errFalse = fmt.Errorf("%w, with false data", ErrBadReply)
	// errTooManyLogs is one node's word for [ErrOversize].
	errTooManyLogs = errors.New("it sends too many logs")
)

const cachedHeaders = 1024

// Chain reads one chain through its nodes. What can be verified by its hash is read from
// whichever node serves it. What cannot, such as the head, is read from each [Node].
// A Chain is safe for concurrent use, and connects when first asked.
type Chain struct {
	logger *slog.Logger
	life   context.Context
	close  context.CancelFunc

	nodes      atomic.Pointer[NodeSet]
	agent      atomic.Pointer[agentlink.Client]
	limits     *Limits
	headers    *lru.Cache[common.Hash, Header]
	rawHeaders RawHeaders
	onHead     atomic.Pointer[func(Header)]
	// turn moves the reads by hash from node to node.
	turn atomic.Uint32
	// spooling has a token while a block's logs are read through a [spool].
	spooling chan struct{}
	// spooledBytes is what its spools take of the disk.
	spooledBytes atomic.Int64
	// memory has all the accounts of the chain and of its nodes.
	memory *budget.Group
	// copies is the memory for other validators' copies of its blocks, and streams for its agents' receipts.
	copies, streams *budget.Account
	// headerTime is the usual wait for a header.
	headerTime estimate
	usualReceipts
	agentConduct agentConduct
	drafts       drafts
}

// NodeSet is a chain's configuration, with a [Node] for each of its URLs. It is immutable.
type NodeSet struct {
	Config config.Chain
	Nodes  []*Node
	// Safe has a node for each of [config.Chain.SafeURLs]. Some may be among Nodes too.
	Safe []*Node
}

// New returns a reader of the chain, with the default limits to itself. Close releases its connections.
func New(chain config.Chain, logger *slog.Logger) *Chain {
	return NewLimits(config.Tuning{}, config.Limits{}.NodeBytes()).New(chain, logger)
}

// New returns a reader of the chain that keeps to the limits. Close releases its connections.
func (l *Limits) New(chain config.Chain, logger *slog.Logger) *Chain {
	c := &Chain{
		limits:   l,
		logger:   logger.With("chain", chain.ID.String()),
		headers:  lru.NewCache[common.Hash, Header](cachedHeaders),
		spooling: make(chan struct{}, 1),
		memory:   l.replies.Group(),
	}
	c.copies, c.streams = c.memory.Open(), c.memory.Open()
	c.life, c.close = context.WithCancel(context.Background())
	l.chains.Add(1)
	c.nodes.Store(new(NodeSet))
	c.turn.Store(rand.Uint32()) // so that validators don't move in step
	c.Reconfigure(chain)
	return c
}

// Nodes returns the chain's present nodes.
func (c *Chain) Nodes() *NodeSet { return c.nodes.Load() }

// Reconfigure changes the chain's nodes. One whose URL stays keeps its connections.
// Only one goroutine may call it.
func (c *Chain) Reconfigure(chain config.Chain) {
	old, next := c.Nodes().Nodes, &NodeSet{Config: chain}
	for _, url := range chain.URLs() {
		if k := slices.IndexFunc(old, func(n *Node) bool { return n.heads.url == url }); k >= 0 {
			next.Nodes = append(next.Nodes, old[k])
		} else {
			next.Nodes = append(next.Nodes, c.newNode(dialer{url: url, chainID: chain.ID}))
		}
	}
	oldSafe := c.Nodes().Safe
	next.Safe = c.safeNodes(chain, next.Nodes, oldSafe)
	c.nodes.Store(next)
	c.setAgent(chain)
	for _, n := range slices.Concat(old, oldSafe) {
		if !slices.Contains(next.Nodes, n) && !slices.Contains(next.Safe, n) {
			n.close()
		}
	}
}

// OnHead has a function called whenever a node shows another head than it did before. It must not block.
func (c *Chain) OnHead(f func(Header)) { c.onHead.Store(&f) }

// Close ends every connection, and with them every call in progress.
func (c *Chain) Close() {
	if c.life.Err() == nil {
		c.limits.chains.Add(-1)
	}
	c.close()
	c.setAgent(config.Chain{})
}

// Verify checks that enough nodes to agree have the configured chain ID and anchor. Its
// error wraps [ErrWrongChain] if so many have another that the rest can never agree.
func (c *Chain) Verify(ctx context.Context) error {
	set := c.Nodes()
	results := make(chan error, len(set.Nodes))
	for _, n := range set.Nodes {
		go func() { results <- n.Verify(ctx, set.Config.Anchor) }()
	}
	var wrong, silent []error
	for right := 0; right+len(wrong)+len(silent) < len(set.Nodes); {
		switch err := <-results; {
		case errors.Is(err, ErrWrongChain):
			wrong = append(wrong, err)
		case err != nil:
			silent = append(silent, err)
		default:
			if right++; right == set.Config.MustAgree() {
				return nil
			}
		}
	}
	if len(set.Nodes)-len(wrong) < set.Config.MustAgree() {
		return errors.Join(wrong...)
	}
	return errors.Join(silent...)
}
