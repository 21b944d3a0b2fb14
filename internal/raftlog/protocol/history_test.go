package protocol_test

import (
	"encoding/binary"
	"hash/fnv"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// history is all that any validator has shown, which none may ever contradict.
type history struct {
	sums    map[uint64]uint64 // of the records up to each index
	records map[uint64]string
	shown   uint64              // the highest index
	disks   map[string][]string // that have ever held each record
}

func newHistory() history {
	return history{sums: map[uint64]uint64{}, records: map[uint64]string{}, disks: map[string][]string{}}
}

func (h *history) noteWritten(disk string, entries []*raftpb.Entry) {
	for _, e := range entries {
		if record := string(protocol.RecordIn(e)); !slices.Contains(h.disks[record], disk) {
			h.disks[record] = append(h.disks[record], disk)
		}
	}
}

// machine sums up the records that it is given.
type machine struct {
	*validator
	index, sum uint64
}

func (m *machine) checkpoint() []byte { return binary.BigEndian.AppendUint64(nil, m.sum) }

func (m *machine) Restore(index uint64, checkpoint []byte, _ []config.Voter) error {
	if index < m.index {
		m.fail("%s is restored to %d after %d", m.name, index, m.index)
	}
	if m.index, m.sum = index, 0; checkpoint != nil {
		m.sum = binary.BigEndian.Uint64(checkpoint)
	}
	m.compare()
	return nil
}

func (m *machine) Apply(entries []raftlog.Entry) {
	for _, e := range entries {
		if m.index++; e.Index != m.index {
			m.fail("%s is given entry %d, and not %d", m.name, e.Index, m.index)
		}
		if record := string(e.Data); e.Data != nil {
			if disks := m.disks[record]; len(disks) < min(2, len(m.voters)) {
				m.fail("%s shows %q, which is only on the disks of %v", m.name, record, disks)
			}
			sum := fnv.New64a()
			sum.Write(append(m.checkpoint(), e.Data...))
			m.sum, m.records[m.index] = sum.Sum64(), record
		}
		m.compare()
	}
}

func (m *machine) compare() {
	if sum, shown := m.sums[m.index]; shown && sum != m.sum {
		m.fail("%s has other records up to %d than were shown before", m.name, m.index)
	}
	m.sums[m.index], m.shown = m.sum, max(m.shown, m.index)
}

// outcome is what has come of a request so far.
type outcome struct {
	protocol.Result
	done bool
	took time.Duration
}

func (v *validator) request(begin func(now time.Time) protocol.RequestID, check func(protocol.Result)) *outcome {
	o, began := new(outcome), v.now
	v.step(func(now time.Time) {
		id := begin(now)
		v.waiters[id] = func(result protocol.Result) {
			if *o = (outcome{result, true, v.now - began}); result.Refused == "" {
				check(result)
			}
		}
		v.later(20*time.Second, func(time.Time) { v.engine.Cancel(id) })
	})
	return o
}

func (v *validator) append(record string) *outcome {
	return v.request(func(now time.Time) protocol.RequestID { return v.engine.Append(now, []byte(record)) }, func(r protocol.Result) {
		if v.counts["append"]++; v.engine.View().Serving && v.records[r.Index] != record {
			v.fail("%s has appended %q at %d, where the log has %q", v.name, record, r.Index, v.records[r.Index])
		}
	})
}

func (v *validator) read() *outcome {
	shown := v.shown
	return v.request(func(now time.Time) protocol.RequestID { return v.engine.Read(now) }, func(r protocol.Result) {
		if v.counts["read"]++; r.Index < shown {
			v.fail("%s says that the log ends at %d, after %d was shown", v.name, r.Index, shown)
		}
	})
}

func (v *validator) change(kind protocol.ChangeKind, name string) *outcome {
	return v.request(func(now time.Time) protocol.RequestID {
		return v.engine.Change(now, protocol.Change{Kind: kind, Name: name, Version: v.engine.View().Membership.Version})
	}, func(protocol.Result) {
		v.counts["voters changed"]++
		v.note("%s has made change %d for %s", v.name, kind, name)
	})
}

// result runs the cluster until a request has its result.
func (w *world) result(o *outcome) outcome {
	w.t.Helper()
	w.await("a request is answered", func() bool { return o.done })
	return *o
}

// wantAll has each validator catch up with all that was ever shown, and go beyond it.
// Its machine then fails if anything has been lost.
func (w *world) wantAll(validators ...*validator) {
	w.t.Helper()
	for _, v := range validators {
		w.result(v.read())
		index := w.result(v.append("the last of " + v.name)).Index
		w.await(v.name+" has caught up", func() bool { return v.machine.index >= index })
	}
}

// wantNoAnswer lets far more time pass than any election takes.
func (w *world) wantNoAnswer(validators ...*validator) {
	w.t.Helper()
	var outcomes []*outcome
	for _, v := range validators {
		outcomes = append(outcomes, v.read())
	}
	w.run(20 * time.Second)
	for i, v := range validators {
		if outcomes[i].done {
			w.fail("%s has answered", v.name)
		}
	}
}
