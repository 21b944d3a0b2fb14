package protocol

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A halt is committed only after all that precedes it in the log has reached a quorum. So a large record enters the log
// only when the streams to a quorum have room, and waits at the leader until then. Urgent and small records pass it.
//
// The leader also tells the others how long records wait, and how large one may be without holding up a halt.
// See journal/full-links.md.

const (
	// A record of more than smallRecordBytes is large.
	smallRecordBytes = 4 << 10
	// A stream has room while no more than this waits to be sent on it.
	streamRoomBytes = 32 << 10
	// maxWaitingBytes bounds the records of one validator that wait at the leader. It sends any others again later.
	maxWaitingBytes = 2 * MaxRecordBytes

	// The log is backed up once the streams have had no room for fullTimeouts, and until that has not happened for calmTimeouts.
	fullTimeouts, calmTimeouts = 1, 10
	// A record should then take the streams no longer than recordTimeouts. The size that is advised doubles in each calmTimeouts.
	recordTimeouts = 3
	cautiousFor    = 2 * time.Second
)

// Backlog is what the leader knows of the records that wait for its streams. It is zero while they have room.
type Backlog struct {
	// WaitMS is the longest that a record has lately waited, while the log is backed up.
	WaitMS uint64
	// RecordBytes, unless zero, is the size above which a record holds up the log.
	RecordBytes uint64
}

// backlog is the leader's, in one term.
type backlog struct {
	// began is when the term did. If cautious is set, records are small for cautiousFor from then.
	began    time.Time
	cautious bool

	waiting []waitingRecord // oldest first
	// fullSince is when the streams last ran out of room, with fullBytes to send. It is zero while they have room.
	fullSince time.Time
	fullBytes int
	// backedUpAt is when they had last been full for long. The rest is as of then.
	backedUpAt  time.Time
	recordBytes uint64
	// longestWait was noted at longestAt.
	longestWait time.Duration
	longestAt   time.Time
	uncommitted uncommitted
}

// newBacklog is that of a new term. After an outage or a resignation the first records would be of full size, before
// anything is known of the streams. So they begin small.
func (e *Engine) newBacklog() backlog {
	afterOutage := e.now.Sub(e.servedAt) >= calmTimeouts*e.cfg.Timeout
	if afterOutage {
		e.resignations.stayUntil = e.now.Add(stayAfterOutage)
	}
	return backlog{began: e.now, cautious: afterOutage || e.now.Sub(e.resignations.others) < abstainFor}
}

type waitingRecord struct {
	*Proposal
	from  string
	since time.Time
}

// isLarge reports whether a proposal waits for room.
func (e *Engine) isLarge(p *Proposal) bool {
	return len(p.Record) > smallRecordBytes && !e.cfg.Urgent(p.Record)
}

// add reports whether the record now waits.
func (b *backlog) add(r waitingRecord) bool {
	bytes := len(r.Record)
	for _, other := range b.waiting {
		if other.from == r.from && other.ID == r.ID {
			return true
		} else if other.from == r.from {
			bytes += len(other.Record)
		}
	}
	if bytes <= maxWaitingBytes {
		b.waiting = append(b.waiting, r)
	}
	return bytes <= maxWaitingBytes
}

// admitRecords puts waiting records into the log while there is room.
func (e *Engine) admitRecords() {
	m := e.member
	if m == nil || len(m.backlog.waiting) == 0 && m.backlog.fullSince.IsZero() {
		return
	}
	for b := &m.backlog; m.leads(); e.drainRaft() {
		bytes, taking := e.quorumQueued()
		if e.timeStreams(bytes); !taking || bytes > streamRoomBytes || len(b.waiting) == 0 {
			return
		}
		next := b.waiting[0]
		if e.isStillWanted(next) && !e.propose(next.from, next.Proposal) {
			return
		}
		b.waiting = slices.Delete(b.waiting, 0, 1)
	}
}

// isStillWanted is false for a record that the leader has canceled, or whose sender may no longer append it.
func (e *Engine) isStillWanted(r waitingRecord) bool {
	if r.from == e.cfg.Name {
		return e.requests[r.ID] != nil
	}
	return !slices.Contains(e.state.Membership.Revoked, r.from) && (e.trusts(r.from) || e.cfg.ReaderMay(r.Record))
}

// quorumQueued returns the bytes that wait on the streams to the quorum with the fewest. It fails unless a quorum is taking entries.
func (e *Engine) quorumQueued() (bytes int, ok bool) {
	m := e.member
	var queued []int
	voters := 0
	m.raft.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if kind != raft.ProgressTypePeer {
			return
		}
		voters++
		if name := e.nameOf(id); id == m.id {
			queued = append(queued, 0)
		} else if progress.State == tracker.StateReplicate && e.linked(name) != nil {
			queued = append(queued, e.queued(name))
		}
	})
	if len(queued) <= voters/2 {
		return 0, false
	}
	slices.Sort(queued)
	return queued[voters/2], true
}

// queued returns the bytes of bulk that have yet to leave on a stream.
func (e *Engine) queued(via string) (bytes int) {
	if !slices.Contains(e.out.Withdraw, via) {
		bytes = e.cfg.Streams.Queued(via)
	}
	for _, m := range e.out.Messages {
		if m.Via == via && m.Bulk {
			bytes += m.payloadBytes()
		}
	}
	return bytes
}

// timeStreams notes how many bytes wait for the streams now.
func (e *Engine) timeStreams(bytes int) {
	b, timeout := &e.member.backlog, e.cfg.Timeout
	if took := e.now.Sub(b.fullSince); !b.fullSince.IsZero() && took >= fullTimeouts*timeout {
		wait := took
		if len(b.waiting) > 0 {
			wait = max(wait, e.now.Sub(b.waiting[0].since))
		}
		if b.backedUpAt = e.now; wait >= b.longestWait || e.now.Sub(b.longestAt) >= calmTimeouts*timeout {
			b.longestWait, b.longestAt = wait, e.now
		}
		sent := max(0, b.fullBytes-bytes) // or more, if small records have passed meanwhile
		b.recordBytes = max(streamRoomBytes, uint64(float64(sent)*float64(recordTimeouts*timeout)/float64(took)))
	}
	if bytes <= streamRoomBytes {
		b.fullSince = time.Time{}
	} else if b.fullSince.IsZero() {
		b.fullSince, b.fullBytes = e.now, bytes
	}
}

// backlog returns the leader's own, or else what the leader has said.
func (e *Engine) backlog() (said Backlog) {
	m := e.member
	if !m.leads() {
		if s := e.heard(e.nameOf(m.state.Lead)); s != nil {
			said = s.Backlog
		}
		return said
	}
	b := &m.backlog
	if b.backedUpAt.IsZero() {
		if b.cautious && e.now.Sub(b.began) < cautiousFor {
			said.RecordBytes = streamRoomBytes
		}
		return said
	}
	calms := e.now.Sub(b.backedUpAt) / (calmTimeouts * e.cfg.Timeout)
	if calms == 0 {
		said.WaitMS = uint64(b.longestWait.Milliseconds())
	}
	if b.recordBytes < MaxRecordBytes>>calms {
		said.RecordBytes = b.recordBytes << calms
	}
	return said
}

// withoutRepeatedEntries empties an append that raft has sent before. Raft probes a member again for each heartbeat that it
// answers, and on a slow link those answers come before the first probe has arrived. An empty probe finds out as much.
func (m *member) withoutRepeatedEntries(message *raftpb.Message) {
	to := message.GetTo()
	if last, sent := m.appendedAfter[to]; sent && last == message.GetIndex() {
		m.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == to && progress.State == tracker.StateProbe {
				message.Entries = nil
			}
		})
	}
	m.appendedAfter[to] = message.GetIndex()
}
