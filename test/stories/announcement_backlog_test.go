//go:build !invariants

// The audit of invariants reads every block at every record, which is the very cost that this story is about.

package stories

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/test/chaintest"
)

// C has been retired. A publishes nearly as many empty blocks as Belay keeps, and serves no receipts. With its key it then
// announces rewinds of blocks that nobody has seen, no faster than each validator takes them. B depends on nothing.
func TestAnnouncement_AChainWithALongBacklogStallsNobodyByItsAnnouncements(t *testing.T) {
	n, voters := threeVoters(heavy(t))
	v := voters[0]
	key := v.issueKey("A", n.A.ID)
	for _, v := range voters {
		v.endpoints[n.A].Hold(chaintest.Receipts)
	}
	for head := n.A.Head(); head.Number < 250_000; {
		for range 500 {
			head = head.Child()
		}
		n.A.Move(head)
		for _, v := range voters {
			waitFor(t, "A's head", func() bool {
				shown := v.status().Chains[0].Nodes[0].Head
				return shown != nil && *shown == head.Block
			})
		}
	}
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.C.ID, Reason: "closed", Force: true, Retire: true})
	must(t, err)

	ctx, stop := context.WithCancel(t.Context())
	var announcing sync.WaitGroup
	defer announcing.Wait()
	defer stop()
	isolated := func(when string) {
		b := n.B.Add(hello)
		v.shows("cross-unsafe", b)
		if when != "at first" {
			for k, to := range voters {
				announcing.Go(func() { announceIdly(ctx, to, key, uint64(k+1)<<40) })
			}
			time.Sleep(20 * time.Second)
		}
		replace(b)
		began := time.Now()
		var halting sync.WaitGroup
		defer halting.Wait()
		halting.Go(func() {
			_, err := v.admin.Halt(ctx, api.HaltRequest{Reason: when, ChainID: n.A.ID})
			if took := time.Since(began); err != nil || took > 2*time.Second {
				t.Errorf("%s, a halt took %v, and ended with %v", when, took, err)
			} else {
				t.Logf("%s, a halt took %v", when, took)
			}
		})
		for v.standing(b) != "rolled-back" {
			if time.Sleep(lookPace); time.Since(began) > 10*time.Second {
				t.Errorf("%s, 10 s after B's rollback its block is: %s", when, v.standing(b))
				return
			}
		}
		t.Logf("%s, B's rollback took %v", when, time.Since(began))
	}
	isolated("at first")
	isolated("among A's announcements")
}

// announceIdly announces made-up blocks of A from a height up, at the pace of the ration, until ctx ends.
func announceIdly(ctx context.Context, to *node, key string, number uint64) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ; sleep.For(ctx, time.Second/rpc.AnnouncementsPerSecond); number++ {
		b := api.Block{Number: number, Hash: common.Hash{1}}
		call, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": "belay_announceRewind", "params": announcement(to.A, b, b, uint64(time.Now().UnixNano()))})
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+to.config.Listen.RPC, strings.NewReader(string(call)))
		request.Header.Set("Authorization", "Bearer "+key)
		calls.Go(func() {
			if response, err := http.DefaultClient.Do(request); err == nil {
				response.Body.Close()
			}
		})
	}
}
