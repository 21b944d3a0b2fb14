package holdback

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/test/chaintest"
)

const hold = 10 * time.Second

// rig is a rollup's node and op-node, with a proxy before them, on a clock that the test moves.
type rig struct {
	*testing.T
	chain   *chaintest.Chain
	config  config.Agent
	seconds atomic.Int64
	safe    atomic.Pointer[chaintest.Block]
	// down drops every call. resetting makes op-node give zero heads.
	down, resetting atomic.Bool
	maxBlockBytes   atomic.Uint64

	proxy *Proxy
	url   string
	stop  func()
}

func newRig(t *testing.T, changes ...func(*config.Agent)) *rig {
	t.Parallel()
	r := &rig{T: t, chain: chaintest.New("A", 901, 1000)}
	r.seconds.Store(1000)
	r.safe.Store(r.chain.Head())
	methods := chaintest.GethMethods()
	for _, namespace := range []string{"optimism", "admin", "miner"} {
		methods.Add(namespace, opNode{r})
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if r.down.Load() {
			panic(http.ErrAbortHandler)
		}
		w.Write(methods.Answer(request, chaintest.View{Chain: r.chain, Head: r.chain.Head(), Safe: r.safe.Load()}).Body.Bytes())
	}))
	t.Cleanup(node.Close)
	r.config = config.Agent{
		Chain: r.chain.ID, Node: node.URL + "/secret", RollupNode: node.URL + "/secret",
		Batcher: &config.AgentBatcher{Hold: hold},
	}
	for _, change := range changes {
		change(&r.config)
	}
	r.start()
	return r
}

func plainNode(a *config.Agent) { a.RollupNode = "" }

func (r *rig) now() time.Time { return time.Unix(r.seconds.Load(), 0) }

func (r *rig) pass(d time.Duration) { r.seconds.Add(int64(d.Seconds())) }

func (r *rig) open() (*Proxy, error) {
	logger := slog.New(slog.DiscardHandler)
	source := ethrpc.New(config.Chain{ID: r.chain.ID, Nodes: []string{r.config.Node}}, logger)
	r.Cleanup(source.Close)
	return open(&r.config, source.Nodes().Nodes[0], logger, r.now)
}

func (r *rig) start() {
	proxy, err := r.open()
	r.must(err)
	server := httptest.NewServer(proxy)
	r.proxy, r.url, r.stop = proxy, server.URL, sync.OnceFunc(func() { server.Close(); proxy.Close() })
	r.Cleanup(r.stop)
	proxy.Observe(r.Context())
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) move(head *chaintest.Block) *chaintest.Block {
	r.chain.Move(head)
	r.proxy.Observe(r.Context())
	return head
}

// build publishes a block every 2 s.
func (r *rig) build(count int) (blocks []*chaintest.Block) {
	for range count {
		r.pass(2 * time.Second)
		blocks = append(blocks, r.move(r.chain.Head().ChildAt(uint64(r.seconds.Load()))))
	}
	return blocks
}

func (r *rig) call(result any, method string, params ...any) error {
	client, err := rpc.Dial(r.url)
	r.must(err)
	defer client.Close()
	return client.Call(result, method, params...)
}

// hashFrom returns the hash of the block that a call gives, or zero for null.
func (r *rig) hashFrom(method string, params ...any) common.Hash {
	r.Helper()
	var block struct{ Hash common.Hash }
	r.must(r.call(&block, method, params...))
	return block.Hash
}

func (r *rig) load(number uint64) common.Hash {
	r.Helper()
	return r.hashFrom("eth_getBlockByNumber", hexutil.Uint64(number), true)
}

func (r *rig) status() (status agentlink.Status) {
	r.proxy.Report(&status)
	return status
}

type l2Reference struct {
	blockID
	L1Origin       blockID `json:"l1origin"`
	SequenceNumber uint64  `json:"sequenceNumber"`
}

func referenceTo(b *chaintest.Block) l2Reference {
	return l2Reference{blockID{b.Number, b.Hash}, blockID{b.Number / 6, common.Hash{1}}, b.Number % 6}
}

type opSyncStatus struct {
	CurrentL1 blockID     `json:"current_l1"`
	UnsafeL2  l2Reference `json:"unsafe_l2"`
	CrossL2   l2Reference `json:"cross_unsafe_l2"`
	SafeL2    l2Reference `json:"safe_l2"`
}

type opNode struct{ rig *rig }

func (n opNode) SyncStatus() opSyncStatus {
	status := opSyncStatus{CurrentL1: blockID{uint64(n.rig.seconds.Load()), common.Hash{1}}}
	if !n.rig.resetting.Load() {
		status.UnsafeL2, status.SafeL2 = referenceTo(n.rig.chain.Head()), referenceTo(n.rig.safe.Load())
		status.CrossL2 = status.UnsafeL2
	}
	return status
}

func (n opNode) SequencerActive() bool { return !n.rig.resetting.Load() }

func (n opNode) StopSequencer() { n.rig.Error("the proxy passed on admin_stopSequencer") }

func (n opNode) SetMaxDASize(_, block hexutil.Uint64) bool {
	n.rig.maxBlockBytes.Store(uint64(block))
	return true
}

// opBatcher has op-batcher's habits. It loads by number up to unsafe_l2, never compares that hash, unloads nothing
// when the head falls, and exits if its throttling is refused.
type opBatcher struct {
	rig *rig
	// loaded has block 1 first.
	loaded []common.Hash
}

func (b *opBatcher) poll() (status opSyncStatus) {
	r := b.rig
	r.Helper()
	err := r.call(nil, "miner_setMaxDASize", hexutil.Uint64(300), hexutil.Uint64(21000))
	if refusal, ok := errors.AsType[rpc.Error](err); ok && refusal.ErrorCode() <= -32600 {
		r.Fatalf("op-batcher has exited, at the code %d", refusal.ErrorCode())
	}
	if r.call(&status, "optimism_syncStatus") != nil {
		return status
	}
	if head := r.chain.Find(status.UnsafeL2.Hash); head == nil || status.UnsafeL2 != referenceTo(head) {
		r.Fatalf("unsafe_l2 is no whole reference: %+v", status.UnsafeL2)
	}
	for uint64(len(b.loaded)) < status.UnsafeL2.Number {
		hash := r.load(uint64(len(b.loaded)) + 1)
		if hash == (common.Hash{}) {
			r.Fatalf("block %d is refused, but unsafe_l2 is %d", len(b.loaded)+1, status.UnsafeL2.Number)
		}
		b.loaded = append(b.loaded, hash)
	}
	return status
}

func (b *opBatcher) wantThrough(last *chaintest.Block) {
	b.rig.Helper()
	if status := b.poll(); status.UnsafeL2.Hash != last.Hash {
		b.rig.Fatalf("the batcher is shown block %d, and not %v", status.UnsafeL2.Number, last)
	}
}
