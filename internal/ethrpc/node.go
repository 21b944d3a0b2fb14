package ethrpc

import (
	"context"
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"

	"github.com/meridian-network/belay/internal/config"
)

// Node is one of a chain's nodes.
type Node struct {
	chain *Chain
	id    uint32
	life  context.Context
	close context.CancelFunc

	heads, headers, receipts *pool
	// lookups is for clients' questions about transactions, which must not take the others' connections.
	lookups          *pool
	lastHead         atomic.Pointer[decodedHead]
	replies          headReplies
	repeatedHeads    atomic.Int64
	lacksRawReceipts atomic.Bool
	hasUnknownField  atomic.Bool
	// rawThrottled is set if the latest read of receipts was refused as too many when it asked for raw ones.
	rawThrottled  atomic.Bool
	headerMethods headerMethods
	headerBatch   batchSize
	receiptBatch  batchSize
	conduct
}

func (c *Chain) newNode(d dialer) *Node {
	address, _, _ := strings.Cut(d.url, "#")
	n := &Node{chain: c, id: crc32.ChecksumIEEE([]byte(address)) | 1}
	n.life, n.close = context.WithCancel(c.life)
	d.near, d.headerMethods, d.rawHeaders = new(atomic.Bool), &n.headerMethods, &c.rawHeaders
	d.throttle, d.upgrades, d.usual = new(throttle), new(throttle), &c.usualReceipts
	d.machine, d.link = c.limits.Machine, c.limits.Link
	ration, memory := rations{c.limits.newRation(), c.limits.newRation()}, c.memory
	n.headers, n.receipts = newPool(n.life, d, ration, memory), newPool(n.life, d, ration, memory)
	n.lookups = newPool(n.life, d, ration, memory)
	d.tryWebSocket = true
	n.heads = newPool(n.life, d, ration, memory)
	n.heads.unraced = []*pool{n.receipts, n.lookups}
	n.heads.repeats, n.heads.repeatsIfSilent = &c.limits.latePolls, &c.limits.silentPolls
	c.limits.spare.share(n.life, n.headers, n.receipts, n.lookups)
	n.headers.repeats, n.receipts.repeats, n.lookups.repeats = &c.limits.lateReads, &c.limits.lateReads, &c.limits.lateReads
	return n
}

// Name returns the node's host and port. The rest of its URL often holds a key.
func (n *Node) Name() string { return n.heads.host() }

// ID is the same on every validator that has the node under the same URL, whatever its headers. It is never 0.
func (n *Node) ID() uint32 { return n.id }

// Life returns a context that ends when the node is no longer configured, or its chain is closed.
func (n *Node) Life() context.Context { return n.life }

// Verify checks that the node has its chain's ID and anchor. An error that
// does not wrap [ErrWrongChain] means that the node could not say.
func (n *Node) Verify(ctx context.Context, anchor config.Anchor) error {
	header, err := n.headerAt(ctx, anchor.Number)
	switch {
	case err != nil:
		return fmt.Errorf("reading the anchor: %w", err)
	case header.Hash != anchor.Hash:
		return fmt.Errorf("%w: block %d at %s is %v, but the anchor is %v", ErrWrongChain, anchor.Number, n.Name(), header.Hash, anchor.Hash)
	case header.Time != anchor.Timestamp:
		return fmt.Errorf("%w: the anchor's timestamp is %d, but is configured as %d", ErrWrongChain, header.Time, anchor.Timestamp)
	}
	return nil
}
