package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/internal/base/budget"
	"github.com/meridian-network/belay/internal/base/hedge"
	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/base/sleep"
)

const (
	// A node that failed, or was overtaken by one asked after it, is asked last for avoidSlow.
	// One that served false data is asked after even those, for avoidFalse.
	avoidSlow  = 10 * time.Second
	avoidFalse = time.Minute
	// askAgainAfter is about as far as a healthy node may trail.
	askAgainAfter = time.Second
	resumePace    = 25 * time.Millisecond
)

// conduct is how a node has dealt with reads by hash.
type conduct struct {
	reading             atomic.Int32
	lastSlow, lastFalse atomic.Pointer[time.Time]
}

// LastFalseReply returns when the node last served what a block's hash proves false, or the zero time.
func (n *Node) LastFalseReply() time.Time { return *cmp.Or(n.lastFalse.Load(), new(time.Time)) }

func (n *Node) noteFalseReply(err error) {
	if time.Since(n.LastFalseReply()) > avoidFalse {
		n.chain.logger.Warn("a node served false data", "node", n.Name(), "error", err)
	}
	n.lastFalse.Store(new(time.Now()))
	falseRepliesTotal.Inc()
}

// isOverdue reports whether a node has left its polls unanswered for longer than is usual.
func (n *Node) isOverdue() bool {
	return n.heads.silence() > n.chain.headerTime.patience(minHeaderPatience)
}

// demerits is higher the less likely a node is to serve a block at once.
func (n *Node) demerits(number uint64) int {
	slow, head := n.lastSlow.Load(), n.lastHead.Load()
	switch {
	case time.Since(n.LastFalseReply()) < avoidFalse:
		return 4
	case n.isOverdue():
		return 3
	case head != nil && head.header.Number < number:
		return 2
	case slow != nil && time.Since(*slow) < avoidSlow:
		return 1
	}
	return 0
}

// inOrder lists the nodes in the order in which to ask for a block. Among equals the
// least busy comes first, and then each in turn, which spreads the reads over the nodes.
func (c *Chain) inOrder(number uint64) []*Node {
	nodes := c.Nodes().Nodes
	turn := int(c.turn.Add(1)) % max(1, len(nodes))
	nodes = slices.Concat(nodes[turn:], nodes[:turn])
	scores := make(map[*Node]int, len(nodes))
	for _, n := range nodes {
		scores[n] = n.demerits(number)<<16 + int(n.reading.Load())
	}
	slices.SortStableFunc(nodes, func(a, b *Node) int { return cmp.Compare(scores[a], scores[b]) })
	return nodes
}

// nodeRead reads something from one node, and verifies it. wait is as in [hedge.Attempt].
type nodeRead[T any] func(ctx context.Context, n *Node, wait func(time.Duration)) (T, error)

// fromAny returns what the first node able to serve it gives. number is that of the block, or zero if unknown.
func fromAny[T any](ctx context.Context, c *Chain, number uint64, patience time.Duration, read nodeRead[T]) (T, error) {
	return transferFromAny(ctx, c, nil, number, patience, read)
}

// transferFromAny is [fromAny] for a reply that is large enough to matter to the link, unless transfer is nil.
func transferFromAny[T any](
	ctx context.Context, c *Chain, transfer *intake.Transfer, number uint64, patience time.Duration, read nodeRead[T],
) (T, error) {
	nodes, progress := c.inOrder(number), progressOf(ctx)
	errs, allTried := make([]error, len(nodes)), make(chan struct{})
	var tried atomic.Int64
	read = resuming(transfer, sparingOverdue(read))
	progress.transfer.Store(cmp.Or(transfer, c.limits.Link.Begin())) // A small reply is raced freely, but the link may be why it is late.
	result, err := hedge.Guarded(ctx, len(nodes), patience, transfer.MayRepeat, func(ctx context.Context, k int, wait func(time.Duration)) (result T, _ error) {
		if k > 0 {
			hedgesTotal.Inc()
		}
		nodes[k].reading.Add(1)
		progress.expect(k, patience)
		result, errs[k] = read(ctx, nodes[k], func(d time.Duration) { wait(d); progress.expect(k, d) })
		progress.end(k)
		nodes[k].reading.Add(-1)
		if tried.Add(1) == int64(len(nodes)) {
			close(allTried)
		} else if mayPass(errs[k]) {
			wait(0)
			return askAgain(ctx, nodes[k], allTried, read)
		}
		return result, errs[k]
	})
	transfer.End(err == nil && errs[0] != nil)
	// The nodes after the winner had less time, or were never asked.
	for k := 0; k < len(nodes) && errs[k] != nil; k++ {
		nodes[k].noteFailure(errs[k], err == nil)
	}
	if err != nil {
		err = cmp.Or(errors.Join(errs...), err)
	}
	return result, err
}

// resuming makes a read again that was given up for another node's, once that one has failed or is starved.
func resuming[T any](transfer *intake.Transfer, read nodeRead[T]) nodeRead[T] {
	return func(ctx context.Context, n *Node, wait func(time.Duration)) (T, error) {
		for {
			result, err := read(ctx, n, wait)
			if !errors.Is(err, intake.ErrTrails) {
				return result, err
			}
			for wait(-1); sleep.For(ctx, resumePace) && !transfer.MayResume(); {
			}
		}
	}
}

// sparingOverdue fails a read of a node that seems to hang, once another has refused it for its ration. The caller
// will have more of that ration long before this node is given up on.
func sparingOverdue[T any](read nodeRead[T]) nodeRead[T] {
	var rationed atomic.Bool
	return func(ctx context.Context, n *Node, wait func(time.Duration)) (result T, err error) {
		if rationed.Load() && n.isOverdue() {
			return result, ErrRationed
		}
		if result, err = read(ctx, n, wait); errors.Is(err, ErrRationed) {
			rationed.Store(true)
		}
		return result, err
	}
}

// mayPass reports whether a node that failed so may do better a moment later. geth gives no receipts for a block that it has yet to get.
func mayPass(err error) bool {
	lasting := []error{errFalse, errTooManyLogs, ErrOversize, budget.ErrTooLarge, ErrRationed}
	return err != nil && !slices.ContainsFunc(lasting, func(kind error) bool { return errors.Is(err, kind) })
}

// askAgain goes back to a node that failed, until all have had their first try. It may only have
// been trailing or cut off, and another may be sending its reply so slowly that it never ends.
func askAgain[T any](ctx context.Context, n *Node, allTried <-chan struct{}, read nodeRead[T]) (result T, err error) {
	for err = ErrNotFound; mayPass(err); result, err = read(ctx, n, func(time.Duration) {}) {
		select {
		case <-allTried:
			return result, err
		case <-ctx.Done():
			return result, ctx.Err()
		case <-time.After(askAgainAfter):
		}
	}
	return result, err
}

func (n *Node) noteFailure(err error, anotherServed bool) {
	switch {
	case errors.Is(err, errFalse), anotherServed && errors.Is(err, errTooManyLogs):
		n.noteFalseReply(err)
	case anotherServed && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrRationed):
		n.lastSlow.Store(new(time.Now()))
	}
}

// estimate follows the longest that something has lately taken. It rises at once and falls
// slowly, so that when all nodes slow down together, the reads are not multiplied for long.
type estimate struct{ atomic.Int64 }

func (e *estimate) observe(v int64) { e.Store(max(v, e.Load()-e.Load()/16)) }

// patience is how long to wait for what usually takes the estimated time.
func (e *estimate) patience(least time.Duration) time.Duration {
	return min(least+2*time.Duration(e.Load()), time.Second)
}
