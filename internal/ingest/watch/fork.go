package watch

import (
	"context"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/verdict"
)

// followFork returns the node's branch, if its head has risen below the finalized one, on rivals of final blocks.
func (p *poller) followFork(ctx context.Context, last verdict.Branch, head ethrpc.Header, agreed verdict.Agreed) (_ verdict.Branch, forked bool, _ error) {
	from := last.Head()
	rose := from != api.Block{} && head.Number > from.Number && head.Number-from.Number <= maxAncestors
	if !rose || head.Number >= agreed.Final || !last.Forked() && !p.rivalsFinal(head.Block()) && !p.rivalsFinal(from) {
		return last, false, nil
	}
	fresh := []ethrpc.Header{head} // newest first
	for lowest := head; lowest.Number > from.Number+1; lowest = fresh[len(fresh)-1] {
		older, err := p.node.Ancestors(ctx, lowest, int(lowest.Number-from.Number-1))
		if len(older) == 0 {
			return last, false, err
		}
		fresh = append(fresh, older...)
	}
	if fresh[len(fresh)-1].Parent != from.Hash {
		return last, false, nil
	}
	if !last.Forked() {
		fresh = p.rivalsUnder(ctx, head)
	}
	return last.Fork(fresh, agreed), true, nil
}

// rivalsUnder returns a fork's head, and its latest blocks before that, newest first. Other
// nodes and validators may have found the fork at any of those, and the chain is to be told only once.
func (p *poller) rivalsUnder(ctx context.Context, head ethrpc.Header) []ethrpc.Header {
	rivals := []ethrpc.Header{head}
	for want := 1; len(rivals) < maxAncestors/2; want = min(4*want, maxAncestors/2) {
		lowest := rivals[len(rivals)-1]
		older, _ := p.node.Ancestors(ctx, lowest, int(min(uint64(want), lowest.Number))) // With fewer, it may be told twice.
		for _, h := range older {
			if !p.rivalsFinal(h.Block()) {
				return rivals
			}
			rivals = append(rivals, h)
		}
		if len(older) == 0 {
			break
		}
	}
	return rivals
}

// rivalsFinal reports whether another block is known to be final at a block's height. One that
// is remembered as gone does not count: a node that comes back on it has built nothing new.
func (p *poller) rivalsFinal(b api.Block) bool {
	w := p.watcher
	if w.index == verdict.OfSettlement || w.FinalAt == nil {
		return false
	}
	c := w.Replica.Load().Chain(w.index)
	final, known := w.FinalAt(c.ID(), b.Number)
	return known && final != b.Hash && !c.IsGone(b)
}
