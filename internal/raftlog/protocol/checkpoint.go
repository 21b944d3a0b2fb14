package protocol

import (
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entriesBeforeCheckpoint are kept in memory, so that a member that lags a little needs no checkpoint.
const entriesBeforeCheckpoint = 8192

// PrepareCheckpoint returns a checkpoint of the machine's state at an index, for [Engine.Compact].
// It is nil if there is one as new. In between, the shell may write it to disk at its leisure.
func (e *Engine) PrepareCheckpoint(index uint64, data []byte) (*Checkpoint, error) {
	m := e.member
	switch {
	case m == nil || !m.serving || index <= m.checkpoint.Index:
		return nil, nil
	case index > m.applied.Index:
		return nil, fmt.Errorf("a checkpoint at %d is beyond the log's end at %d", index, m.applied.Index)
	}
	upTo := Log{m.checkpoint, m.entries(m.checkpoint.Index, index, math.MaxUint64)}
	return &Checkpoint{upTo.Last(), upTo.Roster(), data}, nil
}

// Compact drops the entries that a checkpoint stands for, unless it has been overtaken.
func (e *Engine) Compact(now time.Time, c *Checkpoint) {
	e.setTime(now)
	m := e.member
	if m == nil || !m.serving || c.Index <= m.checkpoint.Index || c.Index > m.applied.Index || value(m.storage.Term(c.Index)) != c.Term {
		return
	}
	value(m.storage.CreateSnapshot(c.Index, nil, nil))
	keepAfter := max(m.checkpoint.Index, c.Index-min(c.Index, entriesBeforeCheckpoint))
	if keepAfter >= value(m.storage.FirstIndex()) {
		must(m.storage.Compact(keepAfter))
	}
	m.checkpoint, m.writes.replace = c, true
}

// Fetch asks a validator for its checkpoint, by a connection of its own.
type Fetch struct {
	From, Address string
	// Generation and Term are the asker's, and Above is how far it has applied the log.
	Generation, Term, Above uint64
}

// fetchCheckpoint acts on the leader's word that the entries that this member needs are gone.
func (e *Engine) fetchCheckpoint(leader string) {
	if m := e.member; m.fetching == nil {
		from := e.route(leader)
		m.fetching = &Fetch{from, e.View().Addresses(e.listed)[from], m.generation, m.term, m.applied.Index}
		e.out.Fetch = m.fetching
	}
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
func (e *Engine) Fetched(now time.Time, f *Fetch, c *Checkpoint) {
	e.setTime(now)
	m := e.member
	if m == nil || m.fetching != f {
		return
	}
	if m.fetching = nil; c == nil || m.state.Lead == raft.None || m.leads() {
		return
	}
	m.fetched = c
	_ = m.raft.Step(&raftpb.Message{ // it cannot fail for a follower
		Type: raftpb.MsgSnap.Enum(), From: new(m.state.Lead), To: new(m.id), Term: new(m.term), Snapshot: c.snapshot(m.id),
	})
	e.drainRaft()
	m.fetched = nil
}

// snapshot is the checkpoint as raft knows it, without its data.
func (c *Checkpoint) snapshot(self uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: new(c.Term), Index: new(c.Index), ConfState: c.Roster.confState(self)}}
}
