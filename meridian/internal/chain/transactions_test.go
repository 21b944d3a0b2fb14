package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

func planWith(change func(*workload.Workload)) *traffic.Plan {
	w := workload.Default()
	change(w)
	return traffic.NewPlan(w, testPlan.Start)
}

// indexHashes is a list whose items are the hashes of their indexes.
type indexHashes int

func (l indexHashes) Len() int                           { return int(l) }
func (l indexHashes) EncodeIndex(i int, w *bytes.Buffer) { w.Write(l.item(i, nil)) }
func (indexHashes) item(i int, _ []byte) []byte {
	return crypto.Keccak256(rlp.AppendUint64(nil, uint64(i)))
}

func TestTrieRootIsGoEthereums(t *testing.T) {
	for _, list := range []indexHashes{0, 1, 2, 3, 16, 17, 18, 32, 33, 127, 128, 129, 130, 143, 144, 145, 255, 256, 257, 258, 272, 511, 512, 513, 528, 768, 4096, 4097, 9000, 65536, 65537, 65792, 66000} {
		item := func(i int, room func(int) []byte) { _ = append(room(common.HashLength), list.item(i, nil)...) }
		if got, want := must(hashTrie(t.Context(), nil, trieItems{count: list.Len(), perPiece: 1000, encode: item})), types.DeriveSha(list, trie.NewStackTrie(nil)); got != want {
			t.Errorf("%d items have the root %s, want %s", list, got, want)
		}
	}
}

func TestATransactionForEachLog(t *testing.T) {
	plan := planWith(func(w *workload.Workload) { w.Traffic.LogsPerTransaction = 1 })
	n := open(t, t.TempDir(), plan)
	b := publish(t, n, grow(t, n, 1).Hash, busy(plan, 2, 0, 400)).Block
	grow(t, n, 4)
	client := dial(t, n, "http")
	logs := verify(t, client, b.Hash)

	var block struct{ Transactions []common.Hash }
	var header map[string]json.RawMessage
	if err := errors.Join(client.Client().Call(&block, "eth_getBlockByHash", b.Hash, false), client.Client().Call(&header, "eth_getHeaderByNumber", "0x2")); err != nil {
		t.Fatal(err)
	}
	if len(logs) != 1200 || len(block.Transactions) != 1200 || header["transactions"] != nil || !bytes.Equal(header["hash"], must(json.Marshal(b.Hash))) {
		t.Fatalf("%d logs in %d transactions, under the header %s", len(logs), len(block.Transactions), header)
	}
	for _, i := range []int{0, 700, 1199} {
		receipt := must(client.TransactionReceipt(t.Context(), block.Transactions[i]))
		if len(receipt.Logs) != 1 || !bytes.Equal(must(json.Marshal(receipt.Logs[0])), must(json.Marshal(logs[i]))) {
			t.Errorf("transaction %d has the logs %+v, want %+v", i, receipt.Logs, logs[i])
		}
	}
	if err := n.Move(b.Parent, 0, nil); err != nil {
		t.Fatal(err)
	}
	if _, err := client.TransactionReceipt(t.Context(), block.Transactions[0]); !errors.Is(err, ethereum.NotFound) {
		t.Errorf("a transaction that was rolled back gave %v", err)
	}
}

func TestEveryTransactionIsListedByAHashOfItsOwn(t *testing.T) {
	plan := planWith(func(w *workload.Workload) { w.Traffic.LogsPerTransaction = 1 })
	n := open(t, t.TempDir(), plan)
	parent, seen := grow(t, n, 1).Hash, map[common.Hash]bool{}
	client := dial(t, n, "ws")
	for attempt, messages := range []int{5, 3000, 3000} {
		hash := publish(t, n, parent, busy(plan, 2, attempt, messages)).Block.Hash
		var listed struct{ Transactions []common.Hash }
		must(0, client.Client().Call(&listed, "eth_getBlockByHash", hash, false))
		for i, got := range listed.Transactions {
			if want := must(n.transactions.decoded(n.Find(hash), i)).Hash(); got != want || seen[got] {
				t.Fatalf("transaction %d of attempt %d is listed as %s, want %s, and never before", i, attempt, got, want)
			}
			seen[got] = true
		}
	}
	if want := 3 * (5 + 3000 + 3000); len(seen) != want {
		t.Errorf("%d transactions were listed, want %d", len(seen), want)
	}
}

func BenchmarkSignATransaction(b *testing.B) {
	key, signer := must(crypto.GenerateKey()), types.LatestSignerForChainID(common.Big1)
	for b.Loop() {
		must(types.SignNewTx(key, signer, &types.DynamicFeeTx{ChainID: common.Big1}))
	}
}
