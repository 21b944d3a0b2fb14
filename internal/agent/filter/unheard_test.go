package filter

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

func TestAPollThatBelayDoesNotAnswerEmptiesThePool(t *testing.T) {
	r := newRig(t)
	r.admit()
	r.filter.failsafe.maxPollWait = 50 * time.Millisecond
	if r.belay.Intercept(optest.Down); !r.raised() {
		t.Error("the failsafe is off, though a halt may have begun")
	}
}

func TestTheFailsafeOutlastsPollsThatTimeOut(t *testing.T) {
	r := newRig(t)
	r.admit()
	f := r.filter.failsafe
	f.raisedFor, f.lateAfter = 150*time.Minute, 90*time.Minute // An hour stands for a second.
	pollAfter := func(d time.Duration) bool {
		f.age(d)
		return r.raised()
	}
	r.belay.With(func(s *script) { s.Notify(fall(source, 10)) })
	for lost := range 5 {
		if !pollAfter(2 * time.Hour) {
			t.Fatalf("the failsafe has fallen after %d replies, which were all lost", lost)
		}
	}
	if got := []bool{pollAfter(time.Hour), pollAfter(time.Hour), pollAfter(time.Hour), pollAfter(2 * time.Hour)}; !slices.Equal(got, []bool{true, true, false, false}) {
		t.Errorf("a pool that keeps pace again gets %v", got)
	}
}

func TestOnlyARealHaltRefusesAnEmptyCheck(t *testing.T) {
	r := newRig(t)
	for code, halt := range map[int]api.Halt{0: {Key: api.SettlementUnread}, api.CodeHalted: {Number: 1}} {
		r.belay.With(func(s *script) { s.Gate.Halts = []api.Halt{halt} })
		eventually.Holds(t, fmt.Sprint("an empty check gets ", code), func() bool {
			return codeOf(r.filter.check(t.Context(), nil, "cross-unsafe", descriptor{Timestamp: new(hexutil.Uint64(1))})) == code
		})
	}
}

// lossyPool returns a pool that holds a message. While losing is set, its connection ends in place of each reply.
func (r *rig) lossyPool(filter http.Handler, losing *atomic.Bool) *optest.Pool {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if losing.Load() {
			filter.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		filter.ServeHTTP(w, request)
	}))
	r.t.Cleanup(server.Close)
	r.pool = optest.NewPool(r.t, server.URL)
	r.admit()
	return r.pool
}

// wantEvictedAfterLostReplies withdraws a message, and has the pool poll once a second. Five replies are lost.
func (r *rig) wantEvictedAfterLostReplies(filter http.Handler) {
	var losing atomic.Bool
	pool, f := r.lossyPool(filter, &losing), r.filter.failsafe
	f.raisedFor, f.lateAfter = 150*time.Minute, 90*time.Minute // An hour stands for a second.
	r.belay.With(func(s *script) { s.Notify(fall(source, 10)) })
	var raised bool
	for poll := range 12 {
		losing.Store(poll < 5)
		f.age(time.Hour)
		raised = pool.Poll()
	}
	if len(pool.Pending()) > 0 {
		r.t.Error("the pool never sees the failsafe")
	} else if raised {
		r.t.Error("the failsafe stays up for a pool that has heard it")
	}
}

func TestTheFailsafeOutlastsConnectionsThatBreak(t *testing.T) {
	r := newRig(t)
	r.wantEvictedAfterLostReplies(r.filter)
}

func (f *failsafe) age(by time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.raisedUntil, f.polledAt = f.raisedUntil.Add(-by), f.polledAt.Add(-by)
}
