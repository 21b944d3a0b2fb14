package stories

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/chaintest"
)

// The batch is on settlement before the announcement is sent, and its node is slow to serve it.
func TestAnAnnouncementOfAPostedBlockDoesNothing(t *testing.T) {
	n, v := alone(t)
	sequencer := v.sequencerOf(n.A)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	v.endpoints[n.S].Tamper(chaintest.Receipts, func(reply string) string { time.Sleep(300 * time.Millisecond); return reply })
	n.S.Finalize(n.S.Add(post(a1), post(b1)))
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block))
	v.shows("finalized", a1, b1)
	v.told()
}

// The block's batch is recorded, but waits behind a forged one, which has rolled the block back already.
func TestAnAnnouncementOfABlockWhoseBatchWaitsDoesNotKeepItOut(t *testing.T) {
	n, v := alone(t)
	sequencer := v.sequencerOf(n.A)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.shows("cross-unsafe", a1, c1)
	forgery := a1.Parent.Child(consume(forged(c1.Message(0))))
	v.endpoints[n.A].Hold(chaintest.Receipts)
	n.S.Add(post(forgery), post(a1))
	v.told("settlement-conflict A1: A1'")

	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block))
	v.withholds(a1.Message(0))
	v.endpoints[n.A].Heal()
	v.shows("cross-safe", a1)
	v.told("settlement-conflict A1: A1'", "invalid-message A1': A0")
}

func TestAnAnnouncementIsTakenWhileSettlementIsDown(t *testing.T) {
	n, v := alone(t)
	sequencer := v.sequencerOf(n.A)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.S].Hold(chaintest.Everything)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block))
	v.told("rollback A1: A0 B0")
}

// A's node is 30 ms away. Its sequencer announces blocks that never were, within its ration.
func TestIdleAnnouncementsHideNoRollback(t *testing.T) {
	n, v := alone(t)
	sequencer := v.sequencerOf(n.A)
	a1, b1 := n.pair()
	v.endpoints[n.A].Tamper(chaintest.Everything, func(reply string) string { time.Sleep(30 * time.Millisecond); return reply })
	v.shows("cross-unsafe", b1)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for k, tick := uint64(1000), time.Tick(21*time.Millisecond); ctx.Err() == nil; k++ {
			<-tick
			never := api.Block{Number: k, Hash: common.Hash{1}}
			go func() { _ = sequencer.Call(ctx, nil, "belay_announceRewind", announcement(n.A, never, never, k)...) }()
		}
	}()
	time.Sleep(time.Second)

	replace(a1)
	v.told("rollback A1: A0 B0")
}

// A's sequencer announces a rewind, and then stops. Its two replicas keep the old branch, as real ones do.
func TestALateConsumerOfAnAnnouncedRewindWaitsUntilTheReplicasShowANewBlock(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	nodes[0].Lag(a1.Parent)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block))
	v.told("rollback A1: A0")
	nodes[0].Hold(chaintest.Everything)

	b1 := n.B.Add(consume(a1.Message(0)))
	v.keeps("needs source A1", b1)
	v.withholds(b1.Message(0))
	replace(a1)
	v.shows("invalid", b1)
}

// A drops A1 to A3, says so, and goes back while that waits for settlement. One voter does not hear A.
func TestAnAnnouncementCountsThoughItIsTakenBack(t *testing.T) {
	for name, goBack := range map[string]func(a1, a3 *block){
		"to its last block":       func(_, a3 *block) { a3.Chain.Move(a3) },
		"to a child of its first": func(a1, _ *block) { a1.Chain.Move(a1.Child()) },
	} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restart ", restart), func(t *testing.T) {
				n, voters := threeVoters(t)
				v := voters[0]
				refusesAll(voters[2].endpoints[n.A])
				a1, b1 := n.pair()
				a3 := grow(n.A, 2)[1]
				v.shows("cross-unsafe", b1, a3)
				release := n.withholdSettlement(voters...)
				n.A.Move(a1.Parent)
				v.announces(a1, a3)
				goBack(a1, a3)
				v.hears(n.A)
				if restart {
					killAll(voters...)
					start(voters...)
				}
				c1 := n.C.Add(consume(a1.Message(0)))
				v.shows("needs source A1", c1)
				release()
				v.shows("invalid", b1, c1)

				// A1 returns under a block above A3, and only a new consumer stands.
				v.shows("cross-unsafe", grow(n.A, 2)[1], a1)
				v.shows("cross-unsafe", n.C.Move(c1.Parent.Child(consume(a1.Message(0)))))
				v.shows("invalid", b1)
			})
		}
	}
}

func TestAnAnnouncementFellsNothingOnceItsLastBlockHasAChild(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	release := n.withholdSettlement(v)
	v.announces(a1, a1)
	a2 := n.A.Add()
	waitFor(t, "the child", func() bool { return v.standing(a2) != "unknown" })
	release()
	v.keeps("cross-unsafe", b1, a2)
	v.told()
}

// Settlement is dead, and may have dropped A1's batch. A2 does not wait for that.
func TestTheUnpostedPartOfAnAnnouncementFallsWhileSettlementIsUnreached(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	a2, b2 := n.pair()
	batch := n.S.Add(post(a1))
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b2)
	refusesAll(v.endpoints[n.S])
	go v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a2.Block) //nolint:errcheck // The story watches what comes of it.
	v.told("rollback A2: A1 B1")
	replace(batch)
	v.endpoints[n.S].Heal()
	v.shows("invalid", b1)
}

func TestAnAnnouncementBelowTheFinalizedHeadSaysWhetherItsBlockIsTheFinalOne(t *testing.T) {
	n, v := alone(t)
	sequencer, a := v.sequencerOf(n.A), grow(n.A, 3)
	n.S.Finalize(n.S.Add(post(a...)))
	v.shows("finalized", a[2])
	for b, want := range map[*block]api.AnnounceOutcome{a[0]: api.OutcomePosted, a[0].Parent.Child(): api.OutcomeRolledBack} {
		reply, err := sequencer.Announce(t.Context(), n.A.ID, client.Rewind{First: b.Block, Last: b.Block})
		if err != nil || reply.Outcome != want {
			t.Errorf("for %v the outcome is %q, and not %s: %v", b, reply.Outcome, want, err)
		}
	}
	v.told()
}
