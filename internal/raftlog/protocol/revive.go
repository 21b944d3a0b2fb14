package protocol

import (
	"go.etcd.io/raft/v3/raftpb"
)

// A voter that crashes beside a dead one cannot rejoin, and cannot tell its disk from an old one. But its machine's
// memory outlasts the process, and no copy of a disk has that:
//
//  1. The voter keeps a note there of its raft member's term, vote and log. It renews that before any message leaves.
//  2. After a crash, the next process finds the note. If its disk has just the log that the note names, and a running
//     voter still counts that member, it runs the member again. To raft, that member has only been paused.
//
// The note ends with its member, with any promise to a bootstrap, and with a reboot. The voter then rejoins.
// See journal/bugs/second-crash.md.

// MemberNote is that note. It is zero if there is no member to run again.
type MemberNote struct {
	ID, Generation, Term, Vote uint64
	// Written is the log that has been acknowledged, and Writing is what a write that is under way will make of it.
	Written, Writing LogEnd
}

// LogEnd names a log by its last entry, and says how much of it is committed.
type LogEnd struct {
	Last      Position
	Committed uint64
}

// renewNote has the note renewed if it has changed.
func (e *Engine) renewNote() {
	switch m := e.member; {
	case m != nil && m.writes.storing && m.writes.end != LogEnd{}:
		e.memberNote = e.noteOf(m)
	case m != nil, e.wait.promised.Term != 0:
		e.memberNote = MemberNote{}
	}
	if e.memberNote != e.savedNote {
		e.savedNote, e.out.Note = e.memberNote, new(e.memberNote)
	}
}

func (e *Engine) noteOf(m *member) MemberNote {
	note := MemberNote{ID: m.id, Generation: m.generation, Term: m.term, Vote: m.raft.BasicStatus().GetVote()}
	if w := e.disk.writing; w != nil && w.member == m {
		note.Writing = w.end()
	} else if !m.unwritten() {
		m.writes.end.Committed = m.applied.Index
	}
	note.Written = m.writes.end
	return note
}

// revivable returns how far the log on disk is committed, if it is the one in the note, and otherwise 0.
func (e *Engine) revivable() (committed uint64) {
	w := e.wait
	if e.memberNote.ID == 0 || w.log == nil || e.state.Promise > e.memberNote.Term || e.cfg.IsCopy {
		return 0
	}
	// A run on another folder, or by an earlier release, leaves the note as it was. It may have begun a later history.
	if e.knowsOfLaterHistory() {
		return 0
	}
	for _, end := range []LogEnd{e.memberNote.Writing, e.memberNote.Written} {
		if end.Last == w.log.Last() {
			return max(end.Committed, w.log.Checkpoint.Index)
		}
	}
	return 0
}

// tryRevive runs the member that crashed. A running voter must still count it. Otherwise voters that a restore
// has given up, on the operator's word that they had stopped, could come back as a quorum.
// It reports false if the voter must come back in another way.
func (e *Engine) tryRevive() bool {
	note, committed, counted := e.memberNote, e.revivable(), false
	for _, v := range e.state.Membership.Voters {
		s := e.heard(v.Name)
		counted = counted || (s != nil && s.Generation == note.Generation && s.YourID == note.ID)
	}
	if committed == 0 || !counted {
		return false
	}
	log := e.wait.log
	roster := (&Log{log.Checkpoint, log.Entries[:committed-log.Checkpoint.Index]}).Roster()
	if roster.Bootstrapping || !roster.Membership.HasVoter(e.cfg.Name) || roster.withID(note.ID).Peer != e.cfg.Peer {
		e.memberNote = MemberNote{}
		return false
	}
	if !e.mayRunAgain() {
		return true
	}
	e.enter("reviving the member that crashed")
	e.runFrom(log, roster, note.ID, &raftpb.HardState{Term: &note.Term, Vote: &note.Vote, Commit: &committed})
	e.member.resumed, e.ledAt = &resumption{read: RequestID(e.newID())}, e.now
	e.member.writes.end = LogEnd{log.Last(), committed}
	return true
}
