package protocol

import (
	"fmt"
	"math"
	"time"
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
