package script

import (
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/audit/cluster"
	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/world"
)

type (
	validator = *cluster.Validator
	disk      = func(validator) error
)

var (
	kept    disk = func(validator) error { return nil }
	old     disk = validator.OldDisk
	empty   disk = validator.EmptyDisk
	damaged disk = validator.DamageDisk
)

var briefFaults = []scene{
	{"the leader is paused through a rollback and a halt", func(s *stage) { s.pause(0) }},
	{"the leader is cut off", func(s *stage) { s.isolate(s.voters()[:1], true, true, 6) }},
	{"a follower cannot hear a chain", func(s *stage) { s.deafen(s.voters()[1:2], world.Source, 7) }},
	{"the leader cannot hear settlement", func(s *stage) { s.deafen(s.voters()[:1], record.Settlement, 8) }},
	{"nobody can hear a source until other blocks than it published are final", (*stage).finalizeUnheard},
	{"the leader returns with an old disk", func(s *stage) { s.crash(s.voters()[:1], old) }},
	{"every validator crashes during a halt", func(s *stage) {
		release := s.clients.Hold(s.ctx, s.voters()[0].Name)
		s.crash(s.cluster.All, kept)
		s.calm()
		release()
	}},
}

var longFaults = []scene{
	{"a follower is paused through a rollback and a halt", func(s *stage) { s.pause(1) }},
	{"the reader is paused through a rollback and a halt", func(s *stage) { s.pause(len(s.cluster.Voters)) }},
	{"the leader can hear but not send", func(s *stage) { s.isolate(s.voters()[:1], true, false, 8) }},
	{"the leader can send but not hear", func(s *stage) { s.isolate(s.voters()[:1], false, true, 8) }},
	{"a minority with the leader is cut off, and the reader with it", func(s *stage) {
		s.isolate(append(s.voters()[:len(s.cluster.Voters)/2], s.reader()), true, true, 10)
	}},
	{"every validator is alone, for longer than a cascade may take", func(s *stage) {
		s.cut(s.cluster.All, s.cluster.All)
		s.endure(record.Fault{CutOff: names(s.cluster.All), Outage: true}, 40)
		s.cluster.Heal()
	}},
	{"nobody can hear a source, for longer than a cascade may take", func(s *stage) { s.deafen(s.cluster.All, world.Source, 42) }},
	{"nobody can hear settlement as it reorganizes", func(s *stage) { s.deafen(s.cluster.All, record.Settlement, 8) }},
	{"nobody can hear settlement as it takes other blocks, which are then consumed", (*stage).settleUnheard},
	{"all of a chain's nodes serve false receipts", func(s *stage) {
		id := s.anyChain()
		s.afflictAll(id, falseReceipts)
		s.endure(record.Fault{Unreached: id}, 8)
		s.world.Cure()
	}},
	{"the leader returns with an empty disk", func(s *stage) { s.crash(s.voters()[:1], empty) }},
	{"a follower and the reader return with damaged disks", func(s *stage) {
		s.crash([]validator{s.voters()[1], s.reader()}, damaged, damaged)
	}},
	{"every validator crashes, and the leader loses its disk", func(s *stage) { s.crash(append(s.voters(), s.reader()), empty) }},
	{"every validator crashes, and the leader's disk is damaged", func(s *stage) { s.crash(append(s.voters(), s.reader()), damaged) }},
	{"a bare majority holds a halt; all but one of them return with old disks first", (*stage).loseAWrite},
	{"a voter without a disk crashes again and again as it rejoins, and so does the leader", func(s *stage) {
		voters, f := s.voters(), record.Fault{Begin: s.recorder.Now(), Outage: true}
		voters[1].Kill()
		s.must(voters[1].EmptyDisk())
		s.blow()
		for range 8 {
			s.start(voters)
			time.Sleep(time.Duration(s.random.IntN(600)) * time.Millisecond)
			voters[min(1, s.random.IntN(4))].Kill()
		}
		s.note(f)
		s.start(voters)
	}},
	{"links between validators fail and heal at random, one way at a time", func(s *stage) {
		f := record.Fault{Begin: s.recorder.Now(), Outage: true}
		for range 10 {
			for range len(s.cluster.All) {
				s.cut(s.voters()[1:2], s.cluster.All[s.random.IntN(len(s.cluster.All)):][:1])
			}
			s.world.RollBack(s.anyChain(), 2, world.Different)
			s.wait(1 + s.random.IntN(2))
			s.cluster.Heal()
		}
		s.note(f)
	}},
	{"every validator restarts against settlement nodes that are far behind", func(s *stage) {
		f := record.Fault{Begin: s.recorder.Now(), Outage: true}
		s.cluster.Stop()
		s.afflictAll(record.Settlement, world.Ailment{Behind: 12})
		s.start(s.cluster.All)
		s.wait(12)
		s.note(f)
		s.world.Cure()
	}},
	{"every validator crashes while a chain ignores its notice, until its invalid blocks are in final batches", func(s *stage) {
		s.world.Ignore(c, true)
		s.world.RollBack(world.Source, 5, world.Different)
		s.world.Forge(c, world.Forgeries[0])
		s.wait(12)
		f := record.Fault{Begin: s.recorder.Now(), Outage: true}
		s.cluster.Stop()
		s.note(f)
		s.start(s.cluster.All)
		s.wait(15)
		s.world.Ignore(c, false)
	}},
	{"a paused leader is replaced, and its successor crashes as it wakes", func(s *stage) {
		first := s.voters()[0]
		first.Pause()
		s.endure(record.Fault{}, 6)
		first.Wake()
		s.crash(s.voters()[:1], kept)
	}},
	{"every validator crashes as a batch lands; settlement drops it, and the chain leaves its blocks", (*stage).crashOnABatch},
	{"the leader is paused as a batch lands; settlement drops it, and the chain leaves its blocks", (*stage).pauseOnABatch},
	{"every validator crashes; a chain rolls back, and posts a rival that rests on another rollback", (*stage).postDoomedRival},
	{"a halt is lifted before its follower, which cannot hear, has acknowledged it", func(s *stage) {
		follower := s.voters()[1:2]
		s.cut(s.others(follower), follower)
		var halting sync.WaitGroup
		halting.Go(func() { s.clients.Halt(s.ctx, follower[0].Name) })
		for range 4 {
			time.Sleep(50 * time.Millisecond)
			go s.clients.ResumeAll(s.ctx)
		}
		s.wait(1)
		s.cluster.Heal()
		halting.Wait()
	}},
	{"the first voter returns alone, on its disk from when it was the only one", (*stage).outgrowADisk},
}

// voters lists the voters, the leader first if there is one.
func (s *stage) voters() []validator {
	voters, leader := slices.Clone(s.cluster.Voters), s.clients.Leader(s.ctx)
	s.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	if i := slices.IndexFunc(voters, func(v validator) bool { return v.Name == leader }); i > 0 {
		voters[0], voters[i] = voters[i], voters[0]
	}
	return voters
}

func (s *stage) reader() validator { return s.cluster.All[len(s.cluster.Voters)] }

func (s *stage) others(than []validator) []validator {
	return slices.DeleteFunc(slices.Clone(s.cluster.All), func(v validator) bool { return slices.Contains(than, v) })
}

func names(validators []validator) (all []string) {
	for _, v := range validators {
		all = append(all, v.Name)
	}
	return all
}

// endure records a fault that is already in force, and deals a blow at its start or soon after.
func (s *stage) endure(f record.Fault, ticks int) {
	f.Begin = s.recorder.Now()
	early := s.random.IntN(2)
	s.wait(early)
	s.blow()
	s.wait(ticks - early)
	s.note(f)
}

// note records a fault that is about to be mended.
func (s *stage) note(f record.Fault) {
	f.End = s.recorder.Now()
	s.recorder.Write(func(r *record.Record) { r.Faults = append(r.Faults, f) })
}

// pause freezes the validator at an index of the voters and the reader, so that it wakes to a queue of questions.
func (s *stage) pause(index int) {
	v := append(s.voters(), s.reader())[index]
	v.Pause()
	s.endure(record.Fault{}, 5)
	release := s.clients.Hold(s.ctx, s.others([]validator{v})[0].Name)
	s.wait(1)
	v.Wake()
	s.calm()
	release()
}

func (s *stage) cut(from, to []validator) {
	for _, x := range from {
		for _, y := range to {
			s.cluster.Cut(x.Name, y.Name)
		}
	}
}

func (s *stage) isolate(side []validator, mute, deaf bool, ticks int) {
	if mute {
		s.cut(side, s.others(side))
	}
	if deaf {
		s.cut(s.others(side), side)
	}
	s.endure(record.Fault{CutOff: names(side)}, ticks)
	s.cluster.Heal()
}

func (s *stage) silence(id record.ChainID, deaf []validator) {
	for _, v := range deaf {
		for _, n := range id.Nodes() {
			s.cluster.Cut(world.Address(n), v.Name)
		}
	}
}

// unheard describes a fault, from now, in which no validator hears a chain.
func (s *stage) unheard(id record.ChainID) record.Fault {
	return record.Fault{Begin: s.recorder.Now(), Deaf: names(s.cluster.All), Chain: id, Unreached: id}
}

// deafen holds back a chain's replies. The chain then takes back what the validators last heard from it.
func (s *stage) deafen(deaf []validator, id record.ChainID, ticks int) {
	s.silence(id, deaf)
	if id == record.Settlement {
		s.world.Reorganize(3)
	} else {
		s.world.RollBack(id, 3, world.Different)
	}
	f := record.Fault{Deaf: names(deaf), Chain: id}
	if len(deaf) == len(s.cluster.All) {
		f.Unreached = id
	}
	s.endure(f, ticks)
	s.cluster.Heal()
}

// settleUnheard makes the chain's own node a false witness: it goes on serving blocks that settlement has displaced.
func (s *stage) settleUnheard() {
	s.world.Shun(world.Source, true) // The other chains survive the conflict.
	s.wait(12)
	s.silence(record.Settlement, s.cluster.All)
	f := s.unheard(record.Settlement)
	s.world.SettleOthers(world.Source, 0)
	s.world.Shun(world.Source, false)
	s.wait(40)
	s.note(f)
	s.cluster.Heal()
}

// finalizeUnheard has validators learn in one step that blocks are displaced, and that their rivals are final.
func (s *stage) finalizeUnheard() {
	s.world.Shun(world.Source, true)
	s.silence(world.Source, s.cluster.All)
	f := s.unheard(world.Source)
	s.world.SettleOthers(world.Source, 0)
	s.wait(18)
	s.note(f)
	s.cluster.Heal()
	s.calm()
	s.world.Shun(world.Source, false)
}

// crash kills the victims at once. The first ones return with the disks given, the rest with their own.
func (s *stage) crash(victims []validator, disks ...disk) {
	for _, v := range victims[:len(disks)] {
		s.must(v.CopyDisk())
	}
	s.blow()
	s.calm()
	s.world.RollBack(s.anyChain(), 3, world.Different) // They die in mid-cascade.
	for _, v := range victims {
		v.Kill()
	}
	for i, harm := range disks {
		s.must(harm(victims[i]))
	}
	s.endure(record.Fault{Outage: len(victims) == len(s.cluster.All)}, 4)
	s.start(victims)
}

func (s *stage) start(validators []validator) {
	for _, v := range validators {
		s.must(v.Start())
	}
}

// loseAWrite leaves one disk that knows of a halt and some notices, and brings it back last.
func (s *stage) loseAWrite() {
	voters := s.voters()
	holders, ignorant := voters[:len(voters)/2+1], voters[len(voters)/2+1:]
	keeper, forgetful := holders[:1], holders[1:]
	for _, v := range forgetful {
		s.must(v.CopyDisk())
	}
	s.cut(ignorant, s.cluster.All)
	s.cut(s.cluster.All, ignorant)
	s.endure(record.Fault{CutOff: names(ignorant)}, 5)
	release := s.clients.Hold(s.ctx, keeper[0].Name)
	for _, v := range holders {
		v.Kill()
	}
	for _, v := range forgetful {
		s.must(v.OldDisk())
	}
	s.start(forgetful)
	s.cluster.Heal()
	s.endure(record.Fault{CutOff: names(s.cluster.All), Outage: true}, 15)
	s.start(keeper)
	s.calm()
	release()
}

// crashOnABatch leaves the validators with news of a batch, agreed or not, that is false by the time they are back.
func (s *stage) crashOnABatch() {
	id, leader := s.anyChain(), s.voters()[0]
	s.wait(3)
	s.world.SettleUpTo(s.world.Now().Published[id].Hash)
	time.Sleep(time.Duration(s.random.IntN(20)) * time.Millisecond)
	f := record.Fault{Begin: s.recorder.Now(), Outage: true}
	s.cluster.Stop()
	s.must(leader.DamageDisk())
	s.world.Reorganize(2)
	s.world.RollBack(id, 30, world.Different)
	s.wait(s.random.IntN(3))
	s.note(f)
	s.start(s.cluster.All)
}

// pauseOnABatch has the others' news of a batch wait at the leader, ahead of their news of a rollback that was judged without it.
func (s *stage) pauseOnABatch() {
	for range 3 {
		id, leader := s.anyChain(), s.voters()[0]
		s.wait(2)
		leader.Pause()
		s.world.SettleUpTo(s.world.Now().Published[id].Hash)
		time.Sleep(time.Duration(20+s.random.IntN(80)) * time.Millisecond)
		s.world.Reorganize(1)
		s.world.RollBack(id, 2, world.Different)
		time.Sleep(time.Duration(50+s.random.IntN(400)) * time.Millisecond)
		leader.Wake()
		s.calm()
	}
}

// postDoomedRival gives the validators a batch that looks sound beside all that they knew, and that differs from the blocks that they had.
func (s *stage) postDoomedRival() {
	s.world.Shun(world.Source, true)
	s.wait(6)
	f := record.Fault{Begin: s.recorder.Now(), Outage: true}
	s.cluster.Stop()
	left := s.world.RollBack(world.Source, 3, world.Different)
	s.world.RollBack(b, 2, world.Lower)
	if s.random.IntN(2) == 0 {
		s.world.Extend(b) // The first rival is sound, and only the batch's last is not.
	}
	s.world.ConsumeLate(b, left)
	s.world.SettleUpTo(s.world.Now().Published[b].Hash)
	s.note(f)
	s.start(s.cluster.All)
	s.calm()
	s.world.Shun(world.Source, false)
}

// outgrowADisk gives a voter a disk which says that it is a quorum by itself. Its configuration names the present voters.
func (s *stage) outgrowADisk() {
	first := s.cluster.Voters[0]
	release := s.clients.Hold(s.ctx, first.Name)
	first.Kill()
	s.must(first.DiskFromAlone())
	alone := []validator{first}
	s.cut(alone, s.others(alone))
	s.cut(s.others(alone), alone)
	s.start(alone)
	s.endure(record.Fault{CutOff: names(alone)}, 8)
	s.cluster.Heal()
	s.calm()
	release()
}
