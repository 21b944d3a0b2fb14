package script

import (
	"context"
	"time"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/world"
)

// waits are the scenes that wait for a notice, or outlast one of the promised times.
var waits = []scene{
	{"a message from a block that comes 10 s late", func(s *stage) {
		arrive := s.world.LateTwin(a, b)
		waiting := s.world.Now().Published[a]
		s.wait(26)
		ctx, stop := context.WithTimeout(s.ctx, 8*world.Tick)
		defer stop()
		s.clients.CheckOften(ctx, waiting)
		arrive()
	}},
	{"a log is consumed after the notice that undid it", func(s *stage) {
		s.wait(2)
		left := s.world.RollBack(world.Source, 3, world.Different)
		s.wait(1)
		s.calm()
		s.world.ConsumeLate(a, left)
	}},
	{"two of settlement's nodes lie about finality in turn, while every validator is paused", (*stage).lieInTurn},
	{"abandon_after counts no time in which settlement was unheard, or the voters paused; then it abandons a dead chain", (*stage).abandonUnattended},
	{"a chain's key announces and declares made-up blocks, while another chain rolls back", func(s *stage) {
		s.beUnruly(func() {
			ctx, stop := context.WithCancel(s.ctx)
			defer stop()
			go s.clients.Babble(ctx, c)
			s.wait(12)
			s.world.RollBack(world.Source, 3, world.Different)
			s.calm()
		})
	}},
	{"the public floods every validator with subscriptions too, for longer than a cascade may take", func(s *stage) { s.floodFor(36, 0, true, 1) }},
}

// lieInTurn leaves over a second between the lies, so they do not count together.
func (s *stage) lieInTurn() {
	first, second := record.Node{Chain: record.Settlement}, record.Node{Chain: record.Settlement, Index: 1}
	s.world.HoldFinality(true)
	s.world.Afflict(first, falseFinality)
	s.wait(6)
	f := record.Fault{Begin: s.recorder.Now(), Outage: true}
	s.whilePaused(func() {
		s.world.Cure()
		s.wait(5)
		s.world.Afflict(second, falseFinality)
	})
	s.note(f)
	s.wait(4)
	s.world.Cure()
	s.world.HoldFinality(false)
}

func (s *stage) whilePaused(f func()) {
	for _, v := range s.cluster.All {
		v.Pause()
	}
	f()
	for _, v := range s.cluster.All {
		v.Wake()
	}
}

// abandonUnattended has a chain dead twice for longer than abandon_after, but for only a second of the time that counts.
// Any notice for that breaks containment, and so does one that comes too soon the third time.
func (s *stage) abandonUnattended() {
	const after, longer = 5 * time.Second, 22 // ticks
	s.restartWith(after)
	s.deadThrough(b, func() {
		s.silence(record.Settlement, s.cluster.All)
		f := s.unheard(record.Settlement)
		s.wait(longer)
		s.note(f)
		s.cluster.Heal()
	})
	s.deadThrough(b, func() {
		f := record.Fault{Begin: s.recorder.Now(), Outage: true}
		s.whilePaused(func() { s.wait(longer) })
		s.note(f)
	})
	s.abandonBy(func(died record.Time) error {
		time.Sleep(died + after - world.Tick - s.recorder.Now()) // It was last heard within a tick of its death.
		s.note(record.Fault{Begin: died, Unreached: b})
		return s.clients.AwaitAbandon(s.ctx, b)
	}, b, func() {}, false)
	s.calm()
	s.restartWith(0)
}

func (s *stage) restartWith(abandonAfter time.Duration) {
	f := record.Fault{Begin: s.recorder.Now(), Outage: true}
	s.cluster.Stop()
	s.must(s.cluster.AbandonAfter(abandonAfter))
	s.note(f)
	s.start(s.cluster.All)
	s.calm()
}

// deadThrough has a chain dead during f, and for a second more.
func (s *stage) deadThrough(id record.ChainID, f func()) {
	s.world.Rest(id, true)
	s.afflictAll(id, dead)
	silence := record.Fault{Begin: s.recorder.Now(), Unreached: id}
	f()
	s.wait(3)
	s.note(silence)
	s.world.Cure()
	s.world.Rest(id, false)
	s.calm()
}
