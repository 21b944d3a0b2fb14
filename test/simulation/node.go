package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// node is one of a chain's nodes. The first is the sequencer's own.
type node struct {
	chain *chain
	name  string
	lag   time.Duration
	// forgets says that it does not serve blocks that have left its branch, unless they were posted.
	forgets bool
	// head is what it shows while it is healthy.
	head        *block
	subscribers []func()

	down, falseReceipts, falseFinality bool
	// shows, unless nil, gives the head that it shows instead.
	shows func() *block
}

func (w *world) foundNodes(c *chain) {
	for k := range pick(w, 1, 3) {
		n := &node{chain: c, name: fmt.Sprintf("%s-node-%d", c.name, k), head: c.head, forgets: w.oneIn(3)}
		if k > 0 {
			n.lag = pick(w, 5*ms, 30*ms, 300*ms)
		}
		c.nodes, c.lag = append(c.nodes, n), max(c.lag, n.lag)
		w.note("%s trails by %v", n.name, n.lag)
	}
}

func (n *node) url() string { return "ws://" + n.name }

func (c *chain) config(markSequencer bool) config.Chain {
	anchor := c.head.at(0)
	configured := config.Chain{ID: c.id, BlockTime: c.blockTime, Anchor: config.Anchor{Hash: anchor.Hash, Timestamp: anchor.Time}}
	for _, n := range c.nodes {
		configured.Nodes = append(configured.Nodes, n.url())
	}
	if markSequencer {
		configured.Sequencer = configured.Nodes[0]
	}
	return configured
}

func (w *world) follow(n *node, b *block) {
	sched.At(n.lag, func() {
		n.head = b
		for _, push := range n.subscribers {
			push()
		}
	})
}

func (n *node) shown() *block {
	if n.shows != nil {
		return n.shows()
	}
	return n.head
}

// find returns the block with a tag, a number or a hash, or nil.
func (w *world) find(n *node, key string) *block {
	head := n.shown()
	if key == "latest" || key == "finalized" && n.falseFinality {
		return head
	} else if key == "finalized" {
		return head.at(min(head.below(finalityBlocks).Number, n.chain.finalized))
	} else if number, err := strconv.ParseUint(key, 0, 64); err == nil && len(key) < 2*common.HashLength {
		return map[bool]*block{true: head.at(number)}[number <= head.Number]
	}
	b := w.byHash[common.HexToHash(key)]
	if b == nil || !head.holds(b) && (b.madeUp || n.shows != nil || now() < b.born+n.lag || n.forgets && !b.everPosted) {
		return nil
	}
	return b
}

// askNode is a request from a validator to one of its nodes.
func (m *machine) askNode(ctx context.Context, n *node, key string) (b *block, err error) {
	failure := m.exchange(ctx, func() bool { return !m.cutFrom[n] }, func(reply func()) {
		if b = m.find(n, key); n.down {
			err = errRefused
		} else if b == nil {
			err = ethrpc.ErrNotFound
		}
		reply()
	})
	if failure != nil {
		return nil, failure
	}
	return b, err
}

func (m *machine) AskHeader(ctx context.Context, url, key string) (ethrpc.Header, error) {
	n := m.nodes[url]
	b, err := m.askNode(ctx, n, key)
	if err != nil {
		return ethrpc.Header{}, err
	}
	if key == "latest" {
		m.heard[n] = m.clock()
	}
	return b.Header, nil
}

func (m *machine) AskReceipts(ctx context.Context, url string, hash common.Hash) (*ethrpc.Logs, []ethrpc.Batch, error) {
	b, err := m.askNode(ctx, m.nodes[url], hash.Hex())
	if err != nil {
		return nil, nil, err
	} else if m.nodes[url].falseReceipts {
		return nil, nil, ethrpc.ErrBadReply
	}
	var batches []ethrpc.Batch
	for _, blocks := range b.batches {
		batch := ethrpc.Batch{ChainID: blocks[0].chain.id, First: blocks[0].Number, Parent: blocks[0].Parent}
		for _, posted := range blocks {
			batch.Hashes = append(batch.Hashes, posted.Hash)
		}
		batches = append(batches, batch)
	}
	return &b.logs, batches, nil
}

func (m *machine) Subscribe(url string, pushed func()) {
	n, process := m.nodes[url], m.process
	n.subscribers = append(n.subscribers, func() {
		if !m.cutFrom[n] && !n.down {
			process.After(m.delay(), pushed)
		}
	})
}
