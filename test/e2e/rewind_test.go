package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/meridian-network/belay/api"
)

// Chain one rewinds while its batch is on its way, and its node drops the block. The batch lands, and
// settlement outranks the sequencer, but nobody can ever read what it posts.
func TestRealNodeDropsABlockWhoseBatchIsOnItsWay(t *testing.T) {
	t.Parallel()
	n := startChains(t)
	n.startValidators()
	n.obey(n.two)
	n.obey(n.three)
	kept := n.relay("kept")
	n.seal(n.settlement, post(n.one, n.one.genesis, kept.sent))
	lost := n.seal(n.one, send(n.two, "lost"))
	n.reaches(api.CrossUnsafe, lost.messages[0])

	must(t, n.one.Client.Client().Call(nil, "debug_setHead", fmt.Sprintf("%#x", kept.sent.Number)))
	n.one.rewind(kept.sent.Block)
	sibling := n.seal(n.one)
	published := n.relay("published")
	wantNotice(t, n.notice(1), api.CauseRollback, fall(n.one, lost, kept.sent))
	if _, err := n.one.HeaderByHash(t.Context(), lost.Hash); err == nil {
		t.Fatal("geth still has the block")
	}

	t.Log("the batch displaces what was published, and the dependents rebuild and go on")
	n.seal(n.settlement, post(n.one, kept.sent.Block, lost))
	n.command(0, "settlement-conflict … 902 … 903", "notices", "--after", 1)
	n.until(func() error {
		if n.two.blockAt("latest") == published.relayed.Block || n.three.blockAt("latest") == published.arrived.Block {
			return errors.New("the dependents have yet to rebuild")
		}
		return nil
	})
	n.command(0, "is cross-unsafe", "why", 902, published.relayed.Number)
	n.command(0, "is cross-unsafe", "why", 903, published.arrived.Number)
	sent := n.seal(n.two, consume(kept.sent.messages[1]), send(n.three, "meanwhile"))
	n.reaches(api.CrossUnsafe, n.seal(n.three, consume(sent.messages[1])).messages[0])

	t.Log("the diagnosis names the command, and after it chain one goes on too")
	n.command(exitAttention, "belay void 901", "status")
	n.command(0, "is void", "void", 901, lost.Hash, "--reason", "lost in a rewind", "--yes")
	next := n.seal(n.one)
	n.settlement.finalize(n.seal(n.settlement, post(n.one, kept.sent.Block, sibling, published.sent, next)).Block)
	n.reaches(api.Finalized, published.sent.messages[1])
	n.relay("after")
}
