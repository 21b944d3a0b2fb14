package world

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

// Ailment is what is wrong with a node. The zero Ailment is health.
type Ailment struct {
	Dead          bool          // it closes every connection
	Frozen        bool          // it answers, with the head that it had
	Behind        uint64        // it shows the head of that many blocks ago, and has nothing newer
	Trail         time.Duration // it learns of everything that much later
	Fork          bool          // it shows a made-up branch, two blocks deep and growing
	FalseReceipts bool          // they do not match the header
	FalseFinality bool          // it calls settlement's newest block final
}

// node is what one node shows. Everything in it is guarded by the world's lock.
type node struct {
	record.Node
	Ailment
	followed    *truth.Block // the head that it would show if it were honest
	head, final *truth.Block // what it shows
	fork        *draft       // the tip of its made-up branch
	sibling     *draft       // shown in place of the head, until siblingEnds
	siblingEnds time.Time
	subscribers map[chan struct{}]bool
	listener    *listener
}

// Afflict gives a node an ailment, in place of the one that it had.
func (w *World) Afflict(id record.Node, a Ailment) {
	w.change(func() {
		n := w.nodes[id]
		n.Ailment, n.fork = a, nil
		n.listener.refuse(a.Dead)
	})
}

// Cure makes every node healthy.
func (w *World) Cure() {
	for _, id := range record.AllNodes() {
		w.Afflict(id, Ailment{})
	}
}

// growForks keeps each made-up branch as high as its chain. Settlement's posts blocks that the chains have held back.
func (w *World) growForks() {
	for _, id := range record.AllNodes() {
		n, head := w.nodes[id], w.chains[id.Chain].head
		if n.Fork && n.fork == nil {
			n.fork = w.blocks[w.blocks[head.Parent].Parent]
		}
		for n.Fork && n.fork.Number < head.Number {
			d := w.plain(&n.fork.Block, max(n.fork.Time, head.Time))
			if id.Chain == record.Settlement {
				w.postAll(d, 0)
			}
			n.fork = w.seal(d)
			w.decoy(n.fork)
		}
	}
}

// show brings every node up to the present truth, as far as its ailment lets it, and gives their heads.
func (w *World) show(now record.Time) map[record.Node]common.Hash {
	heads := map[record.Node]common.Hash{}
	for id, n := range w.nodes {
		if !n.Frozen && !n.Dead {
			n.follow(w.truth.During(now-n.Trail, now-n.Trail)[0])
		}
		if n.Fork {
			n.head = w.truth.Blocks[n.fork.Hash]
		}
		if !n.Dead {
			heads[id] = n.head.Hash
		}
		n.wake()
	}
	return heads
}

// follow takes a view's head. A real replica follows new blocks only, so after
// a rewind it keeps the old branch until a rival comes, and so does this one.
func (n *node) follow(v *truth.View) {
	if head := v.Published[n.Chain]; n.Index == 0 || n.followed == nil || !n.followed.Covers(head) {
		n.followed = head
	}
	behind := func(b *truth.Block) *truth.Block { return b.At(b.Number - min(n.Behind, b.Number)) }
	n.head, n.final = behind(n.followed), n.followed.At(0)
	if n.Chain == record.Settlement {
		n.final = behind(v.Final)
	}
	if n.FalseFinality {
		n.final = n.head
	}
}

func (n *node) wake() {
	for wake := range n.subscribers {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

// remindTrailing makes a moment when each trailing node is due to learn of this one.
func (w *World) remindTrailing() {
	due := map[time.Duration]bool{}
	for _, n := range w.nodes {
		if n.Trail > 0 && !due[n.Trail] {
			due[n.Trail] = true
			time.AfterFunc(n.Trail, func() {
				w.mu.Lock()
				defer w.mu.Unlock()
				w.writeMoment(false)
			})
		}
	}
}

// detour has the sequencer's node show a made-up sibling of its new head for a moment, if that is how the chain rewinds.
// The node looks at the clock for each request, so a stall of this process cannot stretch that moment.
func (w *World) detour(c *chain) {
	const moment = 25 * time.Millisecond
	onto := c.head
	if !c.detouring || onto.Number == 0 {
		return
	}
	n := w.nodes[record.Node{Chain: onto.Chain}]
	n.sibling, n.siblingEnds = w.seal(w.plain(&w.blocks[onto.Parent].Block, onto.Time)), time.Now().Add(moment)
	w.decoy(n.sibling)
	time.AfterFunc(moment, func() { w.change(func() {}) })
}

// shown gives the head that the node serves at this instant.
func (n *node) shown(t *truth.Truth) *truth.Block {
	if time.Now().Before(n.siblingEnds) {
		return t.Blocks[n.sibling.Hash]
	}
	return n.head
}

// has tells whether the node serves a block that is asked for by its hash.
func (n *node) has(t *truth.Truth, b *truth.Block, now record.Time) bool {
	if b == nil || b.Chain != n.Chain || b.Unserved {
		return false
	}
	if n.shown(t).Covers(b) || n.sibling != nil && n.sibling.Hash == b.Hash {
		return true
	}
	return !n.Frozen && n.Behind == 0 && b.Published <= now-n.Trail
}
