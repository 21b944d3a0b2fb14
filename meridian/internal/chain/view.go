package chain

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/lateness"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// refreshEvery is how often a distorted view is worked out again, as it moves with the clock.
const refreshEvery = 10 * time.Millisecond

// view is what a node shows over Ethereum's methods. It is the branch that the node holds,
// unless a distortion is in force. The node's mu guards it.
type view struct {
	branch    []*Block
	finalized uint64
	// trailing hides the blocks above the head even from those who know their hashes.
	trailing      bool
	falseReceipts bool
	// derivation is zero unless the chain is derived.
	derivation derivation
}

func (v *view) at(number uint64) *Block {
	if number >= uint64(len(v.branch)) {
		return nil
	}
	return v.branch[number]
}

func (v *view) head() *Block { return v.at(uint64(len(v.branch) - 1)) }

// Restart says how a node's process begins. It comes back Behind by some blocks, and takes
// CatchUp to go through them again. The zero value is an ordinary start.
type Restart struct {
	Behind  int
	CatchUp time.Duration
}

// appearance is under what name, and where, a node records each head that it shows.
type appearance struct {
	name    workload.Node
	history *history.Writer
}

// Appear is called once the node has a head, and before it serves. Until then it shows nothing.
func (n *Node) Appear(name workload.Node, record *history.Writer, a Restart) error {
	if a.Behind > 0 {
		lowest, now := n.pace.Below(n.Head().Number, a.Behind), time.Now()
		if err := n.distort(distortion{Do: workload.Kill, From: now, Until: now.Add(a.CatchUp), Lowest: lowest}); err != nil {
			return err
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.appearance = &appearance{name, record}
	return n.refresh()
}

// probe records how soon the node could answer, until ctx ends.
func (n *Node) probe(ctx context.Context) {
	n.mu.RLock()
	as := n.appearance
	n.mu.RUnlock()
	if as != nil {
		lateness.Probe(ctx, as.history, as.name)
	}
}

// AwaitCaughtUp returns once a node that came back behind shows its newest block.
func (n *Node) AwaitCaughtUp(ctx context.Context) error {
	for {
		now := time.Now()
		n.mu.Lock()
		behind, err := slices.ContainsFunc(n.past.inForce(now), distortion.isCatchUp), n.refresh()
		n.mu.Unlock()
		if !behind || err != nil {
			return err
		}
		if !sleep.For(ctx, refreshEvery) {
			return ctx.Err()
		}
	}
}

// stageDistortion begins a freeze, a lag, a lie or a reset. It lasts its time from now, through any restart.
func (n *Node) stageDistortion(_ context.Context, order control.Order) (control.Outcome, error) {
	e, now := order.Event, time.Now()
	err := n.distort(distortion{Key: order.Key, Do: e.Do, How: e.How, Delay: e.Delay, From: now, Until: now.Add(e.For), ForkAt: order.At})
	head, _ := n.shown()
	return control.Outcome{Detail: "it shows " + head.Ref().String()}, err
}

func (n *Node) distort(d distortion) error {
	n.writing.Lock()
	defer n.writing.Unlock()
	if d.Key != "" && slices.ContainsFunc(n.past.distortions, func(old distortion) bool { return old.Key == d.Key }) {
		return nil
	}
	if err := n.disk.append(entry{Distortion: &d}); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.past.distortions = append(n.past.distortions, d)
	return n.refresh()
}

// refresh brings the view up to date, and tells the subscribers and the history of a new head. It needs n.mu.
func (n *Node) refresh() error {
	if n.appearance == nil {
		return nil
	}
	now := time.Now()
	if len(n.past.inForce(now)) > 0 {
		n.refresher.Reset(refreshEvery)
	}
	want := n.past.look(now, n.ancestor)
	if want.fork != nil {
		var err error
		if want.head, want.finalized, err = n.forkHead(*want.fork, want.finalized); err != nil {
			return err
		}
	}
	n.view.finalized, n.view.trailing, n.view.falseReceipts = want.finalized, want.trailing, want.falseReceipts
	if want.allFinal {
		n.view.finalized = want.head.Number
	}
	if n.isDerived() {
		defer n.showSafe(want)
	}
	if want.head == n.view.head() {
		return nil
	}
	n.showBranchOf(want.head)
	n.appearance.history.Write(&history.View{At: history.Now(), Node: string(n.appearance.name), Block: want.head.Ref()})
	return n.pushHead()
}

func (n *Node) refreshByClock() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.refresh(); err != nil {
		slog.Error("the node cannot show the head that it should", "err", err)
	}
}

func (n *Node) showBranchOf(head *Block) {
	var path []*Block
	for b := head; b != nil && n.view.at(b.Number) != b; b = n.anyBlock(b.Parent) {
		path = append(path, b)
	}
	slices.Reverse(path)
	n.view.branch = append(n.view.branch[:int(head.Number)+1-len(path)], path...)
}

func (n *Node) pushHead() error {
	if len(n.subscribers) == 0 {
		return nil
	}
	header, err := n.header(n.view.head().Hash)
	if err != nil {
		return err
	}
	for s := range n.subscribers {
		s.push(header)
	}
	return nil
}

// ancestor returns the block at a number below another, or that block itself if it is no higher. It needs n.mu.
func (n *Node) ancestor(b *Block, number uint64) *Block {
	for b.Number > number {
		b = n.stored(b.Parent)
	}
	return b
}

// shown returns the head and the finalized block that the node shows.
func (n *Node) shown() (head, finalized *Block) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.view.head(), n.view.at(n.view.finalized)
}

func (n *Node) shownAt(number uint64) *Block {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.view.at(number)
}

func (n *Node) shownByHash(hash common.Hash) *Block {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if b := n.anyBlock(hash); b != nil && (!n.view.trailing || b.Number <= n.view.head().Number) {
		return b
	}
	return nil
}

func (n *Node) falsifies() bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.view.falseReceipts
}
