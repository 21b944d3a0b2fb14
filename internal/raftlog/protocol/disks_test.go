package protocol_test

import (
	"maps"
	"slices"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// This file has the storm's wrong disks and changes of voters, and the premises that they keep to.

func (s *storm) copyDisk(v *validator) {
	s.oldDisks[v.name] = append(s.oldDisks[v.name], v.disk.copy())
}

// lists returns the present voters, and those that a change under way may make present.
func (s *storm) lists() []protocol.Membership {
	return append([]protocol.Membership{s.present}, s.asked[s.present.Version]...)
}

// editFile has a validator's configuration name the present voters from its next start, and perhaps former ones too.
func (s *storm) editFile(v *validator) {
	var file protocol.Membership
	if s.random.IntN(2) == 0 {
		file.Voters = slices.Clone(v.configured())
	}
	for _, list := range s.lists() {
		file.Voters = append(file.Voters, slices.DeleteFunc(slices.Clone(list.Voters), func(v config.Voter) bool { return file.HasVoter(v.Name) })...)
	}
	v.file = file.Voters
}

// wrongDisk gives a validator an old or empty disk, unless that would break the promises' premise. Its configuration names the present voters.
func (s *storm) wrongDisk(v *validator) {
	s.crash(v)
	copies := s.oldDisks[v.name]
	wrong, kind := copies[s.random.IntN(len(copies))].copy(), "old disk"
	if s.random.IntN(3) == 0 {
		wrong, kind = disk{}, "empty disk"
	}
	if !s.survives(s.present, v, wrong) {
		return
	}
	s.note("%s gets an %s, at %v in place of %v", v.name, kind, wrong.last(), v.disk.last())
	if s.counts[kind]++; wrong.log != nil && !slices.Equal(wrong.state.Membership.Voters, s.present.Voters) {
		s.counts["disk of other voters"]++
	}
	s.copyDisk(v)
	s.editFile(v)
	v.disk = wrong
}

// survives is the premise: another voter's disk must hold the validator's records, and most voters must still have a log.
func (s *storm) survives(list protocol.Membership, v *validator, wrong disk) bool {
	logs, recordsKept := 0, false
	for _, voter := range list.Voters {
		d := s.named(voter.Name).disk
		if voter.Name == v.name {
			d = wrong
		} else {
			recordsKept = recordsKept || d.last().Compare(v.disk.lastRecord()) >= 0
		}
		if d.log != nil {
			logs++
		}
	}
	return recordsKept && 2*logs > len(list.Voters)
}

// lastRecord counts a change of the voters as a record.
func (d disk) lastRecord() (at protocol.Position) {
	if d.log == nil {
		return at
	}
	at, version := d.log.Checkpoint.Position, d.log.Checkpoint.Roster.Membership.Version
	for _, e := range d.log.Entries {
		roster, ok := protocol.RosterIn(e)
		if protocol.RecordIn(e) != nil || ok && roster.Membership.Version != version {
			at, version = protocol.Position{Term: e.GetTerm(), Index: e.GetIndex()}, max(version, roster.Membership.Version)
		}
	}
	return at
}

// changeVoters keeps as many voters as there were founders, up to three.
// As a validator does, it first has the present list pass the read barrier.
func (s *storm) changeVoters(v *validator) {
	asker := s.any()
	if v == s.reader || asker.engine == nil || !asker.engine.View().Serving {
		return
	}
	view, era := asker.engine.View(), s.era
	from, voter := view.Roster.Membership, config.Voter{Name: v.name, Peer: v.name}
	kind, next := protocol.AddVoter, append(slices.Clone(from.Voters), voter)
	if from.HasVoter(v.name) {
		kind, next = protocol.RemoveVoter, slices.DeleteFunc(next, func(other config.Voter) bool { return other == voter })
	}
	asker.ask(func(confirmed *cluster.Snapshot) {
		if confirmed.Index >= view.Applied && s.era == era && len(next) >= min(3, len(s.voters)) {
			s.asked[from.Version] = append(s.asked[from.Version], from.WithVoters(next))
			s.after(0, func() { asker.changeFrom(from.Version, kind, v.name) })
		}
	})
}

// backup is a copy of every disk at one moment, and what had been shown by then.
type backup struct {
	disks    map[string]disk
	oldDisks map[string][]disk
	shown    uint64
	present  protocol.Membership
}

// loseEveryDisk copies all the disks, or else puts the copies back. A reader that has
// had no vote since goes on running, and so outlives the log that it has applied.
func (s *storm) loseEveryDisk(*validator) {
	b := s.backup
	if b == nil {
		if s.shown == 0 { // most voters would come back with no log
			return
		}
		s.backup = &backup{map[string]disk{}, maps.Clone(s.oldDisks), s.shown, s.present}
		for _, v := range s.validators {
			s.backup.disks[v.name] = v.disk.copy()
		}
		return
	}
	s.note("every voter goes back to a disk from when %d had been shown", b.shown)
	for _, v := range s.validators {
		if v.engine != nil {
			s.eraOf(v.engine.Status().Generation)
			v.machine.kept = min(v.machine.kept, b.shown)
		}
		if v.disk.log != nil || s.mayHaveVoted(v) {
			s.crash(v)
			v.disk = b.disks[v.name]
		}
	}
	s.era, s.backup, s.oldDisks, s.present, s.shown, s.confirmed = s.era+1, nil, b.oldDisks, b.present, b.shown, min(s.confirmed, b.shown)
	maps.DeleteFunc(s.sums, func(index, _ uint64) bool { return index > b.shown })
	for _, v := range s.validators {
		s.editFile(v)
	}
}

// mayHaveVoted includes a reader that a configuration may list. The voters would believe what it knows of their changes, and wait for the disks that were lost.
func (s *storm) mayHaveVoted(v *validator) bool {
	lists := slices.Concat(slices.Collect(maps.Values(s.asked))...)
	return slices.ContainsFunc(append(lists, s.present), func(list protocol.Membership) bool {
		return list.HasVoter(v.name) || slices.Contains(list.Removed, v.name)
	})
}
