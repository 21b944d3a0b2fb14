package protocol

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"
)

// MaxRecordBytes bounds a record.
const MaxRecordBytes = 4 << 20

// resendTimeouts is how long a request waits before it is sent to the same leader again. A new leader gets it at once.
const resendTimeouts = 5

// RequestID identifies a request in the whole cluster.
type RequestID uint64

// Result ends a request.
type Result struct {
	ID    RequestID
	Index uint64
	// Refused is empty, or says why the leader would not take the request.
	Refused string
}

// request is pursued through changes of leader and rejoins, until it has a result or is canceled.
type request struct {
	proposal *Proposal // nil for a read
	urgent   bool
	began    time.Time
	sentAt   time.Time
	sentTerm uint64
}

// appends reports whether a request, which may be nil, is for a record. Its ID is no proof: a reader can propose under any.
func (r *request) appends(record []byte) bool {
	return r != nil && r.proposal != nil && r.proposal.Change == nil && bytes.Equal(r.proposal.Record, record)
}

// Append adds a record to the log. Its result has the record's index, once it is committed.
// The record may enter the log more than once, even after that or after a Cancel.
func (e *Engine) Append(now time.Time, record []byte) RequestID {
	return e.begin(now, &Proposal{Record: record})
}

// Read is a linearizable read. Its result has the index of the last committed entry.
func (e *Engine) Read(now time.Time) RequestID { return e.begin(now, nil) }

// Change changes the membership, once at most.
func (e *Engine) Change(now time.Time, c Change) RequestID {
	return e.begin(now, &Proposal{Change: &c})
}

// Cancel gives up a request.
func (e *Engine) Cancel(id RequestID) { delete(e.requests, id) }

func (e *Engine) begin(now time.Time, p *Proposal) RequestID {
	e.setTime(now)
	e.lastRequest++
	if p != nil {
		p.ID = e.lastRequest
	}
	urgent := p != nil && p.Change == nil && e.cfg.Urgent != nil && e.cfg.Urgent(p.Record)
	e.requests[e.lastRequest] = &request{proposal: p, urgent: urgent, began: now}
	e.news = e.news || urgent
	e.sendRequest(e.lastRequest)
	return e.lastRequest
}

func (e *Engine) finish(r Result) {
	if e.requests[r.ID] != nil {
		delete(e.requests, r.ID)
		e.out.Results = append(e.out.Results, r)
	}
}

func (e *Engine) resendRequests() {
	for _, id := range slices.Sorted(maps.Keys(e.requests)) {
		e.sendRequest(id)
	}
}

// sendRequest sends a request to the leader, if that is due.
func (e *Engine) sendRequest(id RequestID) {
	m, r := e.member, e.requests[id]
	if m == nil || !m.serving || e.nameOf(m.state.Lead) == "" || r.sentTerm == m.term && e.now.Sub(r.sentAt) < resendTimeouts*e.cfg.Timeout {
		return
	}
	if r.proposal != nil && e.followed != 0 && e.followed != m.generation {
		return // It may have been drawn from entries that this generation has lost.
	}
	if r.proposal != nil && r.proposal.Change != nil && m.applied.Term != m.term {
		return // A new leader would drop it, until it has committed an entry.
	}
	r.sentAt, r.sentTerm = e.now, m.term
	switch {
	case r.proposal == nil:
		m.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, uint64(id)))
	case m.leads():
		e.considerProposal(e.cfg.Name, r.proposal)
	default:
		e.send(e.nameOf(m.state.Lead), Message{Proposal: r.proposal})
	}
}

// considerProposal is the leader's side of a request. One that it drops is sent again.
func (e *Engine) considerProposal(from string, p *Proposal) {
	m := e.member
	if !m.leads() || m.roster.Bootstrapping || m.proposed[p.ID] == from {
		return
	}
	var refused string
	switch {
	case !e.trusts(from) && (p.Change != nil || !e.cfg.ReaderMay(p.Record)):
		refused = from + " is a reader, and only a voter may do this"
	case len(p.Record) > MaxRecordBytes:
		refused = "the record is too large"
	case p.Change != nil:
		refused = e.considerChange(p.ID, *p.Change)
	case e.holdsRecordsBack():
	case m.raft.Propose(recordData(p.ID, p.Record)) == nil:
		m.proposed[p.ID] = from // so a log that is slow is not sent the same again
	}
	if refused != "" && from == e.cfg.Name {
		e.finish(Result{ID: p.ID, Refused: refused})
	} else if refused != "" {
		e.send(from, Message{Refusal: &Refusal{p.ID, refused}})
	}
}
