package transfers

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// One validator reads a large block's transactions, and its disk may be lost before the block falls. So those that rank
// first for the block take a spare copy from it. Spares have their own ration, never cost a node a call, and push nothing
// else off the disk: they take only the room that undone blocks have yet to use.
const (
	holdersPerBlock = 2
	// A block's reader has it within maxLargeWait and a read, or never.
	maxSpareWait = maxLargeWait + readTimeout
	// maxAwaitedSpares bounds the blocks of all chains that wait to be copied.
	maxAwaitedSpares = maxAsked
	// This validator may get an awaited block by itself. The store is searched for each only once in so many turns.
	spareLookTurns = 16
)

// spares is what the copier of spares has yet to do.
type spares struct {
	*Record
	// surveyed has, by its chain's index, the block up to which every digested one has been considered.
	surveyed map[int]api.Block
	// awaited has since when each block has been asked for.
	awaited map[api.ChainBlock]time.Time
	ration  ration
}

func (r *Record) keepSpares(ctx context.Context) {
	s := spares{
		Record: r, surveyed: map[int]api.Block{}, awaited: map[api.ChainBlock]time.Time{},
		ration: ration{perSecond: sparesBytesPerSecond, ahead: copiesAhead},
	}
	for turn := 0; sleep.For(ctx, pace); turn++ {
		state, _ := r.Agreed()
		now, chains, peers := time.Now(), len(state.Network().Chains), r.Peers()
		if len(peers) == 0 || !r.store.takesSpares() {
			continue
		}
		maps.DeleteFunc(s.awaited, func(b api.ChainBlock, since time.Time) bool {
			isItsTurn := (turn+int(b.Block.Hash[0]))%spareLookTurns == 0
			return now.Sub(since) > maxSpareWait || (isItsTurn && r.store.hasContents(b))
		})
		for k := range chains {
			s.survey(state, (turn+k)%chains, now)
		}
		if len(s.awaited) > 0 && s.ration.open(now) && !r.Link.IsReserved() {
			s.copyFrom(ctx, peers[turn%len(peers)])
		}
	}
}

// survey awaits a chain's next large blocks, of those that this validator is to hold.
func (s *spares) survey(state *safety.State, chain int, now time.Time) {
	c := state.Chain(chain)
	last, _ := ancestorThat(c, s.surveyed[chain], c.Has)
	for looks := 0; looks < maxLooks && last.Number < c.Known() && len(s.awaited) < maxAwaitedSpares; looks++ {
		b := c.At(last.Number + 1)
		if !b.Digested {
			break
		}
		last = b.Block
		if b.Logs > ethrpc.MaxPayloads && s.Rank(binary.BigEndian.Uint64(b.Hash[:])) < holdersPerBlock {
			s.awaited[api.ChainBlock{ChainID: c.ID(), Block: last}] = now
		}
	}
	s.surveyed[chain] = last
}

func (s *spares) copyFrom(ctx context.Context, peer string) {
	oldestFirst := func(a, b api.ChainBlock) int { return s.awaited[a].Compare(s.awaited[b]) }
	reply, err := s.askPeer(ctx, peer, &peerRequest{Contents: slices.SortedFunc(maps.Keys(s.awaited), oldestFirst)})
	if err != nil {
		s.Logger.Debug("could not copy spares from a peer's record of transfers", "peer", peer, "error", err)
		return
	}
	for _, c := range reply.Contents {
		if delete(s.awaited, c.Block); !s.store.hasContents(c.Block) {
			s.store.putSpare(c.Block, c.Contents)
		}
		s.ration.spend(time.Now(), c.Contents.bytes())
	}
}
