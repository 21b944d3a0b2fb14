package ethrpc

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

// lists makes a node give these transactions for every block.
func (n *node) lists(hashes ...common.Hash) {
	n.with(func() {
		n.tamper = func(_ string, reply []byte) []byte {
			return bytes.Replace(reply, []byte(`"parentHash"`), fmt.Appendf(nil, `"transactions":%s,"parentHash"`, mustJSON(hashes)), 1)
		}
	})
}

func TestReceiptPicksOneTransactionFromABlockOfManySlices(t *testing.T) {
	const transactions, logsEach = 40, MaxReceiptLogs + 20
	receipts, want := traffic(transactions, logsEach)
	// A transaction without logs must still be counted.
	receipts = slices.Insert(receipts, 0, testReceipt{})
	hashes := make([]common.Hash, len(receipts))
	for k := range hashes {
		hashes[k][0] = byte(k)
	}
	for _, lacks := range []string{"", "debug_getRawReceipts"} {
		n := newNode(t, lacks)
		header := n.add(receipts...)
		n.lists(hashes...)
		c := follow(t, "http", n)
		for _, ask := range []struct{ transaction, skip, logs int }{{1, 0, MaxReceiptLogs}, {23, MaxReceiptLogs, 20}, {transactions, 7, MaxReceiptLogs}} {
			got, err := c.Receipt(t.Context(), header, ask.transaction, uint64(ask.skip))
			if err != nil || got.Count != logsEach || len(got.Logs) != ask.logs {
				t.Fatalf("%+v: got %d of %d logs, and %v", ask, len(got.Logs), got.Count, err)
			}
			for k, log := range got.Logs {
				index := (ask.transaction-1)*logsEach + ask.skip + k
				at := message.Position{ChainID: testChainID, BlockNumber: header.Number, Timestamp: header.Time, LogIndex: uint32(index)}
				claim := message.Claim{Position: at, Checksum: at.Checksum(want.Hashes[index])}
				if index%3 == 0 {
					claim = want.Consumed[index/3].Claim
				}
				if int(log.Index) != index || log.Consumes != (index%3 == 0) || log.Message.Claim() != claim {
					t.Fatalf("%+v: log %d is %+v", ask, index, log)
				}
			}
			if hash, err := c.Emitter(t.Context(), header, got.Logs[0].Index); hash != hashes[ask.transaction] {
				t.Errorf("%+v: the emitter is %v, and %v", ask, hash, err)
			}
		}
	}
}

func TestOneNodesListOfTransactionsIsNotBelieved(t *testing.T) {
	nodes, headers, _ := twins(t, 3, 2)
	c, truth := follow(t, "http", nodes[0], nodes[1:]...), []common.Hash{{1}, {2}}
	nodes[0].lists(truth[1], truth[0])
	nodes[1].lists(truth...)
	nodes[2].lists(truth...)
	if got, err := c.Transactions(t.Context(), headers[0].Hash); !slices.Equal(got, truth) {
		t.Errorf("with two honest nodes: got %v and %v", got, err)
	}
	nodes[2].with(func() { delete(nodes[2].blocks, headers[1].Hash) })
	if got, err := c.Transactions(t.Context(), headers[1].Hash); !errors.Is(err, ErrNotFound) {
		t.Errorf("with one honest node: got %v and %v", got, err)
	}
}

func TestABlockThatWasNotServedIsAskedForAgain(t *testing.T) {
	n := newNode(t)
	n.lists(common.Hash{1})
	c, hash := follow(t, "http", n), n.add().Hash
	block := n.blocks[hash]
	n.with(func() { delete(n.blocks, hash) })
	if _, err := c.Transactions(t.Context(), hash); !errors.Is(err, ErrNotFound) {
		t.Fatalf("while the node lacks it: %v", err)
	}
	n.with(func() { n.blocks[hash] = block })
	if got, err := c.Transactions(t.Context(), hash); len(got) != 1 {
		t.Errorf("once the node has it again: got %v and %v", got, err)
	}
}

func TestListsOfTransactionsAreRationedAndRemembered(t *testing.T) {
	n := newNode(t)
	n.lists(common.Hash{1})
	c := limited(t, follow(t, "http", n), config.Tuning{ClientReadsPerSecond: 1})
	ctx, first := ForClient(t.Context()), n.add()
	_, err := c.Transactions(ctx, first.Hash)
	if err != nil {
		t.Fatal(err)
	}
	for range 100 {
		if _, err = c.Transactions(ctx, n.add().Hash); err != nil {
			break
		}
	}
	if _, again := c.Transactions(ctx, first.Hash); !errors.Is(err, ErrRationed) || again != nil {
		t.Errorf("new blocks got %v, and the first again %v", err, again)
	}
}

func TestOneChainsNodeChangesNoListOfAnothers(t *testing.T) {
	honest, liar, limits := newNode(t), newNode(t), NewLimits(config.Tuning{}, 1<<20)
	liar.chainID = message.ChainIDFromUint64(7)
	ask := func(n *node, lists common.Hash) []common.Hash {
		n.lists(lists)
		c := limits.New(config.Chain{ID: n.chainID, RPC: n.server.URL}, slog.New(slog.DiscardHandler))
		defer c.Close()
		got, _ := c.Transactions(t.Context(), honest.branch[0].want().Hash)
		return got
	}
	if lie, truth := ask(liar, common.Hash{1}), ask(honest, common.Hash{2}); !slices.Equal(append(lie, truth...), []common.Hash{{1}, {2}}) {
		t.Errorf("the liar's chain lists %v, and the other %v", lie, truth)
	}
}
