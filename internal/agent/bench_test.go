package agent

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/ethrpc"
)

// readyNode has its reply ready, so it is quicker than any real node. All its blocks have the same receipts.
type readyNode struct {
	receipts []hexutil.Bytes
	root     common.Hash
	reply    []byte
	// block is what it gives for any hash. Its head is always empty, so that an agent reads nothing unasked.
	block atomic.Pointer[types.Header]
}

func newReadyNode(logs int) *readyNode {
	n, receipts := new(readyNode), make(types.Receipts, logs)
	for i := range receipts {
		log := &types.Log{Address: common.Address{0x42}, Topics: make([]common.Hash, 3), Data: make([]byte, 160)}
		rand.Read(log.Topics[1][:])
		rand.Read(log.Data[:96])
		receipts[i] = &types.Receipt{Type: 2, Status: 1, CumulativeGasUsed: uint64(i) * 50_000, Logs: []*types.Log{log}}
		receipts[i].Bloom = types.CreateBloom(receipts[i])
		encoded, _ := receipts[i].MarshalBinary()
		n.receipts = append(n.receipts, encoded)
	}
	n.root = types.DeriveSha(receipts, trie.NewStackTrie(nil))
	n.reply, _ = json.Marshal(n.receipts)
	return n
}

func (n *readyNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var call struct {
		ID     json.RawMessage
		Method string
	}
	json.NewDecoder(r.Body).Decode(&call)
	result := []byte(`"0x385"`)
	switch call.Method {
	case "debug_getRawReceipts":
		result = n.reply
	case "eth_getHeaderByHash":
		result, _ = json.Marshal(n.block.Load())
	case "eth_getHeaderByNumber":
		result, _ = json.Marshal(&types.Header{Number: common.Big0, Difficulty: common.Big0, ReceiptHash: types.EmptyReceiptsHash})
	}
	fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":`, call.ID)
	w.Write(result)
	io.WriteString(w, "}")
}

// BenchmarkBlock takes the hottest block of the peak workload to a validator. The CPU is that of all who take part.
// The push begins only when the block is whole, so it gains nothing from the time that executing takes.
func BenchmarkBlock(b *testing.B) {
	const logs = 77_000
	node := newReadyNode(logs)
	server := httptest.NewServer(node)
	defer server.Close()
	for _, route := range []string{"node", "agent", "pushed"} {
		b.Run(route, func(b *testing.B) {
			r := &rig{TB: b}
			r.run(server.URL)
			sequencer := client.NewAgent("http://" + r.host + ":9657")
			defer sequencer.Close()
			read := ethrpc.AgentFirst{Chain: r.validator}.Logs
			if route == "node" {
				read = r.validator.Logs
			}
			var before, after syscall.Rusage
			syscall.Getrusage(syscall.RUSAGE_SELF, &before)
			for number := int64(1); b.Loop(); number++ {
				block := &types.Header{Number: big.NewInt(number), Difficulty: common.Big0, ReceiptHash: node.root}
				node.block.Store(block)
				if route == "pushed" {
					push := sequencer.BeginBlock(api.Block{}, block.Time)
					for _, receipt := range node.receipts {
						push.Add(receipt)
					}
					push.Seal(block.Hash())
				}
				_, err := read(b.Context(), ethrpc.Header{Hash: block.Hash(), ReceiptRoot: node.root})
				r.must(err)
			}
			syscall.Getrusage(syscall.RUSAGE_SELF, &after)
			used := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
			b.ReportMetric(float64(used)/float64(b.N*logs), "cpu-ns/log")
		})
	}
}
