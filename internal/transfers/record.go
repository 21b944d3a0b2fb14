// Package transfers keeps the record of transfers: which transactions delivered each message, and which transactions
// each undone block held. No verdict, level or notice rests on it, and nothing waits for it. It has a fixed ration of
// each resource. Beyond that it falls behind, and its answers say so. See docs/using/transfers.md.
//
// The validator that digests a block records what it consumed, and asks the nodes for its transactions' hashes. The
// others copy from that one, and turn to the nodes only for a block that no peer has.
//
//	file.go, series.go, store.go   what is on disk, and its bound
//	tree.go, search.go             damage that bbolt would not survive
//	backup.go                      the blocks that a backup holds
//	consumed.go, contents.go       what is kept of one block
//	wants.go, chain.go             what the record lacks, and whom to ask for it; passive
//	coverage.go                    from when to where it lacks nothing; passive
//	ration.go                      its share of the validator
//	nodes.go, peers.go             getting what it lacks
//	spares.go                      second copies of large blocks
//	archive.go                     copies in the archive, for a restore
//	answers.go, troubles.go        what it tells clients and operators
//	record.go                      the goroutines and the clock
package transfers

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// pace is how often the record looks at the agreed state, and flushPace how often it writes.
	pace, flushPace = 100 * time.Millisecond, 500 * time.Millisecond
	// maxDescents bounds the final blocks that all chains add to their coverage in one step, beyond maxLooks each.
	maxDescents = 2048
)

// Nodes reads a chain's blocks. [ethrpc.Chain] does.
type Nodes interface {
	Header(ctx context.Context, hash common.Hash) (ethrpc.Header, error)
	Logs(ctx context.Context, header ethrpc.Header) (*ethrpc.Logs, error)
	ListTransactions(ctx context.Context, header ethrpc.Header, likely int) ([]common.Hash, error)
	// Throttled reports whether a read would need a node that wants fewer requests.
	Throttled() bool
}

// Options join a [Record] to the rest of its validator.
type Options struct {
	Dir         string
	BudgetBytes int64
	// Agreed returns the latest agreed state, and its index in the log.
	Agreed func() (*safety.State, uint64)
	// Nodes returns the nodes of the chain with an index, or nil if it is not followed yet.
	Nodes func(chain int) Nodes
	// Peers returns the addresses of the other validators that are alive. Rank gives this one's turn for a ticket.
	Peers     func() []string
	Rank      func(ticket uint64) int
	Transport *peer.Transport
	Link      *intake.Link
	Logger    *slog.Logger
	// Archive is nil if there is none. It may be set until [Record.Run] is called.
	Archive *bucket.Bucket
}

// Record is one validator's record of transfers.
type Record struct {
	Options
	store *store
	// open opens the store, once.
	open       func() error
	closed     atomic.Bool
	digests    chan digested
	queuedLogs atomic.Int64
	chains     atomic.Pointer[[]*chain]
	// lastLarge is the large block that a client last asked about. It takes many pages to list.
	lastLarge atomic.Pointer[blockContents]
	// unwritable is since when writes have failed, or nil.
	unwritable atomic.Pointer[time.Time]
	archiving  archiving
	workers    sync.WaitGroup
	// results has what workers leave for the goroutine of Run to do. Only that goroutine uses the fields below.
	results chan func()

	rations      rations
	outlineBytes int
	copying      bool
	lastNotice   uint64
	// turn is the chain whose small blocks are read first.
	turn int
}

type digested struct {
	chain  int
	header ethrpc.Header
	logs   *ethrpc.Logs
}

// New returns a record that serves its peers on mux. It touches no file until it runs, or gives a backup.
func New(o Options, mux *http.ServeMux) *Record {
	r := &Record{
		Options: o, store: newStore(o.Dir, o.BudgetBytes), rations: newRations(),
		digests: make(chan digested, maxQueuedBlocks), results: make(chan func()),
	}
	r.archiving.writers = make(chan struct{}, parallelArchiving)
	r.open = sync.OnceValue(r.store.open)
	r.chains.Store(new([]*chain))
	mux.HandleFunc("POST "+peersPath, r.servePeer)
	return r
}

// Digested hands the record an agreed block that has just been read. It never waits: if the record is behind, the
// block is left to be read again.
func (r *Record) Digested(chain int, header ethrpc.Header, logs *ethrpc.Logs) {
	if r.queuedLogs.Load() >= maxQueuedLogs {
		return
	}
	select {
	case r.digests <- digested{chain, header, logs}:
		r.queuedLogs.Add(int64(len(logs.Hashes)))
	default:
	}
}

// Run keeps the record until ctx ends.
func (r *Record) Run(ctx context.Context) {
	if err := r.open(); err != nil {
		r.Logger.Warn("some of the record of transfers is lost", "error", err)
	}
	defer r.close()
	r.workers.Go(func() {
		for sleep.For(ctx, flushPace) {
			r.noteWrite(r.store.flush())
		}
	})
	r.workers.Go(func() { r.keepSpares(ctx) })
	r.workers.Go(func() { r.keepSweeping(ctx) })
	ticker := time.NewTicker(pace)
	defer ticker.Stop()
	for r.step(ctx); ; {
		select {
		case <-ctx.Done():
			return
		case d := <-r.digests:
			r.take(ctx, d)
		case finish := <-r.results:
			finish()
		case <-ticker.C:
			r.step(ctx)
		}
	}
}

func (r *Record) close() {
	r.workers.Wait()
	r.closed.Store(true)
	r.noteWrite(errors.Join(r.store.flush(), r.store.each((*series).close)))
}

// work does something that may wait. What it returns is then called by the goroutine of Run.
func (r *Record) work(ctx context.Context, do func() (finish func())) {
	r.workers.Go(func() {
		finish := do()
		select {
		case r.results <- finish:
		case <-ctx.Done():
		}
	})
}

// chainsOf returns the record's chains, with any that a state has added.
func (r *Record) chainsOf(state *safety.State) []*chain {
	chains := slices.Clip(*r.chains.Load())
	for i := len(chains); i < len(state.Network().Chains); i++ {
		c := state.Chain(i)
		ch := &chain{index: i, id: c.ID(), store: r.store, wants: map[api.Block]*want{}, outlineBytes: &r.outlineBytes}
		if final := c.Height(api.Finalized); !r.store.reachesBelow(ch.id, final+1) {
			r.store.markStart(ch.id, final)
		}
		chains = append(chains, ch)
	}
	r.chains.Store(&chains)
	return chains
}

// take records what a block consumed, and keeps its outline until its transactions' hashes come.
func (r *Record) take(ctx context.Context, d digested) {
	defer r.queuedLogs.Add(-int64(len(d.logs.Hashes)))
	state, _ := r.Agreed()
	ch, now := r.chainsOf(state)[d.chain], time.Now()
	r.putDeliveries(ch, d.header, d.logs)
	w := ch.want(state.Chain(d.chain), d.header.Block(), now)
	w.header, w.logs = d.header, len(d.logs.Hashes)
	if r.outlineBytes < maxOutlineBytes && len(ch.wants) <= 2*maxWants {
		ch.setOutline(w, outlineOf(d.logs))
	} else if ch.passOver(w, now); w.Block.Number > ch.surveyed.Number {
		ch.forget(w) // The survey will come to it.
	}
	ch.settle(w)
	r.readSmall(ctx, ch, now)
}

func (r *Record) putDeliveries(ch *chain, header ethrpc.Header, logs *ethrpc.Logs) {
	r.store.putDeliveries(&deliveries{ch.name(header.Block()), Link{header.Parent, header.Time}, consumedOf(logs)})
}

// step compares the record with the agreed state, and begins whatever work the rations allow.
func (r *Record) step(ctx context.Context) {
	state, index := r.Agreed()
	chains, now, descents := r.chainsOf(state), time.Now(), maxDescents
	r.followNotices(state, chains)
	r.turn++
	for k := range chains {
		ch := chains[(r.turn+k)%len(chains)]
		ch.follow(state.Chain(ch.index), now)
		r.fileUndone(state, ch, now)
		descents -= ch.cover(state, max(descents, maxLooks), now)
		ch.publish(state.Chain(ch.index), index, now)
	}
	r.askPeers(ctx, chains, now)
	for k := range chains {
		r.readSmall(ctx, chains[(r.turn+k)%len(chains)], now)
		r.askArchive(ctx, chains[(r.turn+k)%len(chains)], now)
	}
	r.readLarge(ctx, chains, now)
}

func (r *Record) followNotices(state *safety.State, chains []*chain) {
	if r.store.undone.damaged.Swap(false) { // What is lost is collected again, as after a start.
		r.lastNotice = 0
	}
	notices, _ := state.Notices(max(r.lastNotice, state.OldestNotice()-1))
	notices = slices.Concat(state.AllFormerNotices(r.lastNotice), notices)
	r.lastNotice = state.LatestNotice()
	for _, notice := range notices {
		for _, f := range notice.Chains {
			if i, known := state.IndexOf(f.ChainID); known {
				chains[i].addFall(f, time.Now())
			}
		}
	}
}

// fileUndone copies the contents of blocks that have fallen to where they last.
func (r *Record) fileUndone(state *safety.State, ch *chain, now time.Time) {
	for _, w := range ch.wants {
		if !w.needsFiling() || !w.hasContents || !r.rations.contents.open(now) || !r.store.undone.hasRoom() {
			continue
		}
		if contents := r.store.contents(w.ChainBlock); contents != nil {
			r.rations.contents.spend(now, contents.bytes())
			r.keep(state, w.ChainBlock, contents)
		}
		w.look(r.store)
		ch.settle(w)
	}
}

// keep stores a block's contents: among the undone blocks if it has fallen, and else in case it does.
func (r *Record) keep(state *safety.State, b api.ChainBlock, contents *Contents) {
	i, known := state.IndexOf(b.ChainID)
	if !known {
		return
	}
	c := state.Chain(i)
	if !isUndone(c, b.Block) {
		r.store.putContents(b, contents)
		return
	}
	report := state.Explain(i, b.Block)
	fate := Fate{Standing: report.Standing, Cause: report.Cause, Notice: c.FirstUndoneBy(b.Block)}
	fate.RefutedLog, fate.Refuted = c.RefutedLog(b.Block)
	r.store.putUndone(b, contents, fate)
}
