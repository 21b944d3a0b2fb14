package protocol

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/rlp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Position is the place of an entry in the log.
type Position struct{ Term, Index uint64 }

// Compare orders logs by their last entries, as raft does in an election.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

func positionOf(e *raftpb.Entry) Position { return Position{e.GetTerm(), e.GetIndex()} }

// Checkpoint stands for all entries up to a position. It is immutable.
type Checkpoint struct {
	Position
	Roster Roster
	// Data is the state of the machine that follows the log, or nil for the empty state.
	Data []byte
}

// Log is a checkpoint, and the entries after it.
type Log struct {
	Checkpoint *Checkpoint
	Entries    []*raftpb.Entry
}

// NewLog returns a log that begins at a position, for a cluster to bootstrap from.
func NewLog(at Position, membership Membership, checkpoint []byte, records [][]byte) *Log {
	// Raft insists on a voter. The bootstrap replaces this one, which never runs.
	roster := Roster{Membership: membership, Members: []Member{{ID: 1, Votes: true}}}
	l := &Log{Checkpoint: &Checkpoint{at, roster, checkpoint}}
	for _, record := range records {
		l.append(at.Term, &raftpb.Entry{Data: recordData(0, record)})
	}
	return l
}

func (l *Log) append(term uint64, e *raftpb.Entry) {
	e.Term, e.Index = &term, new(l.Last().Index+1)
	l.Entries = append(l.Entries, e)
}

// Last returns the position at which the log ends.
func (l *Log) Last() Position {
	if len(l.Entries) == 0 {
		return l.Checkpoint.Position
	}
	return positionOf(l.Entries[len(l.Entries)-1])
}

// Roster returns the roster as of the log's end.
func (l *Log) Roster() Roster {
	for i := len(l.Entries) - 1; i >= 0; i-- {
		if roster, ok := RosterIn(l.Entries[i]); ok {
			return roster
		}
	}
	return l.Checkpoint.Roster
}

// agreedRoster returns the last roster but one. A leader proposes a roster only once the one before is committed.
func (l *Log) agreedRoster() Roster {
	agreed, last := l.Checkpoint.Roster, l.Checkpoint.Roster
	for _, e := range l.Entries {
		if roster, ok := RosterIn(e); ok {
			agreed, last = last, roster
		}
	}
	return agreed
}

// Extend adds entries as a [Write] gives them: they replace any that the log has from their first index on.
func (l *Log) Extend(entries []*raftpb.Entry) error {
	for _, e := range entries {
		if e.GetIndex() <= l.Checkpoint.Index || e.GetIndex() > l.Last().Index+1 {
			return fmt.Errorf("entry %d does not fit a log from %d to %d", e.GetIndex(), l.Checkpoint.Index, l.Last().Index)
		}
		l.Entries = append(l.Entries[:e.GetIndex()-l.Checkpoint.Index-1], e)
	}
	return nil
}

// An entry is a record after the ID of the request that appended it, or a roster, or else
// the empty entry with which raft's leader begins its term.
const requestIDBytes = 8

func recordData(id RequestID, record []byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, requestIDBytes+len(record)), uint64(id)), record...)
}

// RecordIn returns an entry's record, or nil if it has none.
func RecordIn(e *raftpb.Entry) []byte {
	if e.GetType() != raftpb.EntryNormal || len(e.GetData()) < requestIDBytes {
		return nil
	}
	return e.GetData()[requestIDBytes:]
}

// RosterIn returns an entry's roster, if it has one.
func RosterIn(e *raftpb.Entry) (roster Roster, ok bool) {
	if e.GetType() != raftpb.EntryConfChange {
		return roster, false
	}
	var change raftpb.ConfChange
	must(proto.Unmarshal(e.GetData(), &change))
	must(rlp.DecodeBytes(change.GetContext(), &roster))
	return roster, true
}

// confChange carries the roster, from which each member works out what changes in raft.
func (r Roster) confChange() *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: value(rlp.EncodeToBytes(&r))}
}

// must is for errors that only a bug in this package can cause.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func value[T any](v T, err error) T {
	must(err)
	return v
}
