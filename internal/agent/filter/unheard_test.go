package filter

import (
	"fmt"
	"slices"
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
		f.mu.Lock()
		f.raisedUntil, f.polledAt = f.raisedUntil.Add(-d), f.polledAt.Add(-d)
		f.mu.Unlock()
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
