package agent

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
)

// rig is an agent beside a node, and a validator's reader of that chain.
type rig struct {
	testing.TB
	chain         *chaintest.Chain
	nodeURL, host string
	validator     *ethrpc.Chain
	// unreadable makes the node refuse every call.
	unreadable atomic.Bool
}

func start(t *testing.T) *rig {
	t.Parallel()
	r := &rig{TB: t, chain: chaintest.New("A", 901, 1000)}
	methods := chaintest.GethMethods()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		view := chaintest.View{Chain: r.chain, Head: r.chain.Head()}
		if r.unreadable.Load() {
			view.Refusal = io.ErrClosedPipe
		}
		w.Write(methods.Answer(request, view).Body.Bytes())
	}))
	t.Cleanup(node.Close)
	r.run(node.URL)
	return r
}

// run starts the agent, and waits until the validator reaches it.
func (r *rig) run(nodeURL string) {
	t := r.TB
	r.nodeURL, r.host = nodeURL, loopback.Host(t)
	dir, key, logger := t.TempDir(), config.AgentKey{1}, slog.New(slog.DiscardHandler)
	r.must(os.WriteFile(filepath.Join(dir, config.DefaultAgentKeyFile), hex.AppendEncode(nil, key[:]), 0o600))
	const text = `{chain: 901, node: "%s", receipts: true, validators: {listen: "%s:9655"}, sequencer: {listen: "%[2]s:9657"},
  batcher: {listen: "%[2]s:9656"}}`
	cfg, err := config.ParseAgent(fmt.Appendf(nil, text, nodeURL, r.host), dir)
	r.must(err)
	ended := make(chan error)
	go func() { ended <- Run(t.Context(), cfg, logger) }()
	t.Cleanup(func() { r.must(<-ended) })

	r.validator = ethrpc.New(config.Chain{ID: cfg.Chain, Nodes: []string{nodeURL}, Agent: key.ChainAgent(cfg.Validators.Listen)}, logger)
	t.Cleanup(r.validator.Close)
	eventually.Succeeds(t, func() error { _, err := r.validator.Agent().Status(t.Context()); return err })
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// fromNode reads a block as a validator with no agent does.
func (r *rig) fromNode(b *chaintest.Block) (ethrpc.Header, *ethrpc.Logs) {
	header, err := r.validator.Header(r.Context(), b.Hash)
	r.must(err)
	logs, err := r.validator.Logs(r.Context(), header)
	r.must(err)
	return header, logs
}

// receiptOf returns a block's one receipt.
func (r *rig) receiptOf(b *chaintest.Block) []byte {
	node, err := rpc.Dial(r.nodeURL)
	r.must(err)
	defer node.Close()
	var receipts []hexutil.Bytes
	r.must(node.Call(&receipts, "debug_getRawReceipts", b.Hash))
	return receipts[0]
}

func (r *rig) agentServes(header ethrpc.Header, want *ethrpc.Logs) error {
	stream, err := r.validator.Agent().Receipts(r.Context(), header.Hash)
	if err != nil {
		return err
	}
	defer stream.Close()
	got, err := r.validator.ReadCompact(r.Context(), header, stream)
	if err == nil && !reflect.DeepEqual(got, want) {
		r.Fatalf("the agent gives %+v, and the node %+v", got, want)
	}
	return err
}

func TestTheAgentServesWhatItsNodeDoes(t *testing.T) {
	r := start(t)
	old := r.chain.Add(chaintest.Emit("one"), chaintest.Emit("two"))
	r.must(r.agentServes(r.fromNode(r.chain.Add(chaintest.Consume(old.Message(1))))))
	r.must(r.agentServes(r.fromNode(old)))

	header, logs := r.fromNode(old.Child(chaintest.Emit("never the head")))
	r.unreadable.Store(true)
	if r.agentServes(header, logs) == nil {
		t.Error("the agent served a block that it could not read")
	}
	eventually.Holds(t, "the agent reports its node", func() bool {
		status, _ := r.validator.Agent().Status(t.Context())
		return len(status.Troubles) == 1
	})
	r.unreadable.Store(false)
	eventually.Succeeds(t, func() error { return r.agentServes(header, logs) })
}

func TestAPushedBlockNeedsNoNode(t *testing.T) {
	r := start(t)
	block := r.chain.Head().Child(chaintest.Emit(strings.Repeat("several chunks ", 20_000)), chaintest.Emit("short"))
	header, logs := r.fromNode(block)
	receipt := r.receiptOf(block)
	r.unreadable.Store(true)

	sequencer := client.NewAgent("http://" + r.host + ":9657")
	defer sequencer.Close()
	dropped := sequencer.BeginBlock(block.Parent.Block, block.Time)
	dropped.Add(receipt[1:])
	dropped.Discard()
	eventually.Succeeds(t, func() error {
		push := sequencer.BeginBlock(block.Parent.Block, block.Time)
		defer push.Discard()
		push.Add(receipt)
		push.Seal(block.Hash)
		return r.agentServes(header, logs)
	})
}

// The agent is never told the block's hash, and the node refuses it, so only reading ahead can give its logs.
func TestWhatWasReadAheadServesOnlyAHeaderWithItsRoot(t *testing.T) {
	r := start(t)
	parent := r.chain.Head()
	block := parent.Child(chaintest.Emit("pushed"))
	header, want := r.fromNode(block)
	want.First = message.Position{ChainID: r.chain.ID, BlockNumber: block.Number, Timestamp: block.Time}
	want.Checksums = []common.Hash{want.First.Checksum(want.Hashes[0])}
	rival, _ := r.fromNode(parent.Child(chaintest.Emit("built instead")))
	receipt := r.receiptOf(block)
	r.unreadable.Store(true)

	var heard atomic.Uint64
	go r.validator.ReadAhead(t.Context(), r.validator.Agent(), func(_, timestamp uint64) bool {
		heard.Store(timestamp)
		return timestamp == block.Time
	})
	sequencer := client.NewAgent("http://" + r.host + ":9657")
	defer sequencer.Close()
	pushThenRead := func(header ethrpc.Header) (*ethrpc.Logs, error) {
		// Once the validator has heard of the second push, it has begun on the first.
		for _, timestamp := range []uint64{block.Time, block.Time + 1} {
			push := sequencer.BeginBlock(parent.Block, timestamp)
			push.Add(receipt)
			push.Seal(parent.Hash)
			eventually.Holds(t, "the validator hears of the push", func() bool { return heard.Load() == timestamp })
		}
		return ethrpc.AgentFirst{Chain: r.validator}.Logs(t.Context(), header)
	}
	if got, err := pushThenRead(rival); err == nil {
		t.Fatalf("the rival was given the logs %+v", got)
	}
	eventually.Holds(t, "the block is given its logs", func() bool {
		got, _ := pushThenRead(header)
		return reflect.DeepEqual(got, want)
	})
}

func TestTheAgentPushesTheHeadsOfANodeWithNoSubscriptions(t *testing.T) {
	r := start(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	prompts := r.validator.Nodes().Nodes[0].Prompts(ctx)
	for range 3 {
		eventually.Holds(t, "a prompt comes", func() bool { return len(prompts) > 0 })
		<-prompts
		r.chain.Add()
	}
}

func TestAWebPageCannotCallTheAgent(t *testing.T) {
	r := start(t)
	request, err := http.NewRequest(http.MethodPut, "http://"+r.host+":9657/v1/blocks", nil)
	r.must(err)
	request.Header.Set("Origin", "https://app.example")
	reply, err := new(http.Transport).RoundTrip(request)
	r.must(err)
	if reply.Body.Close(); reply.StatusCode != http.StatusForbidden {
		t.Errorf("got %s", reply.Status)
	}
}

var deeplyNested = strings.Repeat("[", 100) + strings.Repeat("]", 100)

func TestDeeplyNestedRequestsAreRefused(t *testing.T) {
	batcher, err := rpc.Dial("http://" + start(t).host + ":9656")
	if err == nil {
		defer batcher.Close()
		err = batcher.Call(nil, "eth_chainId", json.RawMessage(deeplyNested))
	}
	if refusal, refused := errors.AsType[rpc.Error](err); !refused || refusal.ErrorCode() != -32700 {
		t.Errorf("the request was decoded, and got %v", err)
	}
}

// The refusal of a message that is not decoded has no ID, so go-ethereum's client would not show it.
func TestDeeplyNestedMessagesAreRefused(t *testing.T) {
	socket, _, err := websocket.Dial(t.Context(), "ws://"+start(t).host+":9656", nil) //nolint:bodyclose // Dial does.
	if err != nil {
		t.Fatal(err)
	}
	defer socket.CloseNow()
	for _, c := range []struct{ params, want string }{{deeplyNested, "-32700"}, {"[[", "-32700"}, {"", `"result":"0x385"`}} {
		request := fmt.Appendf(nil, `{"jsonrpc": "2.0", "id": 1, "method": "eth_chainId", "params": [%s]}`, c.params)
		sent := socket.Write(t.Context(), websocket.MessageText, request)
		if _, reply, err := socket.Read(t.Context()); !strings.Contains(string(reply), c.want) {
			t.Fatalf("%.10s got %s, and not %s: %v", c.params, reply, c.want, errors.Join(sent, err))
		}
	}
}
