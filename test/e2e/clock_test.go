package e2e

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// Settlement builds a block each second, at the time of day. A rollup builds only when its test says, so it has a block
// time of an hour. Its timestamps begin in the past, as a test builds many blocks in a second, and no two may share one.
// Only a forgery's source must come to the present: see [network.tick].

// maxAhead is how far a timestamp may be ahead of the clock.
const maxAhead = 1500 * time.Millisecond

// withBlockTimes adds those of the rollups to some flags of init, which may give their own.
func (n *network) withBlockTimes(flags []any) []any {
	all := []any{"--block-time", "900=1s"}
	for _, g := range []*geth{n.one, n.two, n.three} {
		if g != nil {
			all = append(all, "--block-time", fmt.Sprint(g.id, "=1h"))
		}
	}
	return append(all, flags...)
}

func (g *geth) headTime() uint64 { return sure(g.HeaderByNumber(context.Background(), nil)).Time }

// nextTimestamp waits until a chain's next block may be built. A rollup's is later than every one that it has given.
func (n *network) nextTimestamp(chain *geth) uint64 {
	timestamp := chain.headTime() + 1
	if chain == n.settlement {
		timestamp = max(timestamp, uint64(time.Now().Unix()))
	} else {
		timestamp = max(timestamp, n.now+1)
		n.now = timestamp
	}
	time.Sleep(time.Until(time.Unix(int64(timestamp), 0)) - maxAhead)
	return timestamp
}

func (n *network) seal(chain *geth, calls ...call) block {
	chain.moving.Lock()
	defer chain.moving.Unlock()
	return chain.seal(n.nextTimestamp(chain), calls...)
}

// tick gives a chain an empty block at the time of day, unless it has one of this second.
func (n *network) tick(chain *geth) {
	chain.moving.Lock()
	defer chain.moving.Unlock()
	if next := uint64(time.Now().Unix()) + 1; chain.headTime() < next {
		chain.seal(next)
	}
}

// keepSettling builds settlement's blocks until the test ends.
func (n *network) keepSettling() {
	var ticking sync.WaitGroup
	ticking.Go(func() {
		for ; n.t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			n.tick(n.settlement)
		}
	})
	n.t.Cleanup(ticking.Wait)
}
