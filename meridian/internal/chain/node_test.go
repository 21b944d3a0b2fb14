package chain

import (
	"errors"
	"io"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
	"github.com/meridian-network/belay/message"
)

var testPlan = traffic.NewPlan(workload.Default(), time.Unix(1_800_000_000, 0))

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func open(t testing.TB, dir string, plan *traffic.Plan) *Node {
	n := must(Open(dir, plan, plan.Chains[0]))
	t.Cleanup(func() { _ = n.Close() })
	return n
}

// busy returns a block with as many messages consumed as emitted.
func busy(plan *traffic.Plan, number uint64, attempt, messages int) Contents {
	c := Contents{Block: plan.Describe(0, number, attempt, messages)}
	source := plan.Describe(1, 1, 0, messages)
	for k := range messages {
		c.Consumed = append(c.Consumed, source.Message(k))
	}
	return c
}

func publish(t testing.TB, n *Node, parent common.Hash, c Contents) *Draft {
	d := must(n.Build(t.Context(), parent, c))
	if err := errors.Join(n.Store(d), n.Move(d.Block.Hash, 0, nil)); err != nil {
		t.Fatal(err)
	}
	return d
}

// grow publishes blocks up to a number, and returns the last.
func grow(t testing.TB, n *Node, last uint64) *Block {
	if n.Head() == nil {
		publish(t, n, common.Hash{}, busy(n.plan, 0, 0, 0))
	}
	for head := n.Head(); head.Number < last; head = n.Head() {
		publish(t, n, head.Hash, busy(n.plan, head.Number+1, n.Attempts(head.Number+1), 10))
	}
	return n.Head()
}

func dial(t testing.TB, n *Node, scheme string) *ethclient.Client {
	client := must(ethclient.Dial(scheme + "://" + serve(t, n, Restart{})))
	t.Cleanup(client.Close)
	return client
}

// serve returns the address on which the node serves until the test ends.
func serve(t testing.TB, n *Node, restart Restart) string {
	if err := n.Appear("chain-0", nil, restart); err != nil {
		t.Fatal(err)
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = n.Serve(t.Context(), listener, nil) }()
	return listener.Addr().String()
}

// verify reads a block as any Ethereum client would, recomputes all that its header commits to,
// and returns its logs.
func verify(t *testing.T, client *ethclient.Client, hash common.Hash) (logs []*types.Log) {
	t.Helper()
	block := must(client.BlockByHash(t.Context(), hash))
	receipts := types.Receipts(must(client.BlockReceipts(t.Context(), rpc.BlockNumberOrHashWithHash(hash, false))))
	var raw []hexutil.Bytes
	if err := client.Client().Call(&raw, "debug_getRawReceipts", hash); err != nil || len(raw) != len(receipts) {
		t.Fatalf("%d raw receipts of %d: %v", len(raw), len(receipts), err)
	}
	for i, receipt := range receipts {
		tx := block.Transactions()[i]
		served := must(client.TransactionSender(t.Context(), tx, hash, uint(i)))
		from := must(types.Sender(types.LatestSignerForChainID(must(client.ChainID(t.Context()))), tx))
		if receipt.Bloom != types.CreateBloom(receipt) || receipt.TxHash != tx.Hash() ||
			!slices.Equal(raw[i], must(receipt.MarshalBinary())) || from != served {
			t.Errorf("receipt %d has the wrong bloom, transaction, raw form or sender", i)
		}
		logs = append(logs, receipt.Logs...)
	}
	rebuilt := types.NewBlock(block.Header(), block.Body(), receipts, trie.NewStackTrie(nil))
	if rebuilt.Hash() != hash {
		t.Errorf("go-ethereum derives the header %+v from the block's body, not %+v", rebuilt.Header(), block.Header())
	}
	return logs
}

func TestEthclientRecomputesHashesAndRoots(t *testing.T) {
	for _, scheme := range []string{"http", "ws"} {
		n := open(t, t.TempDir(), testPlan)
		c := busy(testPlan, 2, 0, 300)
		c.Leads = scheme == "ws"
		d := publish(t, n, grow(t, n, 1).Hash, c)
		logs := verify(t, dial(t, n, scheme), d.Block.Hash)

		var consumed []history.Consumed
		for i, log := range logs {
			m, executing, err := message.ParseEvent(log.Address, log.Topics, log.Data)
			switch payload := message.PayloadHash(log.Topics, log.Data); {
			case err != nil || log.Index != uint(i):
				t.Fatalf("log %d has index %d: %v", i, log.Index, err)
			case executing && m == testPlan.Message(c.Consumed[len(consumed)]):
				recorded := history.MessageOf(1, m)
				recorded.Tag = c.Consumed[len(consumed)].Tag()
				consumed = append(consumed, history.Consumed{At: uint32(i), Message: recorded})
			case payload != testPlan.Message(c.Log(i)).PayloadHash || d.Record.Logs[i] != tagOf(log):
				t.Fatalf("log %d is not the one described and recorded", i)
			}
		}
		if len(consumed) != 300 || !slices.Equal(consumed, d.Record.Consumed) || (consumed[0].At == 0) != c.Leads {
			t.Errorf("the receipts consume %d messages, and the record %d", len(consumed), len(d.Record.Consumed))
		}
	}
}

func TestBatchIsAnABIEvent(t *testing.T) {
	n := open(t, t.TempDir(), testPlan)
	batch := traffic.Batch{Chain: 2, FirstNumber: 7, ParentHash: common.Hash{1}, BlockHashes: []common.Hash{{2}, {3}}}
	c := Contents{Block: traffic.Block{Layers: make([]traffic.Layer, 1)}, Batches: []traffic.Batch{batch}}
	hash := publish(t, n, common.Hash{}, c).Block.Hash
	log := verify(t, dial(t, n, "http"), hash)[0]
	event := must(abi.JSON(strings.NewReader(`[{"type": "event", "name": "BatchPosted", "inputs": [
		{"type": "uint256", "indexed": true}, {"type": "uint64"}, {"type": "bytes32"}, {"type": "bytes32[]"}]}]`))).Events["BatchPosted"]
	want := must(event.Inputs.NonIndexed().Pack(batch.FirstNumber, batch.ParentHash, batch.BlockHashes))
	if log.Address != traffic.BatchInbox || !slices.Equal(log.Data, want) ||
		!slices.Equal(log.Topics, []common.Hash{event.ID, common.Hash(traffic.ChainID(2))}) {
		t.Errorf("got %+v", log)
	}
}

func TestRewindIsPushedAndOldBlocksStay(t *testing.T) {
	n := open(t, t.TempDir(), testPlan)
	old, client := grow(t, n, 4), dial(t, n, "ws")
	heads := make(chan *types.Header, 8)
	defer must(client.SubscribeNewHead(t.Context(), heads)).Unsubscribe()
	if err := n.Move(n.At(2).Hash, 1, nil); err != nil {
		t.Fatal(err)
	}
	if pushed := <-heads; pushed.Hash() != n.At(2).Hash {
		t.Errorf("pushed block %d, want 2", pushed.Number)
	}
	var latest, finalized, gone *types.Header
	calls := []rpc.BatchElem{
		{Method: "eth_getBlockByNumber", Args: []any{"latest", false}, Result: &latest},
		{Method: "eth_getBlockByNumber", Args: []any{"finalized", false}, Result: &finalized},
		{Method: "eth_getBlockByNumber", Args: []any{"0x3", false}, Result: &gone},
		{Method: "eth_mining", Result: new(bool)},
	}
	err := client.Client().BatchCall(calls)
	if err != nil || latest.Number.Uint64() != 2 || finalized.Number.Uint64() != 1 || gone != nil || calls[3].Error == nil {
		t.Errorf("after the rewind: %+v, %v", calls, err)
	}
	if grow(t, n, 4).Hash == old.Hash {
		t.Error("the rebuilt block has the old hash")
	}
	verify(t, client, old.Hash)
}

func TestRestartAfterTornWrite(t *testing.T) {
	dir := t.TempDir()
	n := open(t, dir, testPlan)
	old := grow(t, n, 4)
	if err := n.Move(n.At(2).Hash, 0, nil); err != nil {
		t.Fatal(err)
	}
	head := grow(t, n, 3)
	must(n.disk.journal.WriteString(`{"head":"0x12`))

	n = open(t, dir, testPlan)
	if n.Head().Hash != head.Hash || n.Attempts(3) != 2 || n.Attempts(4) != 1 {
		t.Fatalf("restarted at %v after %d attempts, want %v after 2", n.Head().Ref(), n.Attempts(3), head.Ref())
	}
	verify(t, dial(t, n, "http"), old.Hash)
	head = grow(t, n, 5)
	if again := open(t, dir, testPlan).Head(); again.Hash != head.Hash {
		t.Errorf("restarted again at %v, want %v", again.Ref(), head.Ref())
	}
	later := traffic.NewPlan(testPlan.Workload, testPlan.Start.Add(time.Minute))
	if _, err := Open(dir, later, later.Chains[0]); err == nil {
		t.Error("another run's folder was accepted")
	}
}

func TestExpiredBodiesLeaveTheDisk(t *testing.T) {
	w, dir := workload.Default(), t.TempDir()
	w.Network.BlockTime, w.Network.ExpiryWindow = time.Hour, time.Hour
	plan := traffic.NewPlan(w, testPlan.Start)
	grow(t, open(t, dir, plan), 20)
	if kept := len(must(os.ReadDir(filepath.Join(dir, "bodies")))); kept != 4 {
		t.Errorf("%d bodies kept, want the genesis, the anchor and the last two", kept)
	}
	client := dial(t, open(t, dir, plan), "http")
	if _, err := client.HeaderByNumber(t.Context(), big.NewInt(5)); err == nil || err.Error() != errPruned.Error() {
		t.Errorf("got %v for a pruned block", err)
	}
}

// The hottest chain of peak.yaml.
const peakMessages = 25_780

func BenchmarkBuildPeakBlock(b *testing.B) {
	n, c := open(b, b.TempDir(), testPlan), busy(testPlan, 1, 0, peakMessages)
	for b.Loop() {
		must(n.Build(b.Context(), common.Hash{}, c))
	}
}

func BenchmarkPollHead(b *testing.B) {
	n := open(b, b.TempDir(), testPlan)
	publish(b, n, grow(b, n, 0).Hash, busy(testPlan, 1, 0, peakMessages))
	serve(b, n, Restart{})
	methods := router(n.ethMethods())
	var last lastRequest
	for b.Loop() {
		methods.answer(b.Context(), []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_getHeaderByNumber","params":["latest"]}`), last.parse)
	}
}

func BenchmarkServePeakReceipts(b *testing.B) {
	n := open(b, b.TempDir(), testPlan)
	publish(b, n, grow(b, n, 0).Hash, busy(testPlan, 1, 0, peakMessages))
	serve(b, n, Restart{})
	server := httptest.NewServer(router(n.ethMethods()))
	defer server.Close()
	for b.Loop() {
		response := must(http.Post(server.URL, "", strings.NewReader(`{"id":1,"method":"debug_getRawReceipts","params":["latest"]}`)))
		b.SetBytes(must(io.Copy(io.Discard, response.Body)))
		_ = response.Body.Close()
	}
}

func BenchmarkBuildPeakBlockWithATransactionForEachLog(b *testing.B) {
	plan := planWith(func(w *workload.Workload) { w.Traffic.LogsPerTransaction = 1 })
	n, c := open(b, b.TempDir(), plan), busy(plan, 1, 0, peakMessages)
	for b.Loop() {
		must(n.Build(b.Context(), common.Hash{}, c))
	}
}
