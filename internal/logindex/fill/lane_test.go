package fill

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/test/eventually"
)

func TestALateRequestDoesNotWaitForABurstAndNoneStarves(t *testing.T) {
	const late = 100
	served, proceed := make(chan int), make(chan struct{})
	l := &fairShare[int]{
		filler: startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{}).Filler, parallel: 1, limit: 10, pace: pace.New(pace.Unpaced),
		serve: func(id int, _ common.Hash) (pace.Cost, error) { served <- id; <-proceed; return 0, nil },
	}
	l.request(0, common.Hash{})
	order := []int{<-served}
	for _, id := range []int{1, 2, 3, 4, 2, late} {
		l.request(id, common.Hash{})
	}
	close(proceed)
	for range 5 {
		order = append(order, <-served)
	}
	if want := []int{0, late, 1, 4, 2, 3}; !slices.Equal(order, want) {
		t.Errorf("served %v, want %v", order, want)
	}
}

// More accounts flood the lane than it has places, and nothing of theirs is finished until the test says so.
func TestAccountsTakeTurnsAndTheLaneStaysBounded(t *testing.T) {
	const parallel, limit, floods = 2, 1000, 6
	honest, proceed := common.Hash{floods}, make(chan struct{})
	l := &fairShare[int]{
		filler: startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{}).Filler, parallel: parallel, limit: limit, pace: pace.New(pace.Unpaced),
		serve: func(int, common.Hash) (pace.Cost, error) { <-proceed; return 0, nil },
	}
	release := sync.OnceFunc(func() { close(proceed) })
	defer release()
	for account := range byte(floods) {
		for id := range 2 * limit {
			l.request(id, common.Hash{account})
		}
	}
	if l.serving > 2*parallel || l.admitted >= 2*limit || !l.request(limit/2, honest) {
		t.Errorf("%d are being served and %d are admitted, or there is no room for another account", l.serving, l.admitted)
	}
	waiting := func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return slices.ContainsFunc(l.turns, func(q *requests[int]) bool { return q.account == honest })
	}
	for range floods + 1 {
		proceed <- struct{}{}
	}
	eventually.Holds(t, "each account has had a turn", func() bool { return !waiting() })
	release()
	eventually.Holds(t, "the idle accounts are forgotten", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return len(l.queues)+len(l.turns)+l.admitted+l.serving == 0
	})
}

// rationedChain refuses each read of logs for which it has no token.
type rationedChain struct {
	fakeChain
	tokens, refused atomic.Int64
}

func (c *rationedChain) Logs(ctx context.Context, h ethrpc.Header) (*ethrpc.Logs, error) {
	if c.tokens.Add(-1) < 0 {
		c.tokens.Add(1)
		c.refused.Add(1)
		return nil, ethrpc.ErrRationed
	}
	return c.fakeChain.Logs(ctx, h)
}

// The honest key asks only once, and the other all the time.
func TestAKeyThatAsksMoreOftenDoesNotGetAllOfANodesRation(t *testing.T) {
	t.Parallel()
	chain := &rationedChain{fakeChain: fakeChain{blocks: run(chainB, 0, 1000, 1)}}
	n := startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{})
	n.AddChain(chainB, chain, nil)
	n.setFinal(newSample(chainB, 1000, 0, 1)) // The backfill begins at a head that the chain lacks.
	flood := func() {
		for _, s := range chain.blocks[1:] {
			n.look(s.Claim(0), Keyed(common.Hash{1}))
		}
	}
	flood()
	n.look(chain.blocks[0].Claim(0), Keyed(common.Hash{2}))
	eventually.Holds(t, "the ration is spent", func() bool { return chain.refused.Load() > 5 })
	eventually.Holds(t, "the honest key's block arrives", func() bool {
		flood()
		chain.tokens.CompareAndSwap(0, 1)
		return chain.blocks[0].In(n.index)
	})
}
