package protocol_test

import (
	"encoding/binary"
	"hash/fnv"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// history is all that any validator has shown, which none may ever contradict.
type history struct {
	sums      map[uint64]uint64 // of the records up to each index
	records   map[uint64]string
	shown     uint64              // the highest index
	disks     map[string][]string // that have ever held each record
	confirmed uint64              // the highest index that has passed the read barrier
	present   protocol.Membership // the latest that any voter has known

	// An era ends when all the voters lose their disks. What was shown beyond their older ones is then forgotten.
	era  int
	eras map[uint64]int // of each generation
}

func newHistory() history {
	return history{sums: map[uint64]uint64{}, records: map[uint64]string{}, disks: map[string][]string{}, eras: map[uint64]int{}}
}

func (h *history) eraOf(generation uint64) int {
	if _, known := h.eras[generation]; !known {
		h.eras[generation] = h.era
	}
	return h.eras[generation]
}

// outlived reports whether the validator is a reader that still follows a log which the voters have lost.
func (v *validator) outlived() bool {
	generation := v.engine.Status().Generation
	return generation != 0 && v.eraOf(generation) < v.era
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
	// kept is how far the log has lasted that this machine began with.
	kept        uint64
	electorate  raftlog.Electorate
	votersSince uint64
}

func (m *machine) checkpoint() []byte { return binary.BigEndian.AppendUint64(nil, m.sum) }

func (m *machine) Restore(index uint64, checkpoint []byte, electorate raftlog.Electorate) error {
	if index < m.index {
		m.fail("%s is restored to %d after %d", m.name, index, m.index)
	}
	m.electorate, m.votersSince = electorate, index+1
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
		if e.Electorate != nil {
			m.electorate, m.votersSince = *e.Electorate, e.Index+1
		}
		if record := string(e.Data); e.Data != nil {
			if disks := m.disks[record]; len(disks) < min(2, len(m.voters)) {
				m.fail("%s shows %q, which is only on the disks of %v", m.name, record, disks)
			}
			sum := fnv.New64a()
			sum.Write(append(m.checkpoint(), e.Data...))
			if m.sum = sum.Sum64(); !m.outlived() {
				m.records[m.index] = record
			}
		}
		m.compare()
	}
}

func (m *machine) compare() {
	if m.outlived() {
		return
	}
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
	o, began, era := new(outcome), v.now, v.era
	v.step(func(now time.Time) {
		id := begin(now)
		v.waiters[id] = func(result protocol.Result) {
			if *o = (outcome{result, true, v.now - began}); result.Refused == "" && v.era == era && !v.outlived() {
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
	return v.changeFrom(v.engine.View().Membership.Version, kind, name)
}

func (v *validator) changeFrom(version uint64, kind protocol.ChangeKind, name string) *outcome {
	return v.request(func(now time.Time) protocol.RequestID {
		return v.engine.Change(now, protocol.Change{Kind: kind, Name: name, Version: version})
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
		var confirmed bool
		v.ask(func(*cluster.Snapshot) { confirmed = true })
		w.await(v.name+" has passed the read barrier", func() bool { return confirmed })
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
