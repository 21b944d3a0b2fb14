package transfers

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

const (
	// maxDeliveriesOfChain bounds what one search finds on one chain.
	maxDeliveriesOfChain = 1000
	// usualLag is longer than a block's deliveries take to be recorded while all is well.
	usualLag = 2 * time.Second
)

// Moment is an agreed state, and its index in the log.
type Moment struct {
	State *safety.State
	Index uint64
}

// progressOf returns a chain's progress, or nil unless that goes by a state at least as late as a moment's.
func (r *Record) progressOf(i int, at Moment) *progress {
	if chains := *r.chains.Load(); i < len(chains) {
		if p := chains[i].progress.Load(); p != nil && p.index >= at.Index {
			return p
		}
	}
	return nil
}

// reaches reports whether a chain's deliveries are recorded up to its head of some moment, as far as that still stands.
func (p *progress) reaches(c safety.Chain) bool {
	return p != nil && p.through >= min(p.head, c.Height(api.LocalUnsafe))
}

// Arriving reports whether the deliveries of some block that was live at a moment are likely to be recorded soon.
func (r *Record) Arriving(at Moment) bool {
	for i := range at.State.Network().Chains {
		p := r.progressOf(i, at)
		stuck := p != nil && !p.awaited.IsZero() && time.Since(p.awaited) > usualLag
		if !p.reaches(at.State.Chain(i)) && !stuck {
			return true
		}
	}
	return false
}

// Collecting reports whether some of a chain's blocks that were undone by a moment are likely to be recorded soon.
func (r *Record) Collecting(chain int, at Moment) bool {
	p := r.progressOf(chain, at)
	return p == nil || p.collecting
}

// CollectingFor is [Record.Collecting] for the blocks of a notice that touches the chain.
func (r *Record) CollectingFor(chain int, notice uint64) bool {
	p := r.progressOf(chain, Moment{})
	return p == nil || p.notice < notice || p.collecting
}

// Delivery is a transaction that consumed a message. Its block may have been undone.
type Delivery struct {
	// Message is the message's place among those that were asked about.
	Message int
	api.ChainBlock
	// Place is the transaction's place in its block.
	Place uint32
}

// Deliveries finds the transactions that consumed some messages, which are all of one block. Apart from the chains
// that it gives as unsearched, it has every one that has stood since a moment.
func (r *Record) Deliveries(
	ctx context.Context, at Moment, claims []message.Claim,
) (found map[Delivery]bool, unsearched map[message.ChainID]bool) {
	found, unsearched = map[Delivery]bool{}, map[message.ChainID]bool{}
	losses := r.store.deliveries.losses.Load()
	for i, spec := range at.State.Network().Chains {
		p := r.progressOf(i, at)
		unsearched[spec.ID] = !p.reaches(at.State.Chain(i)) || p.since > claims[0].Timestamp || p.losses != losses
	}
	q, counts := newSearch(claims), map[message.ChainID]int{}
	r.store.eachConsumer(q.source, func(b api.ChainBlock, c consumed) error {
		if ctx.Err() != nil {
			return errEnough
		}
		return c.find(q, func(k int, place uint32) {
			if counts[b.ChainID]++; counts[b.ChainID] > maxDeliveriesOfChain {
				unsearched[b.ChainID] = true
			} else {
				found[Delivery{k, b, place}] = true
			}
		})
	})
	if ctx.Err() != nil || r.store.deliveries.losses.Load() != losses {
		for _, spec := range at.State.Network().Chains {
			unsearched[spec.ID] = true
		}
	}
	return found, unsearched
}

// Places names some of a block's transactions.
type Places struct {
	Block  api.ChainBlock
	Places []uint32
}

// In picks the transactions from a list of all the block's. It returns nil if the list is too short.
func (p Places) In(all []common.Hash) (hashes []common.Hash) {
	for _, place := range p.Places {
		if int(place) >= len(all) {
			return nil
		}
		hashes = append(hashes, all[place])
	}
	return hashes
}

func (s *store) hashesAt(p Places) []common.Hash {
	if c := s.contents(p.Block); c != nil {
		return p.In(c.Transactions())
	}
	return nil
}

// Hashes returns the hashes of some transactions, or nil if neither this validator nor a peer has their block.
func (r *Record) Hashes(ctx context.Context, p Places) []common.Hash {
	if hashes := r.store.hashesAt(p); hashes != nil {
		return hashes
	}
	for _, peer := range r.Peers() {
		reply, err := r.askPeer(ctx, peer, &peerRequest{Hashes: []Places{p}})
		if err == nil && len(reply.Hashes) == 1 && len(reply.Hashes[0]) == len(p.Places) {
			return reply.Hashes[0]
		}
	}
	return nil
}

// Contents returns what this validator has of a block's transactions, or nil. The caller must not change it.
func (r *Record) Contents(b api.ChainBlock) *Contents {
	if last := r.lastLarge.Load(); last != nil && last.Block == b {
		return last.Contents
	}
	contents := r.store.contents(b)
	if contents != nil && contents.Count() > ethrpc.MaxPayloads {
		r.lastLarge.Store(&blockContents{b, contents})
	}
	return contents
}

// Fate returns how a block fell, or nil unless it is among the record's undone blocks.
func (r *Record) Fate(b api.ChainBlock) *Fate { return r.store.fate(b) }

// HasFall reports whether all the blocks that a notice replaced on a chain are among the record's undone blocks.
func (r *Record) HasFall(f api.Fall) bool {
	for b := *f.LastReplaced; b.Number >= f.FirstReplaced.Number; {
		fate := r.Fate(api.ChainBlock{ChainID: f.ChainID, Block: b})
		if fate == nil {
			return false
		}
		b = api.Block{Number: b.Number - 1, Hash: fate.Parent}
	}
	return true
}

// Undone is a transaction in an undone block.
type Undone struct {
	Block    api.Block
	Place    int
	Contents *Contents
	Fate     *Fate
}

// FindUndone returns a transaction in the last of the record's undone blocks that held it, or nil.
func (r *Record) FindUndone(chain message.ChainID, transaction common.Hash) (last *Undone) {
	for _, b := range r.store.undoneThatMayHold(chain, transaction) {
		fate := r.Fate(b)
		if fate == nil || (last != nil && fate.Notice <= last.Fate.Notice) {
			continue
		}
		if contents := r.Contents(b); contents != nil {
			if place := slices.Index(contents.Transactions(), transaction); place >= 0 {
				last = &Undone{b.Block, place, contents, fate}
			}
		}
	}
	return last
}
