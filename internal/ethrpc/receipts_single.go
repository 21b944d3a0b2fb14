package ethrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/common"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/meridian-network/belay/internal/base/sleep"
)

// receiptsPerBatch is within geth's default limit. A node that takes fewer has the size halved.
const receiptsPerBatch = 800

// byTransaction is the method for a block whose receipts a node or its proxy will not send in one reply. It asks for
// each transaction's, in batches. The block's receipt root still verifies them.
func (n *Node) byTransaction(ctx context.Context) receiptsMethod {
	method := jsonReceipts
	method.assemble = func(c *conn, block common.Hash, read func(reply io.Reader) error) error {
		transactions, err := c.transactionsOf(block, 0)
		if err != nil {
			return err
		}
		reply := &assembledReply{node: n, conn: c, block: block, transactions: transactions}
		reply.pause = func() bool { return sleep.For(ctx, minBackoff) }
		reply.text.WriteString(`{"result":[`)
		if len(transactions) == 0 {
			reply.text.WriteString(`]}`)
		}
		if err := read(reply); reply.failure == nil {
			return err
		}
		return reply.failure
	}
	return method
}

// assembledReply reads as a reply to eth_getBlockReceipts would. It holds one batch at a time.
type assembledReply struct {
	node  *Node
	conn  *conn
	block common.Hash
	// pause waits a moment, and reports whether the read is still wanted.
	pause func() bool

	transactions []common.Hash
	// fetched counts the transactions whose receipts have gone into text.
	fetched int
	text    bytes.Buffer
	failure error
	// throttled counts the refusals as too many since the last batch that was served.
	throttled int
}

func (a *assembledReply) Read(p []byte) (int, error) {
	for a.failure == nil && a.text.Len() == 0 && a.fetched < len(a.transactions) {
		a.failure = a.fetchMore()
	}
	if a.failure != nil {
		return 0, a.failure
	}
	return a.text.Read(p)
}

// fetchMore asks for one batch. It waits out a refusal as too many, since a read that began again would only meet
// the same limit.
func (a *assembledReply) fetchMore() error {
	rest := a.transactions[a.fetched:]
	asked := rest[:a.node.receiptBatch.atMost(min(len(rest), receiptsPerBatch))]
	var responses []response
	err := a.node.receipts.throttle.pass(func() (err error) {
		responses, err = a.conn.receiptsOf(asked)
		return err
	})
	switch {
	case err == nil:
		a.throttled = 0
		return a.add(responses)
	case errors.Is(err, errHeldBack):
		if !a.pause() {
			return err
		}
	case errors.Is(err, ErrThrottled):
		// If a pause did not help, one batch may be more than the node ever allows.
		if a.throttled++; a.throttled > 1 {
			a.node.receiptBatch.noteRefused(len(asked))
		}
	case len(asked) > 1 && (Answered(err) || tooLarge(err)):
		a.node.receiptBatch.noteRefused(len(asked))
	default:
		return err
	}
	if a.conn.spent && a.conn.another == nil {
		return err
	}
	return nil
}

func (a *assembledReply) add(responses []response) error {
	for _, r := range responses {
		var receipt struct {
			BlockHash common.Hash `json:"blockHash"`
		}
		if err := r.decode(&receipt); err != nil {
			return err
		}
		// An honest node gives the receipt in its present branch, which must not count as false data.
		if receipt.BlockHash != a.block {
			return fmt.Errorf("%w: the node has its transactions in another block", ErrNotFound)
		}
		a.text.Write(r.Result)
		if a.fetched++; a.fetched < len(a.transactions) {
			a.text.WriteString(",")
		} else {
			a.text.WriteString("]}")
		}
	}
	return nil
}

// receiptsOf asks for a single receipt without a batch, as some nodes take none.
func (c *conn) receiptsOf(transactions []common.Hash) ([]response, error) {
	call := func(k int) (method, params string) {
		return "eth_getTransactionReceipt", `["` + transactions[k].Hex() + `"]`
	}
	if len(transactions) > 1 {
		return c.callBatch(len(transactions), call)
	}
	var receipt jsontext.Value
	method, params := call(0)
	err := c.call(&receipt, method, params)
	return []response{{Result: receipt}}, err
}
