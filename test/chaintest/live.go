package chaintest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// A validator concludes little from a chain that stands still. So a live chain stamps its blocks with the time of day,
// and can put empty blocks, called fillers, between those of the test.
//
// A test can ignore them, as a block and the fillers after it are treated as one. Example: A1 has had two fillers. A
// child of A1 goes on top of both, and is called A2 though its number is 4. A batch of A2 has the fillers too.

// Mode says how a chain stamps its blocks, and whether it has fillers.
type Mode uint8

const (
	// History stamps each block a second after its parent, and has no fillers. Every chain begins so.
	History Mode = iota
	// LiveRollup stamps the first block of each number with the time of day. A rival gets the same timestamp, as on the
	// OP Stack. It is published with a filler on top, as a childless rival proves no rollback.
	LiveRollup
	// CountingRollup is the same, but the test's own blocks are a second after their parents, up to the time of day.
	CountingRollup
	// LiveSettlement stamps each block with the time of day. The fillers after a finalized block are finalized too.
	LiveSettlement
)

// lineage is what a block needs for fillers. Its chain's lock guards it.
type lineage struct {
	isFiller bool
	// filler, unless nil, is the child that is one.
	filler *Block
	// closed allows no filler. The block has a child, perhaps unpublished or only foreseen, or was announced as dropped.
	closed bool
	// firstChild is the first that was published or posted. Any other is a rival.
	firstChild *Block
	published  bool
	// postedByName is set once a test has named the block in a batch. Later batches leave such a filler out.
	postedByName bool
}

// SetMode applies to the blocks that are built from now on.
func (c *Chain) SetMode(mode Mode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mode = mode
}

// Pause stops the fillers: the chain has only the blocks that the test gives it, until [Chain.Resume].
func (c *Chain) Pause() { c.paused.Store(true) }

// Resume allows fillers again.
func (c *Chain) Resume() { c.paused.Store(false) }

// Fill publishes a filler, unless it would take the place of a block of the test's: one that the chain has come down
// from, or one that is built or foreseen and not yet published.
func (c *Chain) Fill() {
	c.moving.Lock()
	defer c.moving.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fill()
}

// FillAt is [Chain.Fill] with a timestamp, and in any mode. The same calls build the same blocks on every run.
func (c *Chain) FillAt(time uint64) {
	c.moving.Lock()
	defer c.moving.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.head.closed {
		c.publish(c.build(c.head, max(c.head.Time, time), nil, true))
	}
}

// FillPace is how often [Chain.KeepFilling] adds a block.
const FillPace = time.Second / 2

// KeepFilling calls [Chain.Fill] now, and then steadily, until stop is called or the test ends.
func (c *Chain) KeepFilling(t testing.TB) (stop func()) {
	c.Fill()
	ctx, cancel := context.WithCancel(t.Context())
	var filling sync.WaitGroup
	filling.Go(func() {
		for ticks := time.Tick(FillPace); ; c.Fill() {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
	})
	stop = func() { cancel(); filling.Wait() }
	t.Cleanup(stop)
	return stop
}

func (c *Chain) fill() {
	parent := c.head
	if c.mode == History || c.paused.Load() || parent.closed {
		return
	}
	c.publish(c.build(parent, max(parent.Time, now()), nil, true))
	if c.mode == LiveSettlement && c.final == parent && parent.Number > 0 {
		c.final = c.head
	}
}

// publish makes a block, or its last filler, the head.
func (c *Chain) publish(head *Block) {
	isNew, left := !head.published, c.head
	c.head = head.last()
	for b := c.head; !b.published && b.Parent != nil; b = b.Parent {
		b.published, b.Parent.firstChild = true, cmp.Or(b.Parent.firstChild, b)
	}
	isRival := head.Parent != nil && head.Parent.firstChild != head
	switch {
	case !isNew:
	case c.mode == LiveSettlement: // A reorganization gets as many fillers as the branch that it drops.
		for range left.fillers() - min(left.fillers(), c.head.fillers()) {
			c.fill()
		}
	case isRival:
		c.fill()
	}
}

// fillers counts those of a block's branch.
func (b *Block) fillers() uint64 { return b.Number - b.height }

// childTime returns the timestamp for a child. A live rollup takes first if no block of that number has one yet.
func (b *Block) childTime(first uint64) uint64 {
	switch c := b.Chain; c.mode {
	case CountingRollup:
		first = min(first, b.Time+1)
		fallthrough
	case LiveRollup:
		c.times[b.Number+1] = cmp.Or(c.times[b.Number+1], first)
		return max(b.Time, c.times[b.Number+1])
	case LiveSettlement:
		return max(b.Time, now())
	default:
		c.times[b.Number+1] = b.Time + 1
		return b.Time + 1
	}
}

// now rounds up, as a real block's timestamp is that of the end of its slot.
func now() uint64 { return uint64(time.Now().Unix()) + 1 }

// Last returns the last of the fillers after a block. With none it returns the block, which may be nil.
func (b *Block) Last() *Block {
	if b == nil {
		return nil
	}
	b.Chain.mu.Lock()
	defer b.Chain.mu.Unlock()
	return b.last()
}

// IsOrPrecedes reports whether a head, which may be nil, is the block or one of its descendants.
func (b *Block) IsOrPrecedes(head *api.Block) bool {
	if head == nil {
		return false
	}
	other := b.Chain.Find(head.Hash)
	for other != nil && other.Number > b.Number {
		other = other.Parent
	}
	return other == b
}

// End is [Block.Last] for the last block of an announcement. No filler follows, as that would take it back.
func (b *Block) End() api.Block {
	b.Chain.mu.Lock()
	defer b.Chain.mu.Unlock()
	b = b.last()
	b.closed = true
	return b.Block
}

func (b *Block) last() *Block {
	for b.filler != nil {
		b = b.filler
	}
	return b
}

// posting returns the blocks of a batch, with the fillers that each was built on.
func posting(blocks []*Block) (all []*Block) {
	blocks[0].Chain.mu.Lock()
	defer blocks[0].Chain.mu.Unlock()
	for _, b := range blocks {
		at := len(all)
		for p := b.Parent; p != nil && p.isFiller && !p.postedByName; p = p.Parent {
			all = slices.Insert(all, at, p)
		}
		if all, b.postedByName = append(all, b), true; b.Parent != nil {
			b.Parent.firstChild = cmp.Or(b.Parent.firstChild, b)
		}
	}
	return all
}

// WithoutFillers returns the number that a block would have if the chain's present branch had no fillers below it.
func (c *Chain) WithoutFillers(number uint64) uint64 {
	b := c.Head()
	for b.Parent != nil && b.Number >= number {
		b = b.Parent
	}
	return number - b.fillers()
}

// Consumed returns the messages that any block consumes, whether or not it was published.
func (c *Chain) Consumed() []message.Message {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clip(c.consumed)
}

// Has reports whether the chain's present branch has a message.
func (c *Chain) Has(m message.Message) bool {
	b, index := c.Head(), m.Identifier.LogIndex
	for b.Parent != nil && b.Number > m.Identifier.BlockNumber {
		b = b.Parent
	}
	return int(index) < len(b.Logs) && b.Message(index) == m
}

// AwaitPolls waits, for some time at most, until each endpoint that serves its head truly has been asked for its head twice more.
// Whoever asks then has the present head, and sees the next block as a move.
func AwaitPolls(limit time.Duration, endpoints ...*Endpoint) {
	began, polls := time.Now(), map[*Endpoint]int64{}
	for _, e := range endpoints {
		polls[e] = e.Polls()
	}
	for e, before := range polls {
		for e.servesHeads() && e.Polls() < before+2 && time.Since(began) < limit {
			time.Sleep(10 * time.Millisecond)
		}
	}
}
