package script

import (
	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
	"github.com/meridian-network/belay/audit/world"
)

// The chains that consume.
const a, b, c = world.Source + 1, world.Source + 2, world.Source + 3

var mischief = []scene{
	{"a rollback to a lower head, and a consumer that comes late", func(s *stage) {
		left := s.world.RollBack(world.Source, 4, world.Lower)
		s.wait(1)
		s.world.ConsumeLate(a, left)
	}},
	{"two rollbacks at once, to the same height, and a deeper one", func(s *stage) {
		s.wait(4)
		s.world.RollBack(a, 2, world.Different)
		s.world.RollBack(b, 3, world.Different)
		s.world.RollBack(a, 5, world.Different)
	}},
	{"each kind of forged message", func(s *stage) {
		for i, spoil := range world.Forgeries {
			s.world.Forge(a+record.ChainID(i%3), spoil)
			s.calm()
		}
	}},
	{"sound and circular rings, of one, two and three", func(s *stage) {
		for _, ring := range [][]record.ChainID{{a}, {b, c}, {a, b, c}} {
			s.world.Ring(false, ring...)
			s.calm()
			s.world.Ring(true, ring...)
			s.calm()
		}
	}},
	{"sound and circular rings through two blocks of one timestamp", func(s *stage) {
		s.world.LongRing(false, a, b)
		s.calm()
		s.world.LongRing(true, b, a)
	}},
	{"a message from a block that shares its parent's timestamp, and comes 3 s late", func(s *stage) {
		arrive := s.world.LateTwin(a, world.Source)
		s.wait(11)
		arrive()
	}},
	{"random tangles of one timestamp", func(s *stage) {
		for range 10 {
			s.world.Tangle(a, b, c)
			s.calm()
		}
	}},
	{"a ring whose last member is late, and then rolls back", func(s *stage) {
		arrive := s.world.LateRing(a, b)
		s.wait(3)
		arrive()
		s.calm()
		s.world.RollBack(b, 5, world.Different)
	}},
	{"a chain ignores its notice, and posts invalid blocks", func(s *stage) {
		s.world.Ignore(c, true)
		s.world.Forge(c, world.Forgeries[0])
		s.wait(9)
		s.world.Ignore(c, false)
	}},
	{"exposures; then the same logs reappear in new blocks", func(s *stage) {
		s.wait(4)
		s.still(func() {
			s.clients.AskExposures(s.ctx)
			s.world.RollBack(world.Source, 4, world.Identical)
		})
	}},
	{"a source returns to the branch that it left", func(s *stage) { s.leaveAndReturn(world.Source) }},
	{"a consumer returns to the branch that it left", func(s *stage) { s.leaveAndReturn(a) }},
	{"posted blocks depend on withheld ones, which roll back", func(s *stage) {
		s.world.Withhold(world.Source, true)
		s.wait(9)
		s.world.RollBack(world.Source, 20, world.Different)
		s.world.Withhold(world.Source, false)
	}},
	{"settlement takes other blocks than were published", func(s *stage) { s.world.SettleOthers(s.anyChain(), 0) }},
	{"settlement is given a forged block in place of published ones", func(s *stage) { s.settleForgery(0) }},
	{"settlement takes other blocks, and drops them before the chain has switched", func(s *stage) {
		s.wait(5)
		s.still(func() {
			s.world.Ignore(world.Source, true)
			s.world.SettleOthers(world.Source, 0)
			s.agree(func(*truth.View) bool { return true })
			s.world.Reorganize(world.AllUnfinalized)
			s.comeBack(world.Source)
			s.calm()
			s.world.Ignore(world.Source, false)
		})
	}},
	{"settlement reorganizes", func(s *stage) { s.wait(6); s.world.Reorganize(2) }},
	{"settlement reorganizes, and takes other blocks", func(s *stage) { s.wait(9); s.world.SettleOthers(s.anyChain(), 3) }},
}

// still plays f while no block is in flight. The promises leave such blocks'
// fate open when a log reappears; without them there is one right answer.
func (s *stage) still(f func()) {
	s.world.Freeze(true)
	defer s.world.Freeze(false)
	s.calm()
	f()
	s.calm()
}

func (s *stage) leaveAndReturn(id record.ChainID) {
	s.wait(5)
	s.still(func() {
		left := s.world.RollBack(id, 4, world.Different)
		s.calm()
		s.world.Return(left)
		s.comeBack(id)
	})
}

// comeBack leaves a chain on blocks that a notice rolled back, which must not
// return yet. It then builds the new block under which they do.
func (s *stage) comeBack(id record.ChainID) {
	s.wait(6)
	s.world.Extend(id)
}

// blow strikes the chains in the middle of a fault.
func (s *stage) blow() {
	switch s.random.IntN(8) {
	case 0:
		s.world.Forge(a, world.Forgeries[s.random.IntN(len(world.Forgeries))])
	case 1:
		s.world.Ring(true, b, c)
	case 2, 3:
		s.world.Reorganize(1 + s.random.Uint64N(3))
	case 4:
		s.world.SettleOthers(s.anyChain(), s.random.Uint64N(3))
		return
	}
	s.world.RollBack(s.anyChain(), 2+s.random.IntN(4), world.Regrowth(s.random.IntN(2)))
}
