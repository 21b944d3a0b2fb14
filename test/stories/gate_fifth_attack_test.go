package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// In these stories validators are far apart, or do not all hear the same.

// startWithPair starts some validators, and waits until each vouches for a source on A and its consumer on B.
func (n *network) startWithPair(validators ...*node) (source, consumer *block) {
	start(validators...)
	source, consumer = n.pair()
	for _, v := range validators {
		v.shows("cross-unsafe", consumer)
	}
	return source, consumer
}

// fellsAtAll demands a notice that may never come. It allows twice the promised time, as the machine may be busy.
func (v *node) fellsAtAll(b *block) {
	v.t.Helper()
	for began := time.Now(); v.standing(b) != "invalid"; time.Sleep(5 * lookPace) {
		if time.Since(began) > 20*time.Second {
			v.t.Fatalf("after 20 s there is no notice of %v, which is %s", b, v.standing(b))
		}
	}
}

// readsInVain has a validator read some batches that it cannot record, as they are behind a block that its node does not serve.
func (v *node) readsInVain(batches ...chaintest.Log) {
	unread, node := v.S.Head().Child(v.idleBatch()), v.endpoints[v.S]
	node.Tamper(chaintest.Calls(`Receipts","params":["`+unread.Hash.Hex()), func(string) string { return "" })
	v.S.Move(unread.Child(batches...))
	v.meetsFault(v.S, 3)
	waitFor(v.t, "the batches to be read", v.hadItsChance())
}

// aloneReads is readsInVain, while the other validators' nodes trail. The validator's own then restarts behind.
func (v *node) aloneReads(others []*node, batches ...chaintest.Log) {
	old := v.S.Head()
	for _, other := range others {
		other.endpoints[v.S].Lag(old)
	}
	v.readsInVain(batches...)
	v.endpoints[v.S].Lag(old)
}

// wouldNotAbandon waits until the preview of an abandon is refused for a reason. Unlike the abandon, it does no harm if a stall lets it through.
func (v *node) wouldNotAbandon(c *chain, why string) {
	v.t.Helper()
	eventually(v.t, "the preview of an abandon", why, func() string {
		switch _, err := v.admin.PreviewAbandon(v.t.Context(), api.AbandonRequest{ChainID: c.ID, Reason: "a story"}); {
		case err == nil:
			return "allowed"
		case !strings.Contains(err.Error(), why):
			return err.Error()
		}
		return why
	})
}

// Only the third voter hears A, and the first does not reach it.
func TestAChainIsNotSilentWhileAVoterTwoHopsAwayHearsIt(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	n.startWithPair(voters...)
	between.sever(voters[0], voters[2])
	refusesAll(voters[0].endpoints[n.A])
	refusesAll(voters[1].endpoints[n.A])
	voters[0].wouldNotAbandon(n.A, "a validator that validator-1 reaches hears it")
}

// Only the third voter has read A1's batch, and the first does not reach it. The second is cut off from settlement.
func TestAVoterPassesOnWhichBatchesItsPeersHaveRead(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	a1, _ := n.startWithPair(voters...)
	between.sever(voters[0], voters[2])
	refusesAll(voters[1].endpoints[n.S])
	voters[2].aloneReads(voters[:2], post(a1))
	for _, v := range voters {
		refusesAll(v.endpoints[n.A])
	}
	voters[0].wouldNotAbandon(n.A, "a validator has read a batch of chain 1")
}

// One voter has read A1's batch, and has told the others. Settlement has died, and A leaves A1. That voter is then paused.
func TestABatchStaysSeenWhileTheVoterThatReadItIsPaused(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	a1, b1 := n.startWithPair(voters...)
	voters[2].aloneReads(voters[:2], post(a1), post(b1))
	for _, v := range voters {
		refusesAll(v.endpoints[n.S])
	}
	replace(a1)
	for _, v := range voters[:2] {
		waitFor(t, "the others to be told", v.hadItsChance())
	}
	voters[2].pause()
	voters[0].outlasts(10*time.Second, b1)
}

// One voter has read A1's batch. It is 400 ms from the others, to whom settlement's node seems healthy. A leaves A1.
func TestABatchIsSeenThoughTheVoterThatReadItIsFarAway(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	a1, b1 := n.startWithPair(voters...)
	voters = leaderFirst(voters)
	between.slow(400*time.Millisecond, voters[2], voters[:2]...)
	voters[2].aloneReads(voters[:2], post(a1), post(b1))
	replace(a1)
	voters[0].outlasts(10*time.Second, b1)
}

// Settlement drops A1's batch while its node is dead. A then drops A1 and A2, and says so until that is acknowledged.
// A's sequencer's node is dead, and the replicas keep both.
func TestAnAnnouncementCountsThoughTheBatchOfItsFirstBlockWasDroppedUnseen(t *testing.T) {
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
	err := sequencer.Call(t.Context(), nil, "belay_announceRewind", announcement(n.A, a1.Block, a2.Block, 1)...)
	if v.endpoints[n.S].Heal(); err != nil {
		must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a2.Block))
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

// A drops A1 for two other blocks, and posts those. Their batch is read, and settlement dies before it can be recorded.
func TestABatchOfItsRivalsDoesNotCountAsABlocksOwn(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	a1, b1 := n.startWithPair(v)
	rival := a1.Parent.Child()
	head := rival.Child()
	v.readsInVain(post(rival, head))
	refusesAll(v.endpoints[n.S])
	n.A.Move(head)
	v.fellsAtAll(b1)
}

// Two voters hear A, and not settlement. The third hears settlement, and not A. It is 600 ms from them.
func TestAConflictIsReportedThoughTheVoterThatHearsSettlementIsFarAway(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	a1, b1 := n.startWithPair(voters...)
	voters = leaderFirst(voters)
	between.slow(600*time.Millisecond, voters[2], voters[:2]...)
	refusesAll(voters[0].endpoints[n.S])
	refusesAll(voters[1].endpoints[n.S])
	refusesAll(voters[2].endpoints[n.A])
	waitFor(t, "the third voter to have lost A", voters[2].hadItsChance())
	n.S.Add(post(a1.Parent.Child()))
	voters[0].fellsAtAll(b1)
}

// Settlement is dead. A reader's heartbeats keep coming, but all that is sent to it takes 4.5 s. So it has no quorum, and its word never comes in time.
func TestARollbackDoesNotWaitForAReaderThatIsTooFarAwayToHaveAQuorum(t *testing.T) {
	n := newNetwork(t)
	all, between := n.foundLinked(3, 1)
	a1, b1 := n.startWithPair(all...)
	between.slowToReach(4500*time.Millisecond, all[3], all[:3]...)
	for _, v := range all {
		refusesAll(v.endpoints[n.S])
	}
	replace(a1)
	all[0].fellsAtAll(b1)
}
