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

const (
	// resendTimeouts is how long after it has left that a request counts as lost, unless the leader says that it has
	// taken it. A new leader gets it at once.
	resendTimeouts = 5
	// maxTaken bounds [Status.Taken].
	maxTaken = 1024
)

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
	sent     sending
	// mayBeHidden is set once a checkpoint has come since it was sent. The copy that the leader
	// says that it has taken may then never be seen in the log.
	mayBeHidden bool
}

// sending is a request's way to one leader.
type sending struct {
	by, term uint64 // the raft ID of the member that sent it, and its term
	at       time.Time
	// queuedOn names the stream in whose queue it may still be.
	queuedOn string
	// straightTo names the leader, if it is a large record that no voter passes on. A status after beat follows it on that stream.
	straightTo string
	beat       uint64
	taken      bool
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
	urgent := p != nil && p.Change == nil && e.cfg.Urgent(p.Record)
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
	if m == nil || !m.serving || e.nameOf(m.state.Lead) == "" || e.isOnItsWay(&r.sent) {
		return
	}
	if r.proposal != nil && e.followed != 0 && e.followed != m.generation {
		return // It may have been drawn from entries that this generation has lost.
	}
	if r.proposal != nil && r.proposal.Change != nil && m.applied.Term != m.term {
		return // A new leader would drop it, until it has committed an entry.
	}
	leader, sent := e.nameOf(m.state.Lead), sending{by: m.id, term: m.term, at: e.now}
	switch {
	case r.proposal == nil:
		m.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, uint64(id)))
	case m.leads():
		sent.taken = e.considerProposal(e.cfg.Name, r.proposal)
	case r.proposal.Change != nil, r.urgent && len(r.proposal.Record) <= streamRoomBytes:
		e.send(leader, Message{Proposal: r.proposal})
	default:
		sent.queuedOn = e.routeBulk(leader, len(r.proposal.Record))
		if e.isLarge(r.proposal) && e.queued(sent.queuedOn) > streamRoomBytes {
			return // It waits here, where it can still be canceled, or go to a new leader.
		}
		if e.isLarge(r.proposal) && sent.queuedOn == leader {
			sent.straightTo = leader
		}
		e.sendBulk(leader, Message{Proposal: r.proposal})
	}
	r.sent = sent
}

// isOnItsWay reports whether the present leader has a request, or may yet get it.
func (e *Engine) isOnItsWay(s *sending) bool {
	if s.by != e.member.id || s.term != e.member.term {
		return false
	}
	if s.queuedOn != "" {
		if s.at, s.beat = e.now, e.beat; e.queued(s.queuedOn) == 0 {
			s.queuedOn = ""
		}
	}
	return s.taken || e.now.Sub(s.at) < resendTimeouts*e.cfg.Timeout || e.isInTheStream(s)
}

// isInTheStream reports whether a record may still be in the kernel or the network, as nothing that followed it has arrived.
func (e *Engine) isInTheStream(s *sending) bool {
	if s.straightTo == "" || !e.mayOnlyBeLate(s.straightTo) {
		return false
	}
	last := e.peer(s.straightTo).status
	return last != nil && last.YourBeat != 0 && s.beat-last.YourBeat < 1<<32
}

// noteTaken takes the leader's word on the records that it has.
func (e *Engine) noteTaken(from string, s *Status) {
	m := e.member
	if len(s.Taken) == 0 || m == nil || s.Generation != m.generation || s.ID != m.state.Lead || !e.trusts(from) {
		return
	}
	for _, id := range s.Taken {
		if r := e.requests[id]; r != nil && r.sent.term == s.Term && !r.mayBeHidden {
			r.sent.taken, r.sent.queuedOn = true, ""
		}
	}
}

// doubtTaken is called when a checkpoint takes the place of entries.
func (e *Engine) doubtTaken() {
	for _, r := range e.requests {
		if r.sent.by != 0 {
			r.sent.taken, r.mayBeHidden = false, true
		}
	}
}

// considerProposal is the leader's side of a request. It reports whether it has taken a record. What it drops is sent again.
func (e *Engine) considerProposal(from string, p *Proposal) (taken bool) {
	m := e.member
	if !m.leads() || m.roster.Bootstrapping {
		return false
	}
	var refused string
	switch {
	case m.proposed[p.ID] == from:
		taken = true
	case !e.trusts(from) && (p.Change != nil || !e.cfg.ReaderMay(p.Record)):
		refused = from + " is a reader, and only a voter may do this"
	case len(p.Record) > MaxRecordBytes:
		refused = "the record is too large"
	case p.Change != nil:
		refused = e.considerChange(p.ID, *p.Change)
	case e.isLarge(p):
		taken = m.backlog.add(waitingRecord{p, from, e.now})
	default:
		taken = e.propose(from, p)
	}
	if taken && from != e.cfg.Name && len(e.peer(from).taken) < maxTaken {
		e.peer(from).taken = append(e.peer(from).taken, p.ID)
	}
	if refused != "" && from == e.cfg.Name {
		e.finish(Result{ID: p.ID, Refused: refused})
	} else if refused != "" {
		e.send(from, Message{Refusal: &Refusal{p.ID, refused}})
	}
	return taken
}

// propose reports whether it has put a record into the log.
func (e *Engine) propose(from string, p *Proposal) bool {
	m := e.member
	if e.holdsRecordsBack() || m.raft.Propose(recordData(p.ID, p.Record)) != nil {
		return false
	}
	m.proposed[p.ID] = from // so that a second copy does not enter too
	return true
}
