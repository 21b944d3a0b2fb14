package stories

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/peer"
)

// A's sequencer's node restarts a block behind, and catches up. B then consumes that block. Much later A drops it, and says so, and that node dies.
func TestAnAnnouncementCountsThoughItsNodeOnceRestartedBelowItsBlock(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	for _, head := range []*block{a1, a1.Parent, a1} {
		nodes[0].Lag(head)
		v.hears(n.A)
	}
	b1 := n.B.Add(consume(a1.Message(0)))
	v.shows("cross-unsafe", b1)
	time.Sleep(11 * time.Second) // No notice can be true of a moment that is so old.
	refusesAll(nodes[0])
	rewind(nodes, a1, a1.Parent)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block))
	if got := v.standing(b1); got == "cross-unsafe" || got == "not vouched for" {
		t.Fatalf("the call has returned, and B1 is %s", got)
	}
	v.shows("invalid", b1)
}

// passesOnASighting reports whether a validator with links says that a peer has read a batch.
func (v *node) passesOnASighting() bool {
	var second, third, own int
	_, err := fmt.Sscanf(v.config.Listen.Peer, linkedHost, &second, &third, &own)
	must(v.t, err)
	transport, err := peer.New(v.config.Cluster, nil)
	must(v.t, err)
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
func TestABatchThatADeadVoterHadReadIsNotSeenOnceALowerBlockOfSettlementIsReplaced(t *testing.T) {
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
	voters[0].fellsAtAll(b1)
}

// One voter has read A1's batch, has told the others, and dies. So does settlement. A1 falls with its source, and A builds another.
// Nobody has seen a batch of that one when A leaves it.
func TestABatchThatADeadVoterHadReadDoesNotCountForABlockThatWasBuiltSince(t *testing.T) {
	n := newNetwork(t)
	voters, _ := n.foundLinked(3, 0)
	start(voters...)
	v, c1 := voters[0], n.C.Add(hello)
	a1 := n.A.Add(consume(c1.Message(0)))
	voters[2].shows("cross-unsafe", a1)
	voters[2].aloneReads(voters[:2], post(a1))
	diesHavingTold(voters[2], voters[:2])
	refusesAll(voters[0].endpoints[n.S])
	refusesAll(voters[1].endpoints[n.S])
	replace(c1)
	v.shows("invalid", a1)
	rebuilt := n.A.Move(a1.Parent.Child(hello))
	b1 := n.B.Add(consume(rebuilt.Message(0)))
	waitFor(t, "B1 to be read", func() bool { // It is vouched for only in the first seconds of settlement's outage.
		got := v.standing(b1)
		return got == "cross-unsafe" || got == "not vouched for"
	})
	replace(rebuilt)
	v.fellsAtAll(b1)
}
