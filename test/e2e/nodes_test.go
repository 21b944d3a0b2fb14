package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meridian-network/belay/api"
)

const exitInvalid, exitAttention = 3, 5

// hops is a message on its way from chain one, through two, to three.
type hops struct{ sent, relayed, arrived block }

func (n *network) relay(text string) (h hops) {
	h.sent = n.seal(n.one, send(n.three, "unread"), send(n.two, text))
	n.reaches(api.CrossUnsafe, h.sent.messages[1])
	h.relayed = n.seal(n.two, consume(h.sent.messages[1]), send(n.three, text))
	n.reaches(api.CrossUnsafe, h.relayed.messages[1])
	h.arrived = n.seal(n.three, consume(h.relayed.messages[1]))
	n.reaches(api.CrossUnsafe, h.arrived.messages[0])
	return h
}

func TestRealNodes(t *testing.T) {
	t.Parallel()
	n := startChains(t)
	// Chain one has a past, in which init must find its anchor. The others start from genesis.
	ancient, anchor := n.seal(n.one, send(n.two, "before Belay")), n.seal(n.one)
	n.settlement.finalize(n.seal(n.settlement, post(n.one, n.one.genesis, ancient, anchor)).Block)
	n.startValidators()
	n.reaches(api.Finalized, ancient.messages[0])

	t.Log("a message crosses two hops, and finalizes only when its source does")
	final := n.relay("hello")
	n.command(0, "certificate … has posted a batch … settlement at … 901 at … 902 at … 903 at … match its header", "doctor")
	n.command(0, "valid at cross-unsafe", "check", 901, final.sent.transactions[1], 1)
	n.settlement.finalize(n.seal(n.settlement, post(n.three, n.three.genesis, final.arrived), post(n.two, n.two.genesis, final.relayed)).Block)
	n.command(0, "cross-unsafe … 901", "why", 903, final.arrived.Number)
	posted := n.seal(n.settlement, post(n.one, anchor.Block, final.sent))
	n.reaches(api.CrossSafe, final.arrived.messages[0])
	n.settlement.finalize(posted.Block)
	n.reaches(api.Finalized, final.arrived.messages[0])
	n.command(0, "valid at finalized", "check", 903, final.arrived.transactions[0], 0)

	t.Log("chain one reorganizes, and the others fall in one notice")
	n.obey(n.one)
	two := n.obey(n.two)
	innocent := n.seal(n.two, send(n.one, "innocent"))
	doomed := n.relay("doomed")
	n.one.rewind(final.sent.Block)
	replacement, child := n.seal(n.one, send(n.two, "instead")), n.seal(n.one)
	wantNotice(t, n.notice(1), api.CauseRollback,
		fall(n.one, doomed.sent, final.sent), fall(n.two, doomed.relayed, innocent), fall(n.three, doomed.arrived, final.arrived))
	n.command(exitInvalid, "invalid: invalid-block", "check", 903, doomed.arrived.transactions[0], 0)
	n.command(exitInvalid, "903 … 902 … 901", "why", 903, doomed.arrived.Hash)
	n.command(exitAttention, "903", "status")

	t.Log("two obeys the notice as it comes, and three when its program starts")
	two.says(t, fmt.Sprint("rebuilt on ", innocent.Block))
	n.obey(n.three).says(t, fmt.Sprint("rebuilt on ", final.arrived.Block))
	n.command(0, "", "status")
	emptyTwo, emptyThree := block{Block: n.two.blockAt("latest")}, block{Block: n.three.blockAt("latest")}

	t.Log("the rebuilt chains carry a message again, through a reorganization of settlement")
	again := n.relay("again")
	batches := []call{
		post(n.one, final.sent.Block, replacement, child, again.sent),
		post(n.two, final.relayed.Block, innocent, emptyTwo, again.relayed),
		post(n.three, final.arrived.Block, emptyThree, again.arrived),
	}
	n.seal(n.settlement, batches...)
	n.reaches(api.CrossSafe, again.arrived.messages[0])
	n.settlement.rewind(posted.Block)
	n.seal(n.settlement) // Without a rival, its node might only be behind.
	wantNotice(t, n.notice(2), api.CauseSettlementReorg)
	n.reaches(api.CrossUnsafe, again.arrived.messages[0])
	n.settlement.finalize(n.seal(n.settlement, batches...).Block)
	n.reaches(api.Finalized, again.arrived.messages[0])

	t.Log("a forged message undoes only its own block")
	forgery := again.sent.messages[1]
	forgery.PayloadHash[0]++
	forged := n.seal(n.two, consume(forgery))
	n.meanwhile = func() { n.tick(n.one) }
	wantNotice(t, n.notice(3), api.CauseInvalidMessage, fall(n.two, forged, again.relayed))
	two.says(t, fmt.Sprint("rebuilt on ", again.relayed.Block))
}

// Chain one reorganizes faster than it can be followed, so its node is asked about blocks that it has just dropped.
func TestRealNodesInChurn(t *testing.T) {
	t.Parallel()
	n := startChains(t)
	n.startValidators()
	random := rand.New(rand.NewPCG(1, 1))
	kept := n.seal(n.one, slices.Repeat([]call{send(n.two, "one of many")}, 300)...)
	var consumer block
	for range 40 {
		consumer = n.seal(n.two, consume(kept.messages[len(kept.messages)-1]))
		for range 1 + random.IntN(4) {
			n.seal(n.one, send(n.two, "dropped"))
		}
		n.one.rewind(kept.Block)
		kept = n.seal(n.one, send(n.two, "kept"))
	}
	// It rests on all the blocks kept before it, so it stands only if none was taken for lost.
	n.reaches(api.CrossUnsafe, consumer.messages[0])
}

func fall(chain *geth, replaced, rebuildOn block) string {
	return fmt.Sprint(chain.id, replaced.Block, rebuildOn.Block)
}

func wantNotice(t *testing.T, notice api.Notice, cause api.Cause, falls ...string) {
	t.Helper()
	var got []string
	for _, f := range notice.Chains {
		if f.RebuildOn != nil {
			got = append(got, fmt.Sprint(f.ChainID, *f.FirstReplaced, *f.RebuildOn))
		}
	}
	if slices.Sort(got); notice.Cause != cause || !slices.Equal(got, falls) {
		t.Fatalf("notice %d: got %s with %q, want %s with %q", notice.Number, notice.Cause, got, cause, falls)
	}
}
