package stories

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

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

// Only the third voter has read A1's batch, and the first does not reach it. The second is cut off from settlement.
func TestBatch_AVoterPassesOnWhichBatchesItsPeersHaveRead(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	settlesRarely(voters...)
	start(voters...)
	voters[0].seesMove(n.S)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
	}
	between.sever(voters[0], voters[2])
	refusesAll(voters[1].endpoints[n.S])
	voters[2].aloneReads(voters[:2], post(a1))
	for _, v := range voters {
		refusesAll(v.endpoints[n.A])
	}
	voters[0].wouldNotAbandon(n.A, "a validator has read a batch")
}

// One voter has read A1's batch, and has told the others. Settlement has died, and A leaves A1. That voter is then paused.
func TestBatchStaysSeenWhileTheVoterThatReadItIsPaused(t *testing.T) {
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
func TestBatchIsSeenThoughTheVoterThatReadItIsFarAway(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	a1, b1 := n.startWithPair(voters...)
	voters = leaderFirst(voters)
	between.slow(400*time.Millisecond, voters[2], voters[:2]...)
	voters[2].aloneReads(voters[:2], post(a1), post(b1))
	replace(a1)
	voters[0].outlasts(10*time.Second, b1)
}

// A drops A1 for two other blocks, and posts those. Their batch is read, and settlement dies before it can be recorded.
func TestBatchOfItsRivalsDoesNotCountAsABlocksOwn(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	a1, b1 := n.startWithPair(v)
	rival := a1.Parent.Child()
	head := rival.Child()
	v.readsInVain(post(rival, head))
	refusesAll(v.endpoints[n.S])
	n.A.Move(head)
	v.invalidatesOnceSettlementIsBack(b1)
}

// passesOnASighting reports whether a validator with links says that a peer has read a batch.
func (v *node) passesOnASighting() bool {
	var second, third, own int
	_, err := fmt.Sscanf(v.config.Listen.Peer, linkedHost, &second, &third, &own)
	must(v.t, err)
	transport := v.newTransport()
	request, err := http.NewRequestWithContext(v.t.Context(), http.MethodGet, transport.URL(linkAddress(second, third, own, own).String()+peerPort, "/word"), nil)
	must(v.t, err)
	request.Close = true
	reply, err := transport.Client.Do(request)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	var word struct{ PeersSaw []json.RawMessage }
	return json.NewDecoder(reply.Body).Decode(&word) == nil && len(word.PeersSaw) > 0
}

// diesHavingTold kills a validator once some others have its sighting.
func diesHavingTold(v *node, others []*node) {
	for _, other := range others {
		waitFor(v.t, other.config.Name+" to be told", other.passesOnASighting)
	}
	v.kill()
}

// One voter has read A1's batch in S2, has told the others, and dies. Settlement replaces S1, and so S2, with one block. A then leaves A1.
func TestBatchThatADeadVoterHadReadIsNotSeenOnceALowerBlockOfSettlementIsReplaced(t *testing.T) {
	n := newNetwork(t)
	voters, _ := n.foundLinked(3, 0)
	a1, b1 := n.startWithPair(voters...)
	fork := n.S.Head()
	voters[2].aloneReads(voters[:2], post(a1))
	diesHavingTold(voters[2], voters[:2])
	n.S.Move(fork.Child())
	for _, v := range voters[:2] {
		v.endpoints[n.S].Lag(nil)
	}
	replace(a1)
	voters[0].invalidatesAtAll(b1)
}

// One voter has read A1's batch, has told the others, and dies. So does settlement. A1 falls with its source, and A builds another.
// Nobody has seen a batch of that one when A leaves it.
func TestBatchThatADeadVoterHadReadDoesNotCountForABlockThatWasBuiltSince(t *testing.T) {
	n := newNetwork(t)
	voters, _ := n.foundLinked(3, 0)
	settlesRarely(voters...)
	start(voters...)
	voters[0].seesMove(n.S)
	v, c1 := voters[0], n.C.Add(hello)
	a1 := n.A.Add(consume(c1.Message(0)))
	voters[2].shows("cross-unsafe", a1)
	voters[2].aloneReads(voters[:2], post(a1))
	diesHavingTold(voters[2], voters[:2])
	refusesAll(voters[0].endpoints[n.S])
	refusesAll(voters[1].endpoints[n.S])
	replace(c1)
	announcesUnsent(t, v.sequencerOf(n.C), c1, c1, api.OutcomeRolledBack) // That needs no word from settlement.
	v.shows("invalid", a1)
	rebuilt := n.A.Move(a1.Parent.Child(hello))
	b1 := n.B.Add(consume(rebuilt.Message(0)))
	waitFor(t, "B1 to be read", func() bool { // It is vouched for only in the first seconds of settlement's outage.
		got := v.standing(b1)
		return got == "cross-unsafe" || got == "not vouched for"
	})
	replace(rebuilt)
	v.waitsForSettlement(b1)
	voters[0].endpoints[n.S].Heal() // They still trail, so the batch stays unagreed.
	voters[1].endpoints[n.S].Heal()
	v.invalidatesAtAll(b1)
}

// One voter has read A1's batch, and has told the others. Settlement's node is back behind, and A leaves A1. That voter then restarts.
func TestBatchStaysSeenThoughTheVoterThatReadItRestarts(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	a1, b1 := n.startWithPair(voters...)
	voters[2].aloneReads(voters[:2], post(a1), post(b1))
	replace(a1)
	for _, v := range voters[:2] {
		waitFor(t, "the others to be told", v.hadItsChance())
	}
	voters[2].kill()
	voters[2].start()
	voters[0].outlasts(8*time.Second, b1)
}
