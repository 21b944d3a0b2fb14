package stories

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/testnet"
)

// baiter returns the URL of a node that is always one made-up block ahead of a chain. It serves all that
// is real at once. Asked for a made-up block's receipts, it sends a space every second. It counts those requests.
func baiter(t *testing.T, c *chain) (url string, begun, ended *atomic.Int64) {
	inner, madeUp, begun, ended := c.Serve(t), new(sync.Map), new(atomic.Int64), new(atomic.Int64)
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			bait := c.Head().Child(emit("bait"))
			c.Forget(bait)
			madeUp.Store(bait.Hash.Hex(), true)
			inner.Lag(bait)
		}
	}()
	server := testnet.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := io.ReadAll(r.Body)
		if _, params, asks := strings.Cut(string(request), `Receipts","params":["`); asks {
			if _, bait := madeUp.Load(params[:66]); bait {
				begun.Add(1)
				defer ended.Add(1)
				for ; ctx.Err() == nil && r.Context().Err() == nil; time.Sleep(time.Second) {
					_, _ = io.WriteString(w, " ")
					w.(http.Flusher).Flush()
				}
				return
			}
		}
		reply, err := http.Post(inner.URL, "application/json", bytes.NewReader(request))
		if err == nil {
			defer reply.Body.Close()
			_, _ = io.Copy(w, reply.Body)
		}
	}))
	t.Cleanup(func() { stop(); server.Close() })
	return server.URL, begun, ended
}

// Two of B's three nodes are healthy all along. Each such fetch once held one of the chain's four slots for a minute.
func TestNode_OneNodeThatDripsItsMadeUpBlocksStopsNothing(t *testing.T) {
	for _, count := range []int{1, 3} {
		t.Run(fmt.Sprint(count, " voters"), func(t *testing.T) {
			n := newNetwork(t)
			voters := n.found(count)
			n.threeNodes(n.B, voters...)
			liar, begun, ended := baiter(t, n.B)
			for _, v := range voters {
				v.follows(n.B).Nodes[2] = liar
			}
			start(voters...)
			v := voters[0]
			// No slot is held up, if far more fetches are begun than there are slots, and yet each ends with its bait.
			waitFor(t, "many baits to be taken", func() bool {
				v.says(n.B.Add(hello).Message(0), "valid cross-unsafe")
				time.Sleep(400 * time.Millisecond)
				return begun.Load() > int64(8*count)
			})
			source, consumer := n.pair()
			v.shows("cross-unsafe", consumer)
			replace(source)
			v.owes(n.B, consumer.Parent.String())
			waitFor(t, "the fetches to end", func() bool { return begun.Load()-ended.Load() <= int64(count) })
		})
	}
}
