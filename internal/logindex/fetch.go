package logindex

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/ethrpc"
)

const (
	fetchTimeout = 10 * time.Second
	// maxPeerFetches bounds the fetches from peers for each purpose, over all chains.
	maxPeerFetches = 12
	// The next place is asked too if a peer has not begun to reply after
	// replyPatience, or has not finished after transferPatience more.
	replyPatience    = 40 * time.Millisecond
	transferPatience = 500 * time.Millisecond
)

type fetched struct {
	*packed
	from string // "peer" or "chain"
	cost cost
	err  error
}

// fetch asks each peer in turn and then the chain, and takes the first block
// that comes. A slow peer is overtaken but not abandoned, since it may be the
// only one that has the block.
func (f *Filler) fetch(c *chainFiller, purpose string, id blockID) (fetched, error) {
	began := time.Now()
	leavePeers := f.awaitPeers(purpose)
	defer leavePeers()
	ctx, cancel := context.WithTimeout(f.ctx, fetchTimeout)
	defer cancel()
	peers := f.peersToAsk()
	places := len(peers) + 1
	results, replying := make(chan fetched, places), make(chan struct{}, places)
	ask := func(place int) {
		if place < len(peers) {
			results <- f.fromPeer(ctx, peers[place], id, replying)
		} else {
			leavePeers()
			results <- f.fromChain(ctx, c, id)
		}
	}

	var failures []error
	next := time.NewTimer(0)
	defer next.Stop()
	for asked := 0; len(failures) < places; {
		select {
		case <-next.C:
			if asked < places {
				go ask(asked)
				asked++
				next.Reset(replyPatience)
			}
		case <-replying:
			next.Reset(transferPatience)
		case got := <-results:
			if got.err == nil && got.answers(id) {
				fetchSeconds.WithLabelValues(purpose, got.from).Observe(time.Since(began).Seconds())
				return got, nil
			}
			failures = append(failures, cmp.Or(got.err, errOtherBlock))
			next.Reset(0)
		}
	}
	err := errors.Join(failures...)
	fetchFailuresTotal.WithLabelValues(purpose).Inc()
	f.index.log.Debug("block not fetched", "chain", id.chain, "number", id.number, "err", err)
	return fetched{}, err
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
	if helpful := f.helpful.Load(); helpful != nil {
		if i := slices.Index(peers, *helpful); i > 0 {
			return slices.Concat(peers[i:], peers[:i])
		}
	}
	return peers
}

func (f *Filler) fromPeer(ctx context.Context, addr string, id blockID, replying chan<- struct{}) fetched {
	p, err := f.pull(ctx, addr, id, replying)
	if err != nil {
		return fetched{err: err}
	}
	f.helpful.Store(&addr)
	return fetched{packed: p, from: "peer", cost: peerCost(p.logs)}
}

func (f *Filler) fromChain(ctx context.Context, c *chainFiller, id blockID) fetched {
	header, err := c.header(ctx, id)
	if err != nil {
		return fetched{err: err}
	}
	logs, err := c.source.Logs(ctx, header)
	if err != nil {
		return fetched{err: err}
	}
	b := Block{Chain: c.id, Number: header.Number, Hash: header.Hash, Parent: header.Parent, Time: header.Time}
	p := f.index.format.pack(b, logs.Hashes)
	return fetched{packed: p, from: "chain", cost: chainCost(p.logs)}
}

func (c *chainFiller) header(ctx context.Context, id blockID) (ethrpc.Header, error) {
	if !id.wantsFinal() {
		return c.source.Header(ctx, id.hash)
	}
	final, _ := c.backfill.finalHead()
	return c.source.FinalHeader(ctx, id.number, final)
}
