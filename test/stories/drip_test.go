package stories

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// receiptsDrip puts a relay before a chain's node. Once drip is set it answers for receipts with a space a second, and counts those replies.
func (v *node) receiptsDrip(c *chain, drip *atomic.Bool) (replies *atomic.Int64) {
	replies = new(atomic.Int64)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := io.ReadAll(r.Body)
		if drip.Load() && bytes.Contains(request, []byte(chaintest.Receipts)) {
			for replies.Add(1); drip.Load() && r.Context().Err() == nil; time.Sleep(time.Second) {
				_, _ = w.Write([]byte(" "))
				w.(http.Flusher).Flush()
			}
		} else if reply, err := http.Post(v.endpoints[c].URL, "application/json", bytes.NewReader(request)); err == nil {
			defer reply.Body.Close()
			_, _ = io.Copy(w, reply.Body)
		}
	}))
	v.t.Cleanup(func() { drip.Store(false); relay.Close() })
	v.follows(c).RPC = relay.URL
	return replies
}

func TestAVoidEndsTheWaitForAnAbandonedChainToDripASecondReading(t *testing.T) {
	n := newNetwork(t)
	v, drip := n.configure("validator-0"), new(atomic.Bool)
	replies := v.receiptsDrip(n.A, drip)
	a1 := n.A.Add(hello)
	v.start().shows("cross-unsafe", a1)
	n.S.Add(post(replace(a1)))
	v.shows("cross-safe", n.A.Head())
	drip.Store(true)
	b1 := n.B.Add(consume(a1.Message(0)))
	waitFor(t, "the second reading", func() bool { return replies.Load() > 0 })
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "a story", Force: true})
	must(t, err)
	v.waitsForAVoid(b1)
}
