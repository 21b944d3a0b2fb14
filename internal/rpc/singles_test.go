package rpc_test

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/test/eventually"
)

// distant confirms no round until the test lets it, and then each after a moment. It notes its largest decision.
type distant struct {
	rpctest.Backend
	largest  atomic.Int64
	confirms chan struct{}
}

func (d *distant) Begin() check.Round { return check.Round{} } // As if all had come at one time.

func (d *distant) Pending(*check.Round) <-chan struct{} {
	select {
	case <-d.confirms:
		return nil
	default:
		return d.confirms
	}
}

func (d *distant) Check(ctx context.Context, b *check.Batch) {
	d.largest.Store(max(d.largest.Load(), int64(len(b.Questions)))) // One goroutine calls it at a time.
	time.Sleep(rand.N(100 * time.Microsecond))
	d.Backend.Check(ctx, b)
}

func TestAKeysSingleChecksAreDecidedTogetherAndEachGetsItsOwnAnswer(t *testing.T) {
	t.Parallel()
	const callers, each = 32, 30
	backend := &distant{confirms: make(chan struct{})}
	server := rpctest.NewServer(backend)
	door := open(t, server)
	answers := map[uint64]string{5: `"finalized"`, 65: `"cross-safe"`, 85: `"cross-unsafe"`, 95: `"below-level"`, 200: `"not-seen"`}
	var calling sync.WaitGroup
	for range callers {
		calling.Go(func() {
			for k := range each {
				for block, want := range answers {
					asked, _ := json.Marshal(checkOfBlock(block, 1+k%3))
					reply := overHTTP(t, door.URL, keyed(rpctest.EntryKey), callOf("belay_check", string(asked)))
					if !strings.Contains(reply, want) {
						t.Errorf("block %d got %s", block, reply)
					}
					break // A map gives its entries in a random order.
				}
			}
		})
	}
	eventually.Holds(t, "every caller waits", func() bool { return server.Singles(rpctest.EntryKey) == callers })
	close(backend.confirms)
	if calling.Wait(); backend.largest.Load() < callers/2 {
		t.Errorf("at most %d were decided together", backend.largest.Load())
	}
}
