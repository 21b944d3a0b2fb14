package sequencer

import (
	"cmp"
	"context"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/settlement"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/loopback"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// scriptedBelay finds every message valid, and gives the notices and the gate that a test sets.
type scriptedBelay struct {
	rpc.Backend

	mu      sync.Mutex
	notices []api.Notice
	gate    api.Gate
	cutOff  bool
	// young makes every message too young.
	young bool
	// owed has the rebuild that each chain was last told of.
	owed [2]*api.Rebuild
	// askedAt has the latest notice that each chain has seen at the gate.
	askedAt [2]hexutil.Uint64
}

func (b *scriptedBelay) set(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
	b.gate.Notice = hexutil.Uint64(len(b.notices))
}

// tell gives a notice of a rebuild, which is then owed.
func (b *scriptedBelay) tell(chain int, replaced, rebuildOn api.Block) {
	b.set(func() {
		b.owed[chain] = &api.Rebuild{FirstReplaced: replaced, RebuildOn: rebuildOn, Notice: b.gate.Notice + 1}
		b.notify(chain, replaced, rebuildOn)
	})
}

// notify needs b.mu.
func (b *scriptedBelay) notify(chain int, replaced, rebuildOn api.Block) {
	fall := api.Fall{ChainID: traffic.ChainID(chain), FirstReplaced: &replaced, RebuildOn: &rebuildOn}
	b.notices = append(b.notices, api.Notice{Number: b.gate.Notice + 1, Cause: api.CauseRollback, Chains: []api.Fall{fall}})
}

func (b *scriptedBelay) Begin() check.Round { return check.Round{Arrived: time.Now()} }

func (b *scriptedBelay) Pending(*check.Round) <-chan struct{} { return nil }

func (b *scriptedBelay) Check(_ context.Context, batch *check.Batch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range batch.Answers {
		batch.Answers[i] = api.Answer{Verdict: api.Valid, Level: api.CrossUnsafe, Notice: b.gate.Notice}
		if b.young {
			batch.Answers[i] = api.Answer{Verdict: api.Retry, Reason: api.ReasonTooYoung}
		}
	}
}

func (b *scriptedBelay) Gate(_ context.Context, id message.ChainID, _ ...message.ChainID) (api.Gate, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.cutOff {
		return api.Gate{}, context.DeadlineExceeded
	}
	gate := b.gate
	gate.SourcesNotice, gate.Halts = gate.Notice, append([]api.Halt{}, gate.Halts...)
	for chain, owed := range b.owed {
		if id == traffic.ChainID(chain) {
			gate.Rebuild, b.askedAt[chain] = cmp.Or(owed, gate.Rebuild), gate.Notice
		}
	}
	return gate, nil
}

func (b *scriptedBelay) Notices(_ context.Context, after uint64) ([]api.Notice, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.notices[after:]), nil
}

func (b *scriptedBelay) CheckCursor(context.Context, uint64) error { return nil }

func (b *scriptedBelay) AwaitNotices(ctx context.Context, after uint64) ([]api.Notice, error) {
	for sleep.For(ctx, 5*time.Millisecond) {
		if notices := must(b.Notices(ctx, after)); len(notices) > 0 {
			return notices, nil
		}
	}
	return nil, ctx.Err()
}

func (b *scriptedBelay) Key([]byte) (api.Key, bool) { return api.Key{}, false }

func (b *scriptedBelay) Node() api.Node { return api.Node{Ready: true} }

// network is two chains and settlement in this process, with a block each second.
type network struct {
	control.Network
	t        *testing.T
	dir      string
	belay    *scriptedBelay
	belayURL string
	stop     [2]func()
}

func listen(t *testing.T) net.Listener {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// freeAddress is on a loopback host of its own. A port that was merely free a moment ago may be
// handed to another node, whose blocks a follower would then take for this one's.
func freeAddress(t *testing.T) string { return loopback.Host(t) + ":19660" }

func startNetwork(t *testing.T, events string, changes ...func(*workload.Workload)) *network {
	t.Parallel()
	w := must(workload.Parse([]byte(`
duration: 10m
network: {chains: 2, block_time: 1s, rebuild_delay: 20ms}
settlement: {block_time: 1s, batch_interval: 2s, finality_delay: 20s}
traffic: {messages_per_second: 60, same_timestamp_share: 0.3}
events: [` + events + `]`)))
	for _, change := range changes {
		change(w)
	}
	n := &network{t: t, dir: t.TempDir(), belay: new(scriptedBelay)}
	public, admin, settlementAddress := listen(t), listen(t), freeAddress(t)
	n.belayURL = "http://" + public.Addr().String()
	n.Network = control.Network{
		Plan:   traffic.NewPlan(w, time.Now()),
		Chains: []string{"http://" + freeAddress(t), "http://" + freeAddress(t)}, Settlement: "http://" + settlementAddress,
	}
	n.spawn(func(ctx context.Context) error { return rpc.New(n.belay, rpc.Options{}).Serve(ctx, public, admin) })
	n.spawn(func(ctx context.Context) error {
		return settlement.Run(ctx, settlement.Options{Workload: w, Start: n.Plan.Start, Dir: filepath.Join(n.dir, "settlement"), Listen: settlementAddress})
	})
	n.startChain(0)
	n.startChain(1)
	return n
}

func (n *network) spawn(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(ctx); err != nil {
			n.t.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	n.t.Cleanup(stop)
	return stop
}

func (n *network) startChain(i int) {
	n.stop[i] = n.spawn(func(ctx context.Context) error {
		return Run(ctx, Options{
			Workload: n.Plan.Workload, Index: i, Start: n.Plan.Start, Dir: filepath.Join(n.dir, strconv.Itoa(i)),
			Listen: n.Chains[i][len("http://"):], Chains: n.Chains, Settlement: n.Settlement, Validators: []string{n.belayURL},
		})
	})
}

const longWait = time.Minute

func (n *network) inject(event string) control.Outcome {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), longWait)
	defer cancel()
	outcome, err := n.Inject(ctx, must(n.Plan.Workload.ParseEvent([]byte(event))))
	if err != nil {
		n.t.Fatalf("%s: %v", event, err)
	}
	return outcome
}

// facts is what the history says so far.
type facts struct {
	blocks map[common.Hash]*history.Block
	moves  [2][]*history.Head
	// branch holds each chain's published blocks, by number.
	branch     [2][]*history.Block
	settlement []*history.Settlement
	// told is the latest notice that each chain has had.
	told    [2]uint64
	offered int
}

func (n *network) read() *facts {
	f := &facts{blocks: map[common.Hash]*history.Block{}}
	for _, file := range must(history.Find(history.Facts, n.dir)) {
		for record, err := range file.Records() {
			switch r := must(record, err).(type) {
			case *history.Block:
				f.blocks[r.Hash] = r
			case *history.Head:
				f.moves[r.Chain] = append(f.moves[r.Chain], r)
			case *history.Settlement:
				f.settlement = append(f.settlement[:r.Block.Number], r)
			case *history.Offered:
				f.offered += r.Messages
			case *history.Told:
				f.told[r.Chain] = max(f.told[r.Chain], r.Notice)
			}
		}
	}
	for chain, moves := range f.moves {
		if len(moves) == 0 {
			continue
		}
		head := moves[len(moves)-1].Block.Hash
		if f.blocks[head] == nil {
			n.readBlocks(f) // They have a file of their own, which was read a moment before this head was written.
		}
		for b := f.blocks[head]; b != nil; b = f.blocks[b.Parent] {
			f.branch[chain] = slices.Insert(f.branch[chain], 0, b)
		}
	}
	return f
}

func (n *network) readBlocks(f *facts) {
	for _, file := range must(history.Find(history.Facts, n.dir)) {
		for record, err := range file.Records() {
			if b, ok := must(record, err).(*history.Block); ok {
				f.blocks[b.Hash] = b
			}
		}
	}
}

func (n *network) await(what string, holds func(*facts) bool) *facts {
	n.t.Helper()
	for deadline := time.Now().Add(longWait); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if f := n.read(); len(f.branch[0]) > 0 && len(f.branch[1]) > 0 && holds(f) {
			return f
		}
	}
	n.t.Fatalf("never saw %s", what)
	return nil
}

// awaitBlock waits until both chains have published a number.
func (n *network) awaitBlock(number uint64) *facts {
	n.t.Helper()
	return n.await("block "+strconv.FormatUint(number, 10), func(f *facts) bool { return f.head(0).Number >= number && f.head(1).Number >= number })
}

func (f *facts) head(chain int) *history.Block { return f.branch[chain][len(f.branch[chain])-1] }

func ref(b *history.Block) api.Block { return api.Block{Number: b.Number, Hash: b.Hash} }

// move returns a chain's first move of a kind, or nil.
func (f *facts) move(chain int, kind history.Move) *history.Head {
	if i := slices.IndexFunc(f.moves[chain], func(h *history.Head) bool { return h.Move == kind }); i >= 0 {
		return f.moves[chain][i]
	}
	return nil
}

// settled returns the number up to which a chain's branch is settled.
func (f *facts) settled(chain int) uint64 {
	head := f.branch[chain][1]
	for _, block := range f.settlement {
		for _, batch := range block.Batches {
			if batch.Chain != chain || batch.Parent != head.Hash || batch.FirstNumber != head.Number+1 {
				continue
			}
			for _, hash := range batch.Hashes {
				if head == f.head(chain) || f.branch[chain][head.Number+1].Hash != hash {
					break
				}
				head = f.branch[chain][head.Number+1]
			}
		}
	}
	return head.Number
}

// wrong returns the messages of a block that name no log of the present branches.
func (f *facts) wrong(b *history.Block) []history.Consumed {
	return slices.DeleteFunc(slices.Clone(b.Consumed), func(c history.Consumed) bool {
		source := f.branch[c.Chain][c.Number]
		return source.Logs[c.LogIndex] == c.Tag && source.Timestamp == c.Timestamp && c.Timestamp <= b.Timestamp
	})
}
