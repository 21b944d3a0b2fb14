package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/chaintest"
)

// No notice has named A2, so it is a new block on top of A1.
func TestWhatAChainBuiltWhileAstrayCountsOnceTheBatchIsDropped(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	batch := n.S.Add(post(a1.Parent.Child(emit("other"))))
	v.told("settlement-conflict A1: A1'")
	a2 := n.A.Add(hello)
	waitFor(t, "the validator to have had its chance", v.hadItsChance())

	replace(batch)
	v.shows("cross-unsafe", a2, n.B.Add(consume(a2.Message(0))))
}

// wentBack begins a story in which A has left A1 for a rival, and has gone back. A1 will return under its next block.
func wentBack(t *testing.T) (n *network, v *node, nodes []*chaintest.Endpoint, a1 *block, sequencer *client.Client) {
	n, v, nodes = replicated(t)
	a1, sequencer = n.A.Add(hello), v.sequencerOf(n.A)
	v.shows("cross-unsafe", a1)
	rival := replace(a1)
	v.shows("cross-unsafe", rival)
	n.A.Move(a1)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, rival.Block, rival.Block))
	v.told("rollback A1: A0", "rollback A1': A0")
	return n, v, nodes, a1, sequencer
}

func TestNodesThatHoldALogsBlockRefuteNoConsumer(t *testing.T) {
	n, v, nodes, a1, _ := wentBack(t)
	nodes[0].Hold(chaintest.Everything)
	v.sees(n.A, "unreachable healthy healthy")
	b1 := n.B.Add(consume(a1.Message(0)))
	v.keeps("needs source A1", b1)

	n.A.Add()
	v.shows("cross-unsafe", b1)
}

// A builds A2 on A1, and drops just that again before the validator has read it.
func TestAnAnnouncedRewindToABlockRefutesNoConsumerOfIt(t *testing.T) {
	n, v, nodes, a1, sequencer := wentBack(t)
	a2 := a1.Child()
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a2.Block, a2.Block))
	nodes[0].Hold(chaintest.Everything)
	rewind(nodes, a2, a1)
	v.sees(n.A, "unreachable healthy healthy")
	b1 := n.B.Add(consume(a1.Message(0)))
	waitFor(t, "the block", func() bool { return v.standing(b1) != "unknown" })
	waitFor(t, "the validator to have had its chance", v.hadItsChance())

	n.A.Add()
	nodes[1].Lag(nil)
	nodes[2].Lag(nil)
	v.shows("cross-unsafe", b1)
}

// A low head is a rollback after 8 s, by when the node of a quick chain counts as frozen.
func TestALateConsumerOfASourceThatHasRewoundAndStoppedFallsByAnAbandon(t *testing.T) {
	const blockTime = 500 * time.Millisecond
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = blockTime
	a1 := n.A.Add(hello)
	stop := n.keepProducing(n.A, blockTime)
	v.start().shows("cross-unsafe", a1)
	stop()
	n.A.Move(a1.Parent)
	v.told("rollback A1: A0")
	b1 := n.B.Add(consume(a1.Message(0)))
	v.keeps("needs source A1", b1)
	v.explains(api.ProblemSilent, "belay chains abandon")
	waitFor(t, "the abandon", func() bool { return v.abandon(n.A) == nil })
	v.shows("invalid", b1)
}

// As TestASettlementNodeThatHasJustFrozenSendsNoChainBack, but no node of A has shown the posted block.
func TestASettlementNodeThatHasJustFrozenSendsNoChainToABlockThatItNeverShowed(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime = 12 * time.Second
	v.start().hears(n.S)
	posted := n.A.Head().Child(hello)
	batch := n.S.Add(post(posted))
	v.shows("cross-safe", posted)

	v.endpoints[n.S].Lag(batch)
	replace(batch)
	n.A.Add(emit("new"))
	waitFor(t, "the validator to have had its chance", v.hadItsChance())
	v.owes(n.A, "nothing")
	v.endpoints[n.S].Lag(nil)
	v.shows("cross-unsafe", n.A.Head())
}
