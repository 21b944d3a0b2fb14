package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestRealNodeNoLongerServesAnUndoneTransaction(t *testing.T) {
	t.Parallel()
	const exitInvalid, exitRetry = 3, 4
	n := startChains(t)
	n.startValidators()
	h := n.relay("a transfer")
	sent, relayed := h.sent.transactions[1], h.relayed.transactions[0]
	n.command(0, message.AccessList(h.sent.messages[1].Claim())[1].Hex(), "tx", sent)
	n.command(0, "Log 0 consumed log 1 of chain 901 block 1: cross-unsafe", "tx", relayed)
	n.command(0, "valid at cross-unsafe", "check", 902, relayed, 0)
	n.command(exitRetry, "was not found", "tx", randomHash())

	n.one.rewind(n.one.genesis)
	n.seal(n.one)
	n.seal(n.one)
	n.notice(1)
	n.two.rewind(n.two.genesis)
	for chain, hash := range map[*geth]common.Hash{n.one: sent, n.two: relayed} {
		if _, err := chain.TransactionReceipt(t.Context(), hash); !errors.Is(err, ethereum.NotFound) {
			t.Fatalf("chain %v, asked for the undone transaction: got %v", chain.id, err)
		}
	}
	n.command(exitInvalid, "Log 1 sent a message: undone by notice 1", "tx", sent)
	n.command(exitInvalid, "Log 0 consumed log 1 of chain 901 block 1: undone by notice 1", "tx", relayed)
	for _, b := range []block{h.sent, h.relayed, h.arrived} {
		for _, hash := range b.transactions {
			n.command(0, hash.Hex(), "undone", 1)
		}
	}
	t.Log("\n" + sure(run(n.program("belay", "undone", 1, "--config", n.config(0)))))

	// The same transactions are included again, and stand.
	again := n.seal(n.one, send(n.three, "unread"), send(n.two, "a transfer"))
	n.reaches(api.CrossUnsafe, again.messages[1])
	if again.transactions[1] != sent {
		t.Fatal("the transaction was signed differently the second time")
	}
	n.command(0, fmt.Sprintf("block %v is cross-unsafe", again.Block), "tx", 901, sent)

	forgery := again.messages[1]
	forgery.PayloadHash[0]++
	forger := n.seal(n.one, send(n.two, "innocent"), consume(forgery), send(n.two, "innocent too"))
	n.command(0, fmt.Sprintf("The forgery: transaction %v, at log 1", forger.transactions[1]), "undone", 2)
}
