package main

import (
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/simulation/sched"
)

const (
	settlementBlockTime = 2 * time.Second
	finalityBlocks      = 5
	rebuildDelay        = 100 * ms
)

// chain is a chain with its sequencer, or settlement. A sequencer asks Belay nothing before it consumes a message.
type chain struct {
	name      string
	id        message.ChainID
	blockTime time.Duration
	nodes     []*node

	head *block
	// settled is a chain's settled head, and finalized is the number of settlement's final block.
	settled   *block
	finalized uint64
	// postsOneIn says in how many settlement blocks it posts a batch.
	postsOneIn int

	// Until those times it makes no blocks, takes no notice, and stays off the settled branch.
	pausedUntil, deafUntil, astrayUntil time.Duration
	// rewound is set until its first block after a rewind.
	rewound bool
	// nextBatch, unless nil, makes what it posts in place of its own blocks.
	nextBatch func() []*block

	nodeTrouble
}

func (w *world) foundChains() {
	w.byHash = map[common.Hash]*block{}
	w.settlement = &chain{name: "settlement", id: message.ChainIDFromUint64(900), blockTime: settlementBlockTime}
	for i := range 2 + w.random.IntN(2) {
		w.chains = append(w.chains, &chain{
			name: fmt.Sprint("chain-", i), id: message.ChainIDFromUint64(uint64(1 + i)),
			blockTime: pick(w, time.Second, 2*time.Second), postsOneIn: pick(w, 1, 2, 4),
		})
	}
	for _, c := range w.all() {
		c.head = w.newBlock(c, nil)
		w.foundNodes(c)
		w.keepBuilding(c)
	}
	w.settle()
}

// all returns settlement and the chains.
func (w *world) all() []*chain { return append([]*chain{w.settlement}, w.chains...) }

func (w *world) keepBuilding(c *chain) {
	sched.At(c.blockTime-now()%c.blockTime+w.between(0, 30*ms), func() {
		w.build(c)
		w.keepBuilding(c)
	})
}

// build makes the blocks that are due.
func (w *world) build(c *chain) {
	for w.obey(c); now() >= c.pausedUntil && c.head.Number < uint64(now()/c.blockTime); c.rewound = false {
		b := w.newBlock(c, c.head)
		if c == w.settlement {
			w.post(b)
			continue
		}
		for range w.random.IntN(3) {
			if source := w.sourceFor(b); !c.rewound {
				w.consumeFrom(b, source, w.random.IntN(len(source.logs.Hashes)))
			}
		}
		w.publish(b)
	}
}

// sourceFor draws a recent block, which is nearly always sound.
func (w *world) sourceFor(b *block) *block {
	source := pick(w, w.chains...).head.below(pick(w, 0, 0, 0, 1, 2, 12))
	for careless := !w.storm.over && w.oneIn(4); source.Time > b.Time || source.fallen() && !careless; {
		source = source.parent
	}
	return source
}

func (w *world) publish(b *block) {
	if b.chain == w.settlement {
		w.note("%v", b)
		for _, batch := range b.batches {
			w.note("  posts %v to %v", batch[0], batch[len(batch)-1])
		}
	} else {
		w.note("%v consumes from %v%s", b, b.sources, map[bool]string{true: ", and is doomed"}[b.fallen()])
	}
	b.chain.head = b
	for _, n := range b.chain.nodes {
		w.follow(n, b)
	}
}

// post fills a settlement block with batches, and publishes it.
func (w *world) post(s *block) {
	for _, c := range w.chains {
		var batch []*block
		if c.nextBatch != nil {
			batch, c.nextBatch = c.nextBatch(), nil
		} else if c.head.holds(c.settled) && now() >= c.pausedUntil && w.oneIn(c.postsOneIn) {
			batch = c.head.at(max(c.settled.Number, c.head.below(w.random.IntN(3)).Number)).above(c.settled)
		}
		for _, b := range batch {
			b.everPosted = true
		}
		if len(batch) > 0 {
			s.batches = append(s.batches, batch)
		}
	}
	s.chain.finalized = max(s.chain.finalized, s.below(finalityBlocks).Number)
	w.publish(s)
	w.settle()
}

// obey moves a chain to the settled branch, and off the blocks that it has been told to drop.
func (w *world) obey(c *chain) {
	if c == w.settlement || now() < c.pausedUntil {
		return
	}
	if !c.head.holds(c.settled) {
		if now() >= c.astrayUntil {
			w.note("%s moves to the settled %v", c.name, c.settled)
			c.rewound = true
			w.publish(c.settled)
		}
		return
	}
	for _, b := range c.head.above(c.settled) {
		if b.told && now() >= c.deafUntil {
			w.rewind(c, b.parent)
			return
		}
	}
}

// rewind drops the blocks above one. Replicas keep them until they get a new block.
func (w *world) rewind(c *chain, to *block) {
	w.note("%s rewinds from %v to %v", c.name, c.head, to)
	c.head.at(to.Number + 1).fall(true)
	c.head, c.rewound, c.pausedUntil = to, true, now()+w.between(0, rebuildDelay)
	w.follow(c.nodes[0], to)
	w.settle()
	sched.At(c.pausedUntil-now(), func() { w.build(c) })
}
