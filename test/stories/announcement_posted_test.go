package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/chaintest"
)

// The batch is on settlement before the announcement is sent, and its node is slow to serve it.
func TestAnnouncementOfAPostedBlockDoesNothing(t *testing.T) {
	n, v := alone(t)
	sequencer := v.sequencerOf(n.A)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	v.endpoints[n.S].Tamper(chaintest.Receipts, func(reply string) string { time.Sleep(300 * time.Millisecond); return reply })
	n.S.Finalize(n.S.Add(post(a1), post(b1)))
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	v.shows("finalized", a1, b1)
	v.told()
}

// The block's batch is recorded, but waits behind a forged one, which has rolled the block back already.
func TestAnnouncementOfABlockWhoseBatchWaitsDoesNotKeepItOut(t *testing.T) {
	n, v := alone(t)
	sequencer := v.sequencerOf(n.A)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.shows("cross-unsafe", a1, c1)
	forgery := a1.Parent.Child(consume(forged(c1.Message(0))))
	v.endpoints[n.A].Hold(chaintest.Receipts)
	n.S.Add(post(forgery), post(a1))
	v.told("settlement-conflict A1: A1'")

	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	v.withholds(a1.Message(0))
	v.endpoints[n.A].Heal()
	n.C.KeepFilling(t)
	v.shows("cross-safe", a1)
	v.told("settlement-conflict A1: A1'", "invalid-message A1': A0")
}

func TestAnnouncementIsTakenWhileSettlementIsDown(t *testing.T) {
	n, v := alone(t)
	sequencer := v.sequencerOf(n.A)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.S].Hold(chaintest.Everything)
	go sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()) //nolint:errcheck // The story watches what comes of it.
	v.invalidatesOnceSettlementIsBack(b1)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	v.told("rollback A1: A0 B0")
}

// Settlement is dead, and may have dropped A1's batch. Or it may have posted A2.
func TestAnnouncement_TheUnpostedPartOfAnAnnouncementWaitsWhileSettlementIsUnreached(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	a2, b2 := n.pair()
	batch := n.S.Add(post(a1))
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b2)
	refusesAll(v.endpoints[n.S])
	go v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a2.End()) //nolint:errcheck // The story watches what comes of it.
	replace(batch)
	v.invalidatesOnceSettlementIsBack(b2)
	v.shows("invalid", b1)
	v.told("settlement-reorg S1:", "rollback A1: A0 B0")
}

func TestAnnouncementBelowTheFinalizedHeadSaysWhetherItsBlockIsTheFinalOne(t *testing.T) {
	n, v := alone(t)
	sequencer, a := v.sequencerOf(n.A), grow(n.A, 3)
	n.S.Finalize(n.S.Add(post(a...)))
	v.shows("finalized", a[2])
	for b, want := range map[*block]api.AnnounceOutcome{a[0]: api.OutcomePosted, a[0].Parent.Child(): api.OutcomeRolledBack} {
		reply, err := sequencer.Announce(t.Context(), n.A.ID, client.Rewind{First: b.Block, Last: b.End()})
		if err != nil || reply.Outcome != want {
			t.Errorf("for %v the outcome is %q, and not %s: %v", b, reply.Outcome, want, err)
		}
	}
	v.told()
}

// A drops A1 and A2, and says so. A1's batch has just landed, so only A2 is rolled back.
func TestAnnouncementInvalidatesThoseOfItsBlocksThatAreUnposted(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	a2, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	sequencer := v.sequencerOf(n.A)
	n.S.Add(post(a1))
	n.A.Move(a1.Parent)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a2.End()))
	v.shows("invalid", b1)
}

// Settlement drops A1's batch while its node is dead. A then drops A1 and A2, and says so until that is acknowledged.
// A's sequencer's node is dead, and the replicas keep both.
func TestAnnouncementCountsThoughTheBatchOfItsFirstBlockWasDroppedUnseen(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	a2 := n.A.Add(hello)
	batch, sequencer := n.S.Add(post(a1)), v.sequencerOf(n.A)
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1, a2)
	refusesAll(nodes[0])
	refusesAll(v.endpoints[n.S])
	replace(batch)
	rewind(nodes, a2, a1.Parent)
	err := sequencer.Call(t.Context(), nil, "belay_announceRewind", announcement(n.A, a1.Block, a2.End(), 1)...)
	if v.endpoints[n.S].Heal(); err != nil {
		must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a2.End()))
	}
	waitFor(t, "the reorganization to be recorded", func() bool {
		notices, _ := v.client.Notices(t.Context(), 0)
		return len(notices) > 0
	})
	waitFor(t, "B1 to fall", func() bool {
		if got := v.ask(checkOf(b1.Message(0), api.LocalUnsafe)); strings.HasPrefix(got, "valid") {
			t.Fatalf("the call has returned, and B1 is %s", got)
		}
		return v.standing(b1) == "invalid"
	})
}

// The node still shows A1, so only the announcement can cast the doubt.
func TestAnnouncementOfABlockThatProvesPostedIsDroppedForGood(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	sequencer := v.sequencerOf(n.A)
	batch := n.S.Add(post(a1))
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	v.shows("cross-safe", a1)
	replace(batch)
	v.shows("cross-unsafe", a1)
	v.outlasts(3*time.Second, b1)
	v.says(b1.Message(0), "valid cross-unsafe")
}
