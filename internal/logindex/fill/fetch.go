package fill

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/internal/base/hedge"
	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
)

const (
	// fetchTimeout is the span of [intake.Within].
	fetchTimeout = 10 * time.Second
	// That doubles, so many times, for a block whose receipts have timed out. Otherwise one that was read once might never be again.
	maxTimeoutDoublings = 2
	// slowBlocksKept bounds how many such blocks of a chain are remembered.
	slowBlocksKept = 256
	// maxPeerFetches bounds the fetches from peers for each purpose, over all chains.
	maxPeerFetches = 12
	// The next place is asked too if a peer has not begun to reply after
	// replyPatience, or has not finished after transferPatience more.
	replyPatience    = 40 * time.Millisecond
	transferPatience = 500 * time.Millisecond
	// A block's receipts are a hundred times the size of its fingerprints. If peers are slow because our link is
	// full, asking the chain as well would keep it full. So that waits until they have all failed, or for peersPatience.
	peersPatience = time.Second
	// A validator that wakes from a pause has missed many blocks, and for a moment takes all its peers
	// for dead. So when it finds none, it looks again at peersPace for up to lostPeersPatience.
	peersPace, lostPeersPatience = 20 * time.Millisecond, 300 * time.Millisecond
	// rationPause is long enough for every node's default ration to allow another read, since a header needs several to agree.
	rationPause = 200 * time.Millisecond
)

type fetched struct {
	*logindex.Packed
	from string // "peer", "archive" or "chain"
	cost pace.Cost
}

// fetch asks each of some peers in turn, then for the block's own object, and then the chain, and takes the first block that comes.
func (f *Filler) fetch(ctx context.Context, c *chainFiller, purpose string, id logindex.BlockID, peers []string) (got fetched, err error) {
	began, leavePeers := time.Now(), func() {}
	if len(peers) > 0 {
		leavePeers = f.awaitPeers(purpose)
	}
	defer leavePeers()
	timeouts, _ := c.timeouts.Get(id)
	ctx, end := intake.Within(ctx, fetchTimeout<<min(timeouts, maxTimeoutDoublings))
	defer end(&err)
	transfer := f.link.Begin()
	var failures atomic.Int64
	asking, peersFailed := context.WithCancel(ctx)
	defer peersFailed()
	got, err = hedge.Guarded(ctx, len(peers)+1, replyPatience, guard(transfer), func(ctx context.Context, k int, wait func(time.Duration)) (got fetched, err error) {
		if k < len(peers) {
			got, err = f.fromPeer(ctx, transfer, peers[k], id, func() { wait(transferPatience) })
			if (err != nil || !got.Answers(id)) && failures.Add(1) == int64(len(peers)) {
				peersFailed()
			}
		} else {
			if len(peers) > 0 && !f.awaitPeersEnd(ctx, asking) {
				return got, ctx.Err()
			}
			leavePeers()
			if got, err = f.fromSingle(ctx, id); err != nil {
				got, err = f.fromChain(ctx, c, purpose, id)
			}
		}
		if err == nil && !got.Answers(id) {
			err = errOtherBlock
		}
		return got, err
	})
	if err != nil {
		fetchFailuresTotal.WithLabelValues(purpose).Inc()
		f.index.Logger.Debug("block not fetched", "chain", id.Chain, "number", id.Number, "err", err)
		return fetched{cost: pace.Failure}, err
	}
	fetchSeconds.WithLabelValues(purpose, got.from).Observe(time.Since(began).Seconds())
	return got, nil
}

// guard leaves a peer alone whose reply is only sharing a full link. Asking another beside one that has sent nothing costs little.
func guard(transfer *intake.Transfer) (mayRace func() bool) {
	return func() bool { return !transfer.HasBegun() || !transfer.Excused() }
}

// awaitPeersEnd waits until the peers have failed, which ends asking, or have had their time. On a tight link
// that lasts until they fail, which a silent one does in peerTimeout. It reports whether ctx goes on.
func (f *Filler) awaitPeersEnd(ctx, asking context.Context) bool {
	goesOn := sleep.Unless(ctx, peersPatience, asking.Done())
	for goesOn && asking.Err() == nil && f.link.State().Tight() {
		goesOn = sleep.Unless(ctx, peersPace, asking.Done())
	}
	return goesOn
}

// awaitPeers waits for a turn to ask the peers. Lanes bound each chain's fetches, but all chains
// share the peers: with 120 of them, an empty index once opened 20,000 connections.
func (f *Filler) awaitPeers(purpose string) (leave func()) {
	stored, _ := f.peerTurns.LoadOrStore(purpose, make(chan struct{}, maxPeerFetches))
	turns := stored.(chan struct{})
	select {
	case turns <- struct{}{}:
		return sync.OnceFunc(func() { <-turns })
	case <-f.ctx.Done():
		return func() {}
	}
}

func (f *Filler) peersToAsk() []string {
	peers := f.peers()
	for began := time.Now(); len(peers) == 0 && f.hadPeers.Load() && time.Since(began) < lostPeersPatience && sleep.For(f.ctx, peersPace); {
		peers = f.peers()
	}
	f.hadPeers.Store(len(peers) > 0)
	if helpful := f.helpful.Load(); helpful != nil {
		if i := slices.Index(peers, *helpful); i > 0 {
			return slices.Concat(peers[i:], peers[:i])
		}
	}
	return peers
}

func (f *Filler) fromPeer(ctx context.Context, transfer *intake.Transfer, addr string, id logindex.BlockID, replying func()) (fetched, error) {
	p, err := f.pull(ctx, transfer, addr, id, replying)
	if err != nil {
		return fetched{}, err
	}
	f.helpful.Store(&addr)
	return fetched{Packed: p, from: "peer", cost: pace.FromPeer(p.Logs)}, nil
}

func (f *Filler) fromSingle(ctx context.Context, id logindex.BlockID) (fetched, error) {
	p, err := f.archive.ReadSingle(ctx, id)
	if err != nil {
		return fetched{}, err
	}
	f.witness(id.Chain).TakenOnce(id.Chain, id.Number, id.Number) // It could not wait for its second hashing.
	return fetched{Packed: p, from: "archive", cost: pace.Read + pace.FromPeer(p.Logs)}, nil
}

func (f *Filler) fromChain(ctx context.Context, c *chainFiller, purpose string, id logindex.BlockID) (fetched, error) {
	header, err := withinRation(ctx, c, purpose, func() (ethrpc.Header, error) { return c.header(ctx, id) })
	if err != nil {
		return fetched{}, err
	}
	return f.withLogs(ctx, c, purpose, id, header)
}

// withLogs reads the logs of the block that was wanted by an ID, given its header.
func (f *Filler) withLogs(
	ctx context.Context, c *chainFiller, purpose string, id logindex.BlockID, header ethrpc.Header,
) (fetched, error) {
	if header.Spoiled() {
		return fetched{}, errSpoiled
	}
	logs, err := withinRation(ctx, c, purpose, func() (*ethrpc.Logs, error) { return c.logs(ctx, id, header) })
	if err != nil {
		return fetched{}, err
	}
	p, err := f.fingerprintOld(ctx, c, header, logs)
	if err != nil {
		return fetched{}, err
	}
	return fetched{Packed: p, from: "chain", cost: pace.FromChain(p.Logs)}, nil
}

// withinRation makes a read. If the nodes have had their ration, it joins a queue whose head tries until there
// is more. Were it to fail instead, the ration would go to whichever account asks most often.
func withinRation[T any](ctx context.Context, c *chainFiller, purpose string, read func() (T, error)) (result T, err error) {
	if result, err = read(); !errors.Is(err, ethrpc.ErrRationed) {
		return result, err
	}
	stored, _ := c.rationTurns.LoadOrStore(purpose, make(chan struct{}, 1))
	turn := stored.(chan struct{})
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return result, err
	}
	for {
		if result, err = read(); !errors.Is(err, ethrpc.ErrRationed) || !sleep.For(ctx, rationPause) {
			return result, err
		}
	}
}

// logs gives the nodes longer after each timeout, as a block's first reading does.
func (c *chainFiller) logs(ctx context.Context, id logindex.BlockID, header ethrpc.Header) (*ethrpc.Logs, error) {
	timeouts, _ := c.timeouts.Get(id)
	logs, err := c.source.Logs(ethrpc.WithProgress(ctx, &ethrpc.Progress{Failures: timeouts}), header)
	if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) || err != nil && intake.RanOut(ctx) {
		c.timeouts.Add(id, timeouts+1)
	}
	return logs, err
}

func (c *chainFiller) header(ctx context.Context, id logindex.BlockID) (ethrpc.Header, error) {
	if !id.WantsFinal() {
		return c.source.Header(ctx, id.Hash)
	}
	final, _ := c.backfill.finalHead()
	return c.source.FinalHeader(ctx, id.Number, final)
}

func (c *chainFiller) blockOf(h ethrpc.Header) logindex.Block {
	return logindex.Block{Chain: c.id, Number: h.Number, Hash: h.Hash, Parent: h.Parent, Time: h.Time}
}

var errSpoiled = errors.New("a bit flipped as the block was read")
