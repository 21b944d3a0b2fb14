// Package lateness records how late the simulator itself is. Its delays would otherwise pass for Belay's.
package lateness

import (
	"context"
	"sync"
	"time"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const (
	// writeEvery is about how long a span one record covers.
	writeEvery = history.Second
	// probeEvery divides no block time, so that a process is probed at every phase of a block.
	probeEvery = 47 * time.Millisecond
)

// Meter counts one node's lateness at one duty. It is for one goroutine.
type Meter struct {
	history *history.Writer
	record  history.Lateness
}

// NewMeter returns a meter. Call [Meter.Flush] after its last use.
func NewMeter(w *history.Writer, node workload.Node, duty history.Duty) *Meter {
	return &Meter{w, history.Lateness{Node: string(node), Duty: duty, Counts: map[history.Time]int64{}}}
}

// Observe notes something that was due at one moment, and done at another.
func (m *Meter) Observe(due, done history.Time) {
	if due-m.record.From >= writeEvery {
		m.Flush()
		m.record.From = due
	}
	m.record.To = max(m.record.To, due, done)
	m.record.Counts[roundUp(max(0, done-due))]++
}

// Flush writes what has been observed.
func (m *Meter) Flush() {
	if len(m.record.Counts) > 0 {
		m.history.Write(&m.record)
		clear(m.record.Counts)
	}
}

// roundUp keeps two digits of a span, and none below a tenth of a millisecond.
func roundUp(span history.Time) history.Time {
	unit := history.Millisecond / 10
	for span > 100*unit {
		unit *= 10
	}
	return (span + unit - 1) / unit * unit
}

// probing is held by the one node that probes for its whole process.
var probing sync.Mutex

// Probe measures how late the process wakes from a sleep, until ctx ends. A request to any of its nodes
// would have waited about as long. If another node is probing the process, it returns at once.
func Probe(ctx context.Context, w *history.Writer, node workload.Node) {
	if !probing.TryLock() {
		return
	}
	defer probing.Unlock()
	meter := NewMeter(w, node, history.DutyNodes)
	defer meter.Flush()
	for due := time.Now().Add(probeEvery); sleep.Until(ctx, due); due = due.Add(probeEvery) {
		meter.Observe(history.At(due), history.At(due.Add(time.Since(due))))
	}
}
