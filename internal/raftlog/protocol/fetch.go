package protocol

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A member that needs entries which the leader no longer has fetches a checkpoint. That, and the entries after it, may
// take longer than any leader lasts, and longer than the member itself. So the download belongs to the engine, and a
// member that stops before it has served leaves what it has to the next.
//
// That trusts no disk. All of it came from running members, and was committed. So every leader of the same generation
// has it, from the term on in which it came.

// giverTimeouts is how long a validator that has sent part of its checkpoint is asked for the rest. Any other's would be different.
const giverTimeouts = 15

// Fetch asks a validator for its checkpoint, by a connection of its own. It ends any earlier one.
type Fetch struct {
	From, Address string
	// Generation and Term are the asker's, and Above is how far it has applied the log.
	Generation, Term, Above uint64
}

// fetcher outlasts members.
type fetcher struct {
	underWay *Fetch
	// broken is the last fetch, if that ended early with some new bytes. It was first taken up again at retriedAt.
	broken    *Fetch
	retriedAt time.Time
	// kept, unless nil, is committed in generation, as of term.
	kept             *Log
	generation, term uint64
}

// catchUp acts on the leader's word that the entries that this member needs are gone.
func (e *Engine) catchUp(leader string) {
	m, f := e.member, &e.fetcher
	if e.installKept() || f.underWay != nil && f.underWay.Generation == m.generation {
		return
	}
	from := e.route(leader)
	if f.broken != nil && f.broken.Generation == m.generation {
		if f.retriedAt.IsZero() {
			f.retriedAt = e.now
		}
		if e.now.Sub(f.retriedAt) < giverTimeouts*e.cfg.Timeout {
			from = f.broken.From
		}
	}
	f.underWay = &Fetch{from, e.View().Addresses(e.listed)[from], m.generation, m.term, m.applied.Index}
	e.out.Fetch = f.underWay
}

// CheckpointFor returns the checkpoint to answer a fetch with, or nil. It gives none from a later
// term than the asker's: the asker would acknowledge it to a leader whose log may differ.
func (e *Engine) CheckpointFor(f Fetch) *Checkpoint {
	m := e.member
	if m == nil || m.checkpoint == nil || f.Generation != m.generation || f.Term < m.term || f.Above >= m.checkpoint.Index {
		return nil
	}
	return m.checkpoint
}

// Fetched takes the answer to a fetch, which is nil if it failed.
func (e *Engine) Fetched(now time.Time, answered *Fetch, c *Checkpoint) {
	e.setTime(now)
	f := &e.fetcher
	if f.underWay != answered {
		return
	}
	if f.underWay = nil; c != nil {
		f.broken = nil
		f.keep(&Log{Checkpoint: c}, answered.Generation, answered.Term)
		e.installKept()
	}
}

// FetchBroke answers a fetch that has ended early, with new bytes that the shell keeps.
func (e *Engine) FetchBroke(now time.Time, answered *Fetch) {
	e.setTime(now)
	if f := &e.fetcher; f.underWay == answered {
		f.underWay, f.broken, f.retriedAt = nil, answered, time.Time{}
	}
}

func (f *fetcher) keep(log *Log, generation, term uint64) {
	if f.kept == nil || f.generation != generation || f.kept.Last().Index < log.Last().Index {
		f.kept, f.generation, f.term = log, generation, term
	}
}

// keepFetched is called as a member stops.
func (e *Engine) keepFetched() {
	if m := e.member; m.rejoins && !m.serving && m.checkpoint != nil {
		e.fetcher.keep(m.committed(), m.generation, m.term)
	}
}

// installKept gives raft what has been kept, as if the leader had just sent it. It reports whether it has.
func (e *Engine) installKept() bool {
	m, f := e.member, &e.fetcher
	if m == nil || f.kept == nil || m.state.Lead == raft.None && m.generation == f.generation {
		return false
	}
	log := f.kept
	if f.kept = nil; m.generation != f.generation || m.term < f.term || m.leads() || log.Checkpoint.Index <= m.applied.Index {
		return false
	}
	fromLeader := func(message *raftpb.Message) {
		message.From, message.To, message.Term = new(m.state.Lead), new(m.id), new(m.term)
		_ = m.raft.Step(message) // it cannot fail for a follower
		e.drainRaft()
	}
	c, sent := log.Checkpoint, len(e.out.Messages)
	m.fetched = c
	fromLeader(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), Snapshot: c.snapshot(m.id)})
	m.fetched = nil
	if len(log.Entries) > 0 {
		e.out.Messages = e.out.Messages[:sent] // If only the checkpoint were acknowledged, the leader would send the entries again.
		fromLeader(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), LogTerm: new(c.Term), Index: new(c.Index), Entries: log.Entries, Commit: new(log.Last().Index),
		})
	}
	return true
}

// snapshot is the checkpoint as raft knows it, without its data.
func (c *Checkpoint) snapshot(self uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: new(c.Term), Index: new(c.Index), ConfState: c.Roster.confState(self)}}
}
