package raftlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// Copy is a whole log, from its checkpoint on, as a backup holds it. Or else it is a tail, which has no checkpoint.
// A tail has one of Records for each of its entries, which is empty if the entry holds none.
type Copy struct {
	Format     uint64
	Cluster    string
	Index      uint64 // of the last entry
	Checkpoint []byte
	Records    [][]byte
	Revoked    []string `json:",omitempty"`
	Removed    []string `json:",omitempty"`
	// A restore removes those of the Voters that its configuration does not list.
	Voters []config.Voter `json:",omitempty"`
	// Histories names that of the log, and the earlier ones.
	Histories []uint64 `json:",omitempty"`
	// History and Term order two copies. Term is that of the last entry, or 0 for a backup, which does not hold it.
	History protocol.History `json:"-"`
	Term    uint64           `json:"-"`
	// IsArchived is set for a backup which says that an archive may have a later copy.
	IsArchived bool `json:"-" rlp:"-"`
}

// copyEndingAt returns a copy with no records.
func copyEndingAt(cluster string, log *protocol.Log) *Copy {
	roster := log.Roster()
	m := roster.Membership
	return &Copy{
		Format: backupFormat, Cluster: cluster, Index: log.Last().Index, Term: log.Last().Term,
		Revoked: m.Revoked, Removed: m.Removed, Voters: roster.LastSeen(),
		Histories: log.Memory().Histories, History: m.History,
	}
}

func copyOf(cluster string, log *protocol.Log) *Copy {
	c := copyEndingAt(cluster, log)
	c.Checkpoint = log.Checkpoint.Data
	for _, e := range log.Entries {
		if record := protocol.RecordIn(e); record != nil {
			c.Records = append(c.Records, record)
		}
	}
	return c
}

// Whole returns all that this validator knows to be agreed, or nil while it rejoins.
func (l *Log) Whole() *Copy {
	var log *protocol.Log
	l.step(func(time.Time) { log = l.engine.Committed() })
	if log == nil {
		return nil
	}
	return copyOf(l.cfg.Cluster, log)
}

// Tail is [Log.Whole] for the entries after an index. If this validator no longer has them, it is empty.
func (l *Log) Tail(after uint64) *Copy {
	var log *protocol.Log
	l.step(func(time.Time) { log = l.engine.CommittedAfter(after) })
	if log == nil {
		return nil
	}
	c := copyEndingAt(l.cfg.Cluster, log)
	for _, e := range log.Entries {
		c.Records = append(c.Records, protocol.RecordIn(e))
	}
	return c
}

// TermInHistory is Term, or 0 if the log ends in a bootstrap that was not finished. That one's term outranks what it may lack.
func (c *Copy) TermInHistory() uint64 {
	if len(c.Histories) == 0 || c.Histories[0] != c.History.Name {
		return 0
	}
	return c.Term
}

// After returns the index that a tail follows.
func (c *Copy) After() uint64 { return c.Index - uint64(len(c.Records)) }

// Extend adds to a whole log a tail of the same history, which begins within it or at its end, and ends later.
func (c *Copy) Extend(tail *Copy) {
	added := slices.Clone(tail.Records[c.Index-tail.After():])
	added = slices.DeleteFunc(added, func(r []byte) bool { return len(r) == 0 })
	checkpoint, records := c.Checkpoint, c.Records
	*c = *tail
	c.Checkpoint, c.Records = checkpoint, append(records, added...)
}

// Bytes returns about how large the copy is.
func (c *Copy) Bytes() int {
	total := len(c.Checkpoint)
	for _, record := range c.Records {
		total += len(record)
	}
	return total
}

// Compare is positive if c is the later of two copies, and negative if it is the earlier.
// ok is false if they have parted.
func (c *Copy) Compare(other *Copy) (order int, ok bool) {
	switch ours, theirs := c.History, other.History; {
	case ours.Parted(theirs):
		return 0, false
	case ours.Follows(theirs):
		return 1, true
	case theirs.Follows(ours):
		return -1, true
	case c.Term == 0 || other.Term == 0:
		return cmp.Compare(c.Index, other.Index), true
	}
	return cmp.Or(cmp.Compare(c.Term, other.Term), cmp.Compare(c.Index, other.Index)), true
}
