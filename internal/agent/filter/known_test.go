package filter

import (
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
)

func TestTheFailsafeOutlastsRepliesThatAreLost(t *testing.T) {
	if known.Bug(t, "failsafe-reply-lost", `the pool never sees the failsafe`) {
		return
	}
	r := newRig(t)
	filter, err := url.Parse(r.url)
	if err != nil {
		t.Fatal(err)
	}
	r.wantEvictedAfterLostReplies(httputil.NewSingleHostReverseProxy(filter))
}

func TestAPoolThatCannotHearItsAgentObeysAHalt(t *testing.T) {
	if known.Bug(t, "filter-alone", `the next block consumes`) {
		return
	}
	r := newRig(t)
	var down atomic.Bool
	pool := r.lossyPool(r.filter, &down)
	down.Store(true)
	r.belay.With(func(s *script) { s.Gate.Halts = []api.Halt{{Number: 1}} })
	if pool.Poll(); len(pool.Pending()) > 0 {
		t.Error("the next block consumes a message after the halt")
	}
}
