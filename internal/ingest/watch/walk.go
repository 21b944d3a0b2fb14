package watch

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/verdict"
)

const (
	// maxAncestors bounds one request for headers.
	maxAncestors = 512
	// slowWalk is how long a walk may take before the node is also searched for one header that proves a rollback.
	slowWalk = verdict.MaxLag / 2
)

// branch returns the branch that ends in a header. If that cannot be read in time, and the node has left a live block, it
// ends at that block's rival instead. A rollback needs no more, and the rest is read once the rollback is agreed.
func (p *poller) branch(ctx context.Context, last verdict.Branch, head ethrpc.Header, agreed verdict.Agreed) (verdict.Branch, error) {
	if fork, forked, err := p.followFork(ctx, last, head, agreed); forked || err != nil {
		return fork, err
	}
	if branch, ok := last.Graft([]ethrpc.Header{head}, 0, agreed); ok {
		return branch, nil
	}
	p.walking.Store(new(head.Block()))
	defer p.walking.Store(nil)
	branch, err := p.walkOrSearch(ctx, last, head, agreed)
	if err == nil && !last.Has(branch.Head()) {
		p.walked.note()
	}
	return branch, err
}

func (p *poller) walkOrSearch(ctx context.Context, last verdict.Branch, head ethrpc.Header, agreed verdict.Agreed) (verdict.Branch, error) {
	if p.watcher.index == verdict.OfSettlement {
		return p.walk(ctx, last, head, agreed)
	}
	high := min(agreed.Replaceable(), head.Number)
	if n := p.left; n > agreed.Final && n <= high {
		if rival, found := p.search(ctx, agreed, n, n); found {
			return rival, nil
		}
	}
	p.left = 0
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var rival verdict.Branch
	failed, searched := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(searched)
		select {
		case <-ctx.Done():
			return
		case <-failed:
		case <-time.After(slowWalk):
		}
		var found bool
		if rival, found = p.search(ctx, agreed, agreed.Final+1, high); found {
			cancel()
		}
	}()
	branch, err := p.walk(ctx, last, head, agreed)
	if close(failed); err == nil {
		cancel()
	}
	if <-searched; err != nil && rival.Head().Number > 0 {
		p.left = rival.Head().Number
		return rival, nil
	}
	return branch, err
}

// search looks between two heights for a header that differs from the agreed one, and names the agreed
// parent. That is proof by itself, so it does not matter if the node shows another branch at each request.
func (p *poller) search(ctx context.Context, agreed verdict.Agreed, low, high uint64) (rival verdict.Branch, found bool) {
	for n := high; low <= high; n = low + (high-low)/2 {
		switch h, err := p.headerAt(ctx, n); {
		case err != nil || h.Number != n:
			return rival, false
		case agreed.Has(h.Block()):
			low = n + 1
		case h.Parent != agreed.At(n-1).Hash:
			high = n - 1
		case agreed.SentBackFrom(h.Block()):
			return rival, false
		default:
			return verdict.Branch{}.Graft([]ethrpc.Header{h}, 0, agreed)
		}
	}
	return rival, false
}

func (p *poller) headerAt(ctx context.Context, number uint64) (ethrpc.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	return p.node.HeaderAt(ctx, number)
}

// walk fetches a header's ancestors until it meets the node's last branch or the agreed one, so a plain rollback needs no fetch.
func (p *poller) walk(ctx context.Context, last verdict.Branch, head ethrpc.Header, agreed verdict.Agreed) (verdict.Branch, error) {
	fresh := []ethrpc.Header{head} // newest first
	// All that a node has gained since its last poll is asked for at once. Each round trip ages the reading, and lets the node gain more.
	gained := min(head.Number-min(head.Number, max(last.Head().Number, agreed.Top)+1), maxAncestors)
	for want, tried := max(1, int(gained)), 0; ; want = min(4*want, maxAncestors) {
		if branch, ok := last.Graft(fresh, tried, agreed); ok {
			return branch, nil
		}
		// Hashes fix the ancestors, so any node's will do. One that withholds them then holds nothing up.
		for _, other := range p.watcher.Nodes().Readings {
			if branch, ok := other.Shared().Graft(fresh, 0, agreed); ok {
				return branch, nil
			}
		}
		tried = len(fresh)
		lowest := fresh[tried-1]
		older, err := p.node.Ancestors(ctx, lowest, int(min(uint64(want), lowest.Number-agreed.Final)))
		if len(older) == 0 {
			return last, err
		}
		fresh = append(fresh, older...)
	}
}
