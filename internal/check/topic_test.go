package check

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// holding is a scene in which checks are held.
type holding struct {
	*scene
	topics topics
	// mu is held while the scene changes.
	mu sync.Mutex
}

func withHolding(t *testing.T, test func(*holding)) {
	s := newScene(t, 2)
	synctest.Test(t, func(t *testing.T) {
		s.TB = t
		h := &holding{scene: s}
		h.topics.latestState = func() *safety.State { return s.state }
		h.topics.latest = func() (Evidence, bool) {
			h.mu.Lock()
			defer h.mu.Unlock()
			e := *s.evidence(new(Supports))
			e.Readings = maps.Clone(s.nodes)
			return e, true
		}
		defer time.Sleep(2 * foundPace)
		test(h)
	})
}

func (h *holding) change(do func()) {
	h.mu.Lock()
	before := h.state
	do()
	h.mu.Unlock()
	h.topics.notify(before, h.state)
}

// grow adds a cross-unsafe block to a chain.
func (h *holding) grow(i int) (b *testBlock) {
	h.change(func() {
		b = h.publish(i)
		h.apply(digestOf(i, b))
		h.allShowHeads()
	})
	return b
}

// hold decides a check, each of whose logs is there if its block is, and returns what it waits for.
func (h *holding) hold(want api.Reason, level api.Level, claims ...message.Claim) *Event {
	h.Helper()
	e, hits := h.evidence(new(Supports)), make([]verdict.Hit, len(claims))
	for k, claim := range claims {
		if i, _ := h.state.IndexOf(claim.ChainID); claim.BlockNumber <= h.heads[i].Number {
			hits[k] = *hitOf(i, h.state.Chain(i).At(claim.BlockNumber))
		}
	}
	q := &Question{Claims: claims, MinLevel: level, Executing: api.Executing{Timestamp: hexutil.Uint64(h.now.Unix())}}
	reason := e.check(q, hits).Reason
	topic, ok := topicOf(e, q, reason)
	if reason != want || !ok {
		h.Fatalf("it got %q, and not %q, or has no topic", reason, want)
	}
	return h.topics.join(topic, h.state)
}

func (h *holding) woken(when string, want bool, events ...*Event) {
	h.Helper()
	synctest.Wait()
	for k, e := range events {
		if e.hasHappened() != want {
			h.Errorf("%s, that check %d is woken is %v", when, k, !want)
		}
	}
}

func TestAHeldCheckIsWokenByItsOwnBlockAndNoOther(t *testing.T) {
	withHolding(t, func(h *holding) {
		a1, b1 := claimOf(0, h.grow(0), 0), claimOf(1, h.grow(1), 0)
		a3, far := a1, a1
		a3.BlockNumber, far.BlockNumber = 3, 1<<60
		safe, final := h.hold(api.ReasonBelowLevel, api.CrossSafe, a1), h.hold(api.ReasonBelowLevel, api.Finalized, a1)
		both := h.hold(api.ReasonBelowLevel, api.CrossSafe, a1, b1)
		coming, never := h.hold(api.ReasonBelowLevel, api.CrossSafe, a1, a3), h.hold(api.ReasonNotSeen, api.LocalUnsafe, far)
		h.grow(0)
		h.woken("after another block", false, safe, final, both, coming, never)
		h.grow(0)
		h.woken("once its block is cross-unsafe", true, coming)
		h.change(func() { h.apply(&safety.Rewind{Chain: 1, First: h.heads[1].Block(), Last: h.heads[1].Block()}) })
		h.woken("after a notice for its second log", true, both)
		h.woken("after another chain's notice", false, safe, final, never)
		h.change(func() { h.post(false, 0) })
		h.woken("once its block is posted", true, safe)
		time.Sleep(lookPace)
		h.woken("as its log may have turned out absent", true, never)
		h.woken("while its block is only cross-safe", false, final)
		h.change(func() { h.apply(&safety.Halt{Key: "k"}) })
		h.woken("after a halt", true, final)
		halted := h.hold(api.ReasonHalted, api.CrossSafe, a1)
		h.woken("during a halt", false, halted)
		h.change(func() { h.apply(&safety.Resume{Halt: 1}) })
		h.woken("after the resume", true, halted)
	})
}

func TestManyHeldChecksWaitLongerOnlyForAChainWhoseDigestingIsBehind(t *testing.T) {
	withHolding(t, func(h *holding) {
		h.change(func() {
			h.publish(0)
			h.now = h.now.Add(foundPace)
			h.publish(0)
		})
		join := func(chain int, number uint64) *Event {
			return h.topics.join(topic{chain: chain, number: number, level: api.CrossUnsafe}, h.state)
		}
		for range 4 * lookPace / pausePerCheck {
			join(0, 1)
		}
		behind, upToDate := join(0, 2), join(1, 1)
		time.Sleep(lookPace)
		h.woken("at the usual pace", true, upToDate)
		h.woken("while so many are held", false, behind)
		time.Sleep(3 * lookPace)
		h.woken("after a pause for each", true, behind)
		alone := join(0, 2)
		time.Sleep(lookPace)
		h.woken("once few are held", true, alone)
	})
}

func TestACheckThatWasDecidedOnAnOlderStateMissesNoChange(t *testing.T) {
	withHolding(t, func(h *holding) {
		decidedOn := h.state
		h.grow(0)
		h.woken("as its block has come", true, h.topics.join(topic{number: 1, level: api.CrossUnsafe}, decidedOn))
		h.woken("as only another has", false, h.topics.join(topic{number: 2, level: api.CrossUnsafe}, decidedOn))
	})
}

func TestChecksOfASilentChainSleepUntilItIsHeard(t *testing.T) {
	withHolding(t, func(h *holding) {
		a1 := claimOf(0, h.grow(0), 0)
		h.now = h.now.Add(2 * time.Second)
		doubted := h.hold(api.ReasonUnconfirmed, api.CrossUnsafe, a1)
		time.Sleep(foundPace / 2)
		h.woken("while the chain is silent", false, doubted)
		h.change(h.allShowHeads)
		time.Sleep(minPause)
		h.woken("once it is heard", true, doubted)
	})
}
