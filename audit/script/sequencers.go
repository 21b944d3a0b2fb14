package script

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
	"github.com/meridian-network/belay/audit/world"
)

var briefDealings = []scene{
	{"a rewind is announced, and the replicas then deliver the old branch's last block", func(s *stage) {
		s.trail(world.Source.Nodes()[1:], func() {
			s.wait(3)
			s.world.Rest(world.Source, true)
			s.world.Extend(world.Source)
			s.must(s.announce(s.drop(world.Source, world.Lower)))
			s.wait(4)
			s.world.Rest(world.Source, false)
		})
	}},
	{"announcements that must do nothing: false ones, and those with the wrong key", func(s *stage) {
		s.still(func() { s.must(s.clients.AnnounceFalsely(s.ctx, world.Source, a)) })
	}},
	{"a dead chain is abandoned, and returns on its old branch", func(s *stage) { s.abandon(b, func() {}, false) }},
	{"a chain flaps, and posts junk", func(s *stage) {
		s.beUnruly(func() {
			s.world.Flap(c, 20, 70*time.Millisecond)
			s.world.SettleJunk(c)
			s.wait(10)
			s.calm()
		})
	}},
}

var longDealings = []scene{
	{"a rewind is announced by a chain with no marked node, and no rival comes", func(s *stage) {
		s.wait(6)
		s.world.Rest(a, true)
		s.must(s.announce(s.drop(a, world.Lower)))
		s.wait(10)
		s.world.Rest(a, false)
	}},
	{"a rewind is announced late, after the chain has rebuilt", func(s *stage) {
		s.wait(6)
		first, last := s.drop(s.anyChain(), world.Different)
		s.calm()
		s.must(s.announce(first, last))
	}},
	{"a rewind is announced, and taken back", func(s *stage) {
		s.wait(6)
		s.still(func() {
			first, last := s.drop(world.Source, world.Lower)
			s.must(s.announce(first, last))
			s.wait(3)
			s.world.Return(last.Hash)
			s.comeBack(world.Source)
		})
	}},
	{"settlement is given a sound block under a forged one", func(s *stage) { s.settleForgery(1) }},
	{"a dead source is abandoned, and its batch lands before it returns", func(s *stage) { s.abandon(world.Source, func() {}, true) }},
	{"a dead consumer with three nodes is abandoned, gets a late consumer, loses its batches, and returns", func(s *stage) {
		s.world.HoldFinality(true)
		s.wait(4)
		s.abandon(a, func() {
			s.world.ConsumeLate(b, s.world.Now().Published[a].Hash)
			s.calm()
			s.world.Reorganize(world.AllUnfinalized)
			s.calm()
			s.world.HoldFinality(false)
		}, false)
	}},
	{"a chain publishes 1,000 blocks at once, and then one stamped in milliseconds", func(s *stage) {
		s.beUnruly(func() {
			s.world.Rest(c, true)
			s.world.Burst(c, 1000)
			s.wait(6)
			s.world.Misdate(c)
			s.wait(10)
			s.world.RollBack(c, 1001, world.Lower)
			s.world.Rest(c, false)
		})
	}},
	{"a chain publishes a block over the size limit, and builds on it", func(s *stage) {
		s.beUnruly(func() {
			s.world.Bloat(c)
			s.wait(12)
			s.world.RollBack(c, 1000, world.Lower)
		})
	}},
	{"the public floods every validator, through halts and rollbacks", func(s *stage) { s.flood(0, 3) }},
	{"another chain's sequencer floods every validator, with its key", func(s *stage) { s.flood(a, 1) }},
}

// drop rolls a chain back, and gives the blocks that its sequencer would announce.
func (s *stage) drop(id record.ChainID, then world.Regrowth) (first, last *truth.Block) {
	s.world.Withhold(id, true)
	defer s.world.Withhold(id, false)
	for v := s.world.Now(); v.Published[id].Number < v.Settled[id].Number+dropDepth; v = s.world.Now() {
		s.world.Extend(id)
	}
	last = s.world.Block(s.world.RollBack(id, dropDepth, then))
	return last.At(last.Number - dropDepth + 1), last
}

const dropDepth = 3

func (s *stage) announce(first, last *truth.Block) error {
	return s.clients.Announce(s.ctx, first, last)
}

// beUnruly has a chain do its worst. The first chain depends on no other, and must not notice.
func (s *stage) beUnruly(f func()) {
	s.world.Shun(c, true)
	s.world.Withhold(c, true)
	s.world.HoldFinality(true)
	s.wait(2)
	s.shrugOff(record.Neighbour, f)
	s.world.Reorganize(world.AllUnfinalized)
	s.world.HoldFinality(false)
	s.world.Withhold(c, false)
	s.world.Shun(c, false)
}

func (s *stage) flood(keyOf record.ChainID, rollbacks int) { s.floodFor(8, keyOf, false, rollbacks) }

// floodFor floods through some rollbacks, and for so many ticks after the last.
func (s *stage) floodFor(ticks int, keyOf record.ChainID, subscribe bool, rollbacks int) {
	s.shrugOff(record.Flood, func() {
		ctx, stop := context.WithCancel(s.ctx)
		over := make(chan error)
		var bitten atomic.Int64
		go func() {
			var err error
			s.refused, err = s.clients.Flood(ctx, keyOf, subscribe, func() { bitten.Add(1) })
			over <- err
		}()
		for range rollbacks {
			s.wait(8)
			s.poll(func() bool { return int(bitten.Load()) == len(s.cluster.All) })
			s.world.RollBack(world.Source, 3, world.Different)
		}
		s.wait(ticks)
		stop()
		s.must(<-over)
	})
}
