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
	return last.Fork(fresh, agreed), true, nil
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
