package check

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// holding is a scene in which checks are held.
type holding struct {
	*scene
	topics topics
	// key is whose checks come next.
	key common.Hash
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
		defer time.Sleep(2 * maxWait)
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
	e, hits := h.evidence(new(Supports)), make([]match.Hit, len(claims))
	for k, claim := range claims {
		if i, _ := h.state.IndexOf(claim.ChainID); claim.BlockNumber <= h.heads[i].Number {
			hits[k] = *hitOf(i, h.state.Chain(i).At(claim.BlockNumber))
		}
	}
	q := &Question{Claims: claims, MinLevel: level, Executing: api.Executing{Timestamp: hexutil.Uint64(h.now.Unix())}}
	reason := e.check(q, hits).Reason
	topic, ok := topicOf(e, q, reason, h.key)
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

func TestManyChecksThatLackTheirLogsAreWokenOnlyOnceThoseMayBeAbsent(t *testing.T) {
	withHolding(t, func(h *holding) {
		var a1 *testBlock
		h.change(func() { a1 = h.publish(0) })
		join := func(chain int, number uint64, decidedOn *safety.State) *Event {
			return h.topics.join(topic{chain: chain, number: number, level: api.CrossSafe}, decidedOn)
		}
		for range 2 * maxWait / backstopPerCheck {
			join(0, 3, h.state)
		}
		unread, unbuilt, stalled := join(0, 1, h.state), join(1, 5, h.state), join(0, 3, h.state)
		time.Sleep(foundPace + lookPace)
		h.woken("while nothing has changed", false, unread, unbuilt, stalled)

		before := h.state
		h.change(func() { h.publish(1) })
		late := join(1, 6, h.state)
		join(1, 6, before)
		time.Sleep(lookPace)
		h.woken("once their chain may have passed their timestamps", true, unbuilt, late)
		h.woken("after another chain's block", false, unread, stalled)

		h.change(func() { h.apply(digestOf(0, a1)) })
		time.Sleep(lookPace)
		h.woken("once its block has been read, though it is below the level", true, unread)
		h.woken("after a lower block has been read", false, stalled)
		time.Sleep(maxWait)
		h.woken("by the backstop", true, stalled)
		alone := join(0, 3, h.state)
		time.Sleep(lookPace)
		h.woken("once few are held", true, alone)
	})
}

func TestACheckOfSeveralComingBlocksWaitsForTheNewest(t *testing.T) {
	withHolding(t, func(h *holding) {
		a2 := claimOf(0, h.grow(0), 0)
		a2.BlockNumber, a2.Timestamp = 2, a2.Timestamp+2
		a3 := a2
		a3.BlockNumber, a3.Timestamp = 3, a2.Timestamp+2
		h.now = h.now.Add(4 * time.Second)
		both := h.hold(api.ReasonNotSeen, api.CrossUnsafe, a2, a3)
		h.grow(0)
		h.woken("after the older block", false, both)
		h.grow(0)
		h.woken("after the newer", true, both)
	})
}

// The check waits for the younger block, and the older log may turn out absent meanwhile.
func TestNoOtherClientsChecksPutOffOneThatLacksLogsInSeveralBlocks(t *testing.T) {
	withHolding(t, func(h *holding) {
		older, younger := claimOf(0, h.grow(0), 0), claimOf(1, h.grow(1), 0)
		older.BlockNumber, older.Timestamp = 2, older.Timestamp+2
		younger.BlockNumber, younger.Timestamp = 3, younger.Timestamp+4
		h.now = h.now.Add(4 * time.Second)
		var ofOne, ofBoth *Event
		for range 2 * foundPace / backstopPerCheck {
			ofOne, ofBoth = h.hold(api.ReasonNotSeen, api.CrossUnsafe, younger), h.hold(api.ReasonNotSeen, api.CrossUnsafe, older, younger)
		}
		h.key = common.Hash{2}
		keyed := h.hold(api.ReasonNotSeen, api.CrossUnsafe, older, younger)
		h.grow(0)
		time.Sleep(lookPace)
		h.woken("once the older block has come", true, keyed)
		h.woken("while their client has so many", false, ofOne, ofBoth)
	})
}

func TestAHaltsManyChecksAreDecidedAgainOnlySeldomOrAtItsEnd(t *testing.T) {
	withHolding(t, func(h *holding) {
		a1 := claimOf(0, h.grow(0), 0)
		h.change(func() { h.apply(&safety.Halt{Key: "k"}) })
		crowd := func() *Event {
			for range 2 * maxWait / backstopPerCheck {
				h.topics.join(topic{chain: noChain}, h.state)
			}
			return h.hold(api.ReasonHalted, api.CrossUnsafe, a1)
		}
		alone := h.hold(api.ReasonHalted, api.CrossUnsafe, a1)
		time.Sleep(lookPace)
		h.woken("while few are held", true, alone)
		first := crowd()
		time.Sleep(maxWait - time.Millisecond)
		h.woken("while so many are", false, first)
		time.Sleep(time.Millisecond)
		h.woken("by the backstop", true, first)
		second := crowd()
		h.change(func() { h.apply(&safety.Resume{Halt: 1}) })
		h.woken("after the resume", true, second)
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

func TestACheckThatIsTooYoungIsWokenOnceItsWholeSupportIsBuried(t *testing.T) {
	withHolding(t, func(h *holding) {
		later := func(chain int) {
			h.now = h.now.Add(2 * time.Second)
			h.grow(chain)
		}
		b1 := h.grow(1)
		h.change(func() {
			digest := digestOf(0, h.publish(0))
			digest.Links = []safety.Link{{Chain: 1, Block: b1.Block()}}
			h.apply(digest)
			h.apply(&safety.SetRoute{MinAge: new(uint64(4))})
		})
		a1 := claimOf(0, h.heads[0], 0)
		later(0)
		a2 := claimOf(0, h.heads[0], 0)
		first, both := h.hold(api.ReasonTooYoung, api.LocalUnsafe, a1), h.hold(api.ReasonTooYoung, api.CrossUnsafe, a1, a2)
		safe := h.hold(api.ReasonTooYoung, api.CrossSafe, a1)
		later(0)
		h.woken("while its source's chain stands still", false, first, both, safe)
		later(1)
		h.woken("once that chain has gone on", true, first)
		h.woken("while its younger message is too young", false, both)
		later(0)
		h.woken("once that is buried too", true, both)
		h.woken("while it lacks its level", false, safe)

		lifted := h.hold(api.ReasonTooYoung, api.CrossUnsafe, claimOf(0, h.heads[0], 0))
		h.change(func() { h.apply(&safety.SetRoute{MinAge: new(uint64(0)), After: 1}) })
		h.woken("after the lift", true, lifted)
	})
}

// B1 consumes from A1. A then rewinds below a later block, and is slow to build its way back.
func TestChecksThatRestOnAnOverdueChainWantNoPollAndSleepUntilItsNextBlock(t *testing.T) {
	withHolding(t, func(h *holding) {
		h.withThreeNodes().allShowHeads()
		a1 := h.grow(0)
		h.index(0, a1, 1)
		h.change(func() {
			digest := digestOf(1, h.publish(1))
			digest.Links = []safety.Link{{Chain: 0, Block: a1.Block()}}
			h.apply(digest)
		})
		own, dependent, forged := claimOf(0, a1, 0), claimOf(1, h.heads[1], 0), claimOf(0, a1, 1)
		later := func(by time.Duration) {
			h.change(func() { h.now = h.now.Add(by) })
			h.grow(1)
		}
		later(6 * time.Second)
		a2 := h.grow(0).Block()
		h.change(func() { h.apply(&safety.Rewind{First: a2, Last: a2}) })
		h.heads[0] = a1
		decide := func(claim message.Claim) *Evidence {
			e := h.evidence(new(Supports))
			e.Arrived = e.Arrived.Add(2 * time.Second) // The readings are too old, so a poll might help.
			i, _ := e.State.IndexOf(claim.ChainID)
			hit := hitOf(i, e.State.Chain(i).At(1))
			hit.Found = claim != forged
			q := Question{Claims: []message.Claim{claim}, Executing: api.Executing{Timestamp: hexutil.Uint64(h.now.Unix())}}
			if got := e.check(&q, []match.Hit{*hit}); got != retry(api.ReasonUnconfirmed) {
				t.Fatalf("it got %+v", got)
			}
			return e
		}
		for _, overdue := range []bool{false, true} {
			later(4 * time.Second)
			for _, claim := range []message.Claim{own, dependent, forged} {
				if e := decide(claim); e.holdUp.overdue != overdue || (len(e.Wanted) == 0) != overdue {
					t.Errorf("at %v, it is overdue (%v), and wants %v", h.now.Sub(epoch), e.holdUp.overdue, e.Wanted)
				}
			}
		}
		e := decide(forged)
		ofForged, _ := topicOf(e, new(Question), api.ReasonUnconfirmed, h.key)
		events := []*Event{h.hold(api.ReasonUnconfirmed, api.CrossUnsafe, own), h.hold(api.ReasonUnconfirmed, api.CrossUnsafe, dependent)}
		time.Sleep(foundPace / 2)
		events = append(events, h.topics.join(ofForged, h.state))
		for k, event := range events {
			if !event.isSure(api.ReasonUnconfirmed) {
				t.Errorf("check %d would be given back", k)
			}
		}
		h.woken("while the chain is overdue", false, events...)
		h.change(func() { h.apply(digestOf(0, h.publish(0))) }) // Only another validator has heard of that block.
		time.Sleep(minPause)
		h.woken("once another validator may vouch", true, events...)
	})
}
