package stories

import (
	"net/http"
	"testing"
	"time"

	"golang.org/x/time/rate"
)

// Settlement's provider serves one request a second, and refuses the rest. The polls alone would use that up.
func TestSettlement_ABlockIsReadWithinARateLimit(t *testing.T) {
	n := newNetwork(t)
	v, limit := n.configure("validator-0"), rate.NewLimiter(rate.Inf, 1)
	v.follows(n.S).RPC = proxy(t, v.endpoints[n.S].URL, func(w http.ResponseWriter, _, reply []byte) {
		allowed := limit.Allow()
		if time.Sleep(20 * time.Millisecond); !allowed {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		_, _ = w.Write(reply)
	})
	const pace = 6 * time.Second
	settlesEvery(pace)(v)
	v.start().seesMove(n.S)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	limit.SetLimit(1)
	time.Sleep(3 * time.Second)
	n.every(pace, func() { n.S.Add(hello) })
	replace(a1)
	v.shows("invalid", b1)
}
