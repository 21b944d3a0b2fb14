package e2e

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
	"github.com/meridian-network/belay/test/optest"
)

func TestAnAgentGivesGethATransactionOnceItsMessageIsOldEnough(t *testing.T) {
	g, belay := startGeth(t, 901, loopback.Host(t), "eth"), agenttest.NewBelay(t)
	cfg := runAgent(t, g, belay, fmt.Sprintf(`transactions: {listen: "%s:9654"}`, g.host))
	belay.With(func(s *agenttest.Script) { s.Young = []uint64{7} })
	source := message.Position{ChainID: message.ChainIDFromUint64(902), BlockNumber: 7}
	m := message.Message{Identifier: message.Identifier{Position: source}}
	transaction := g.signNaming(consume(m), message.AccessList(m.Claim()))
	user := ethclient.NewClient(optest.Dial(t, "http://"+cfg.Transactions.Listen))
	eventually.Succeeds(t, func() error { return user.SendTransaction(t.Context(), transaction) })

	inPool := func() error { _, _, err := g.TransactionByHash(t.Context(), transaction.Hash()); return err }
	if inPool() == nil {
		t.Fatal("the node has the transaction while its message is too young")
	}
	belay.With(func(s *agenttest.Script) { s.Young = nil })
	eventually.Succeeds(t, inPool)
}
