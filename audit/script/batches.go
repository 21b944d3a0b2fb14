package script

import (
	"context"
	"sync"
	"time"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
	"github.com/meridian-network/belay/audit/world"
)

var batches = []scene{
	{"a source posts blocks that no node serves; its published ones are in doubt, until an operator voids them", func(s *stage) {
		s.world.Withhold(world.Source, true)
		s.wait(3)
		s.world.Shun(world.Source, true)
		first := s.world.SettleUnserved(world.Source)
		s.calm()
		s.wait(4)
		s.calm()
		s.must(s.clients.Void(s.ctx, s.world.Block(first)))
		s.calm()
		s.world.Shun(world.Source, false)
		s.world.Withhold(world.Source, false)
	}},
	{"a batch lands after its forged block was reported and replaced, and must displace nothing", func(s *stage) {
		s.world.Withhold(c, true)
		s.world.Ignore(c, true)
		s.world.Forge(c, world.Forgeries[0])
		forged := s.world.Now().Published[c].Hash
		s.world.Ignore(c, false)
		s.calm()
		s.wait(2)
		s.world.SettleUpTo(forged)
		s.calm()
		s.world.Withhold(c, false)
	}},
	{"settlement drops batches and takes them again at once, while their blocks are asked about", (*stage).repost},
	{"a batch is off by one, and must displace nothing", func(s *stage) {
		s.world.Withhold(world.Source, true)
		s.wait(2)
		s.calm()
		s.still(func() { s.world.SettleOffByOne(world.Source) })
		s.world.Withhold(world.Source, false)
	}},
}

// signsOfLife try the two decisions that wait for a sign that nodes have not frozen, and that no other does.
var signsOfLife = []scene{
	{"all of a source's nodes freeze for 4 s as it rolls back, and its new blocks are consumed", func(s *stage) {
		s.world.Withhold(world.Source, true)
		s.wait(2)
		s.afflictAll(world.Source, frozen)
		s.world.RollBack(world.Source, 3, world.Different)
		s.world.ConsumeLate(b, s.world.Now().Published[world.Source].Hash)
		s.outage(world.Source, 14)
		s.world.Withhold(world.Source, false)
	}},
	{"all of settlement's nodes freeze for 4 s as it drops batches; a source leaves those blocks, and its new ones are consumed", func(s *stage) {
		s.world.SettleUpTo(s.world.Now().Published[world.Source].Hash)
		s.calm()
		posted := s.world.Now().Settled[world.Source].Number
		s.afflictAll(record.Settlement, frozen)
		s.world.Reorganize(3)
		s.world.RollBack(world.Source, 30, world.Different)
		s.world.ConsumeLate(b, s.world.Now().Published[world.Source].At(posted).Hash)
		s.outage(record.Settlement, 14)
	}},
	{"a source leaves a posted block, and is sent back", func(s *stage) {
		s.world.Shun(world.Source, true)
		s.world.LeavePosted(world.Source)
		s.calm()
		s.world.Shun(world.Source, false)
	}},
	{"a forged message names a posted block of a chain that builds no more", func(s *stage) {
		s.world.Rest(b, true)
		s.world.ForgeFrom(c, s.world.Now().Settled[b].Hash)
		s.calm()
		s.world.Rest(b, false)
	}},
	{"nobody can hear settlement, and a rollback waits for it, but not a cycle", (*stage).cascadeUnsettled},
}

// settleForgery has a chain post two rivals, one of them forged. It posts nothing else until Belay has dealt with them,
// since blocks that are displaced and then posted may return, and their consumers' fate would depend on a race.
func (s *stage) settleForgery(index int) {
	id := s.anyChain()
	s.world.Withhold(id, true)
	s.wait(3)
	s.world.SettleForgery(id, index)
	s.calm()
	s.world.Withhold(id, false)
}

// repost leaves blocks cross-safe, but on another settlement block than a validator may have in mind.
func (s *stage) repost() {
	var blocks []*truth.Block
	v := s.world.Now()
	for chain, head := range v.Level[record.CrossSafe] {
		final := v.Level[record.Finalized][chain].Number
		blocks = append(blocks, head.Above(final-min(final, 3))...)
	}
	ctx, stop := context.WithCancel(s.ctx)
	var asking sync.WaitGroup
	asking.Go(func() { s.clients.AskAbout(ctx, blocks) })
	s.world.HoldFinality(true)
	for range 10 {
		s.world.Reorganize(1 + s.random.Uint64N(20))
		time.Sleep(time.Duration(s.random.IntN(3)*s.random.IntN(20)) * time.Millisecond)
		s.world.Settle()
		time.Sleep(100 * time.Millisecond)
	}
	s.world.HoldFinality(false)
	stop()
	asking.Wait()
}

func (s *stage) cascadeUnsettled() {
	s.wait(4)
	s.still(func() {
		s.wait(4) // No consumer is late.
		s.silence(record.Settlement, s.cluster.All)
		f := s.unheard(record.Settlement)
		s.wait(4)
		s.world.Ring(true, b, c)
		s.poll(func() bool { return s.world.Now().Quiet() })
		s.world.RollBack(world.Source, 3, world.Different)
		s.wait(40) // Its notice waits for settlement.
		s.note(f)
		s.cluster.Heal()
		s.poll(func() bool { return s.world.Now().Quiet() })
	})
}
