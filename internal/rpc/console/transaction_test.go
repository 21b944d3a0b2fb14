package console_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/meridiantest"
	"github.com/meridian-network/belay/test/eventually"
)

func (p *page) follow(hash common.Hash) {
	p.t.Helper()
	p.until(`all("#follow input")[0].value = "` + hash.Hex() + `"`)
	p.click("#follow button")
}

func TestUserFollowsATransactionUntilItIsUndone(t *testing.T) {
	network := meridiantest.Up(t, "testdata/line.yaml")
	c, err := client.New([]string{network.Validators[0].RPC}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	p := open(t, network.Validators[0].RPC)
	p.follow(common.Hash{1})
	p.until(`text("#messages").includes("not found")`)

	p.follow(transactionOn(t, c, 0, network.Chains[0].RPC, func(m api.MessageReport) bool { return len(m.Deliveries) > 0 }))
	p.until(`/Delivered in chain 902.* by 0x[0-9a-f]{64}/s.test(text("#messages"))`)

	mayFall := func(m api.MessageReport) bool { return m.Role == api.Consumed && m.Level == api.CrossUnsafe }
	p.follow(transactionOn(t, c, 1, network.Chains[1].RPC, mayFall))
	p.until(`text("#messages .standing") === "cross-unsafe" && /It is in chain 902.*not yet posted.*consumed log \d+ of chain 901/s.test(text("#messages"))`)
	p.screenshot("transaction")
	network.Inject(t, "{do: rollback, chain: 0, depth: 200}")
	p.until(`text("#messages .standing").includes("undone by notice") && all(".message a[href^='#notice']").length`)
	p.do(chromedp.EmulateViewport(390, 844))
	p.until(`document.documentElement.scrollWidth <= 390`)
	p.screenshot("transaction-phone")
}

// transactionOn returns a transaction with a wanted message, from one of a chain's newest blocks.
func transactionOn(t *testing.T, c *client.Client, chain int, url string, wanted func(api.MessageReport) bool) (hash common.Hash) {
	node, err := rpc.Dial(url)
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	eventually.Succeeds(t, func() error {
		var head struct{ Transactions []common.Hash }
		var newest api.Block
		if err := node.Call(&newest, "eth_getBlockByNumber", "latest", false); err != nil {
			return err
		}
		number := hexutil.Uint64(newest.Number - min(newest.Number, rand.Uint64N(4)))
		if err := node.Call(&head, "eth_getBlockByNumber", number, false); err != nil || len(head.Transactions) == 0 {
			return errors.Join(err, errors.New("the head has no transactions"))
		}
		hash = head.Transactions[rand.N(len(head.Transactions))]
		report, err := c.Transaction(t.Context(), id(chain), hash, 0)
		if !slices.ContainsFunc(report.Messages, wanted) {
			return fmt.Errorf("it has no such message: %+v, %w", report, err)
		}
		return nil
	})
	return hash
}
