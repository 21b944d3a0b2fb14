package script

import (
	"errors"
	"slices"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/world"
)

var waysOut = []scene{
	{"an operator voids an unposted block, a cross-safe one, and in vain a finalized one", func(s *stage) {
		s.world.HoldFinality(true)
		s.wait(3)
		s.calm()
		s.clients.VoidFinal(s.ctx, s.world.Now().Level[record.Finalized][world.Source])
		s.voidHead(record.CrossUnsafe, s.anyChain())
		s.wait(3)
		s.voidHead(record.CrossSafe, s.anyChain())
		s.world.HoldFinality(false)
	}},
	{"an operator voids a block while nobody can hear its chain or settlement", func(s *stage) {
		s.wait(2)
		s.still(func() {
			s.silence(world.Source, s.cluster.All)
			s.silence(record.Settlement, s.cluster.All)
			faults := []record.Fault{s.unheard(world.Source), s.unheard(record.Settlement)}
			s.wait(4)
			s.must(s.clients.Void(s.ctx, s.world.Now().Published[world.Source]))
			s.note(faults[0])
			s.note(faults[1])
			s.cluster.Heal()
		})
	}},
	{"a source that withholds its batches is abandoned by force, and readmitted", func(s *stage) { s.force(world.Source) }},
	{"a consumer that withholds its batches is abandoned by force, and readmitted", func(s *stage) { s.force(b) }},
}

// voidHead voids a chain's head at a level, once every validator has shown it. Finality must be held.
func (s *stage) voidHead(level record.Level, id record.ChainID) {
	head := s.world.Now().Level[level][id]
	s.calm()
	if head != s.world.Now().Level[record.Finalized][id] {
		s.must(s.clients.Void(s.ctx, head))
	}
	s.calm()
}

// abandon kills a chain, with a consumer of a block that no validator has seen. Once
// it is abandoned, the other chains must go on, whatever happens meanwhile. It then returns on its old branch.
func (s *stage) abandon(id record.ChainID, meanwhile func(), postFirst bool) {
	s.abandonBy(func(record.Time) error { return s.clients.Abandon(s.ctx, id, false) }, id, meanwhile, postFirst)
}

func (s *stage) abandonBy(decree func(died record.Time) error, id record.ChainID, meanwhile func(), postFirst bool) {
	s.world.Withhold(id, true)
	s.wait(6)
	s.world.Rest(id, true)
	s.afflictAll(id, dead)
	silence := s.unheard(id)
	s.world.Extend(id)
	s.world.ConsumeLate(c, s.world.Now().Published[id].Hash)
	s.await("the dead chain is shown silent", func(status record.Status) bool {
		return slices.ContainsFunc(status.Chains, func(c record.ChainStatus) bool { return c.ChainID == id && c.Silent })
	})
	s.note(silence)

	s.world.Shun(id, true)
	s.world.Ignore(id, true)
	s.must(decree(silence.Begin))
	s.wait(4)
	s.calm()
	meanwhile()

	if postFirst {
		s.world.Withhold(id, false)
		s.wait(6)
	}
	s.world.Abandon(id, false)
	s.world.Cure()
	s.world.Ignore(id, false)
	s.comeBack(id)
	s.world.Rest(id, false)
	s.world.Withhold(id, false)
	s.calm()
	s.world.Shun(id, false)
}

// force abandons a chain that goes on building. Its new blocks must not end that, and whatever consumes them must fall.
func (s *stage) force(id record.ChainID) {
	s.world.Withhold(id, true)
	s.wait(4)
	s.calm()
	s.world.Shun(id, true)
	s.must(s.clients.Abandon(s.ctx, id, true))
	s.wait(3)
	s.world.ConsumeLate(c, s.world.Now().Published[id].Hash)
	s.calm()
	s.must(s.clients.Readmit(s.ctx, id))
	s.calm()
	s.world.Withhold(id, false)
	s.world.Shun(id, false)
}

// backUp comes last but one. The backup will not know that the posted blocks fell, and settlement does not say.
var backUp = scene{"a backup is taken for a restore; then posted blocks fall, and their replacements are finalized", func(s *stage) {
	first := s.cluster.Voters[0]
	s.must(first.Command("backup", first.Backup()))
	s.world.Withhold(world.Source, true)
	s.wait(9)
	s.still(func() { s.world.RollBack(world.Source, 20, world.Identical) }) // so that a replay would find those blocks sound
	s.world.Withhold(world.Source, false)
	survivors := s.world.Now().Settled
	s.poll(func() bool {
		final := s.world.Now().Level[record.Finalized]
		return !slices.ContainsFunc(record.Chains, func(id record.ChainID) bool { return final[id].Number <= survivors[id].Number })
	})
}}

// restore takes the cluster back to its backup, and then loses all disks but one. It gives the whole record, with what follows each as a Restored.
func (s *stage) restore() *record.Record {
	first := s.cluster.Voters[0]
	r := s.startOver("the cluster is restored", func() {
		s.must(first.EmptyDisk())
		s.must(first.Command("restore", first.Backup(), "--yes", "--copy", "none"))
		s.giveUpLaterLogs()
	})
	if s.err != nil {
		r.Restored = s.recorder.Finish()
		return r
	}
	r.Restored = s.startOver("all disks but one are lost, and the cluster is recovered", func() {
		for _, v := range s.cluster.Voters[1:] {
			s.must(v.EmptyDisk())
		}
		s.must(first.Command("recover", "--confirm", first.Cluster, "--yes"))
	})
	r.Restored.Restored = s.recorder.Finish()
	return r
}

// giveUpLaterLogs demands that the restored voter waits for the others' logs, which hold later notices, and moves those away.
func (s *stage) giveUpLaterLogs() {
	s.start(s.cluster.Voters)
	if !s.poll(func() bool { return s.cluster.Voters[0].HasSaid("holds what the log of") }) {
		s.must(errors.New("the restored voter has not said that the others hold more"))
	}
	s.cluster.Stop()
	for _, v := range s.cluster.Voters[1:] {
		s.must(v.MoveLogAway())
	}
}

// startOver stops the cluster, and has an operator found it anew. It gives the record until then.
func (s *stage) startOver(how string, found func()) *record.Record {
	s.cluster.Stop()
	s.wait(1) // The last answers arrive.
	r := s.recorder.StartAgain()
	s.clients.Forget()
	s.play(scene{how + ", and waits for its operator through a rollback", func(s *stage) {
		f := record.Fault{Begin: r.End, Outage: true}
		found()
		s.start(s.cluster.All)
		s.await("every validator answers", func(record.Status) bool { return true })
		s.world.RollBack(world.Source, 3, world.Different)
		s.wait(8)
		s.note(f)
		s.must(s.clients.Confirm(s.ctx))
	}}, scene{"it is resumed, and asked with old cursors after a new notice", func(s *stage) {
		s.clients.ResumeAll(s.ctx)
		s.wait(6)
		s.world.RollBack(world.Source, 3, world.Different)
		s.calm()
		s.clients.TryCursors(s.ctx, uint64(r.Statuses[len(r.Statuses)-1].Notice))
		s.wait(3)
	}})
	return r
}
