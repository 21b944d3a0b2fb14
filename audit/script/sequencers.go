package script

import (
	"context"
	"slices"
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
	{"a dead chain is abandoned, and returns on its old branch", func(s *stage) { s.abandon(b, false) }},
	{"a chain flaps, and posts junk", func(s *stage) {
		s.beUnruly(func() {
			s.world.Flap(c, 20, 70*time.Millisecond)
			s.world.SettleJunk(c)
			s.wait(10)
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
	{"settlement is given a sound block under a forged one", func(s *stage) { s.wait(3); s.world.SettleForgery(s.anyChain(), 1) }},
	{"a dead source is abandoned, and its batch lands before it returns", func(s *stage) { s.abandon(world.Source, true) }},
	{"a dead consumer with three nodes is abandoned, and returns", func(s *stage) { s.abandon(a, false) }},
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
	{"the public floods every validator, through halts and rollbacks", (*stage).flood},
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

// abandon kills a chain, with a consumer of a block that no validator has seen. Once
// it is abandoned, the other chains must go on. It then returns on its old branch.
func (s *stage) abandon(id record.ChainID, postFirst bool) {
	s.world.Withhold(id, true)
	s.wait(6)
	s.world.Rest(id, true)
	s.afflictAll(id, dead)
	silence := s.unheard(id)
	seen := s.world.Now().Published[id].Hash
	s.world.Extend(id)
	s.world.ConsumeLate(c, s.world.Now().Published[id].Hash)
	s.await("the dead chain is shown silent", func(status record.Status) bool {
		return slices.ContainsFunc(status.Chains, func(c record.ChainStatus) bool { return c.ChainID == id && c.Silent })
	})
	s.note(silence)

	// An abandon counts as a rollback of the unposted blocks, so the truth is told of one.
	abandoned := record.Fault{Begin: s.recorder.Now(), Chain: id, Abandoned: true}
	s.world.Shun(id, true)
	s.world.Ignore(id, true)
	s.world.RollBack(id, 1000, world.Lower)
	s.must(s.clients.Abandon(s.ctx, id))
	s.wait(4)
	s.agreeBut(id, (*truth.View).Quiet)

	s.world.Return(seen)
	if postFirst {
		s.world.Withhold(id, false)
		s.wait(6)
	}
	s.world.Cure()
	s.world.Ignore(id, false)
	s.comeBack(id)
	s.world.Rest(id, false)
	s.world.Withhold(id, false)
	s.calm()
	s.note(abandoned)
	s.world.Shun(id, false)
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

func (s *stage) flood() {
	s.shrugOff(record.Flood, func() {
		ctx, stop := context.WithCancel(s.ctx)
		refused := make(chan int)
		go func() { refused <- s.clients.Flood(ctx) }()
		for range 3 {
			s.wait(8)
			s.world.RollBack(world.Source, 3, world.Different)
		}
		s.wait(8)
		stop()
		s.refused = <-refused
	})
}
