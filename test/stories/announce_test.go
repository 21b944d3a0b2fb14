package stories

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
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
