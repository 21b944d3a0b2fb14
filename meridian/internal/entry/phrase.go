package entry

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/question"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/message"
)

// outline is a question whose logs have been drawn, but not hashed.
type outline struct {
	kind      kind
	level     api.Level
	timestamp uint64
	// size counts its messages, and oddAt is the place of the one that is of its kind.
	size, oddAt int
}

// phrasing holds a drawer's outlines, so that all their logs can be hashed together.
type phrasing struct {
	outlines []outline
	// logs has those of all the outlines, end to end.
	logs []drawn
	// The rest is scratch space. listed has the places of the messages that go in access lists.
	messages, coldMessages []message.Message
	claims, coldClaims     []message.Claim
	coldLogs               []traffic.Log
	listed                 []int
}

// Most checks have one message. Such a question is allocated together with its message, or its access list.
type (
	withMessage struct {
		question.Question
		only [1]message.Message
	}
	withAccessList struct {
		question.Question
		only [2]common.Hash
	}
)

// newQuestion returns a question whose check has room for one message, in one form or the other.
func newQuestion(byAccessList bool) *question.Question {
	if byAccessList {
		q := new(withAccessList)
		q.Check.AccessList = q.only[:0]
		return &q.Question
	}
	q := new(withMessage)
	q.Check.Messages = q.only[:0]
	return &q.Question
}

// phraseAll turns the outlines into questions, and forgets them. Half are asked by access list.
func (d *drawer) phraseAll() []*question.Question {
	questions := make([]*question.Question, len(d.outlines))
	d.hashMessages()
	d.listed = d.listed[:0]
	first := 0
	for i, o := range d.outlines {
		messages, byAccessList := d.messages[first:][:o.size], o.kind == malformed || d.random.IntN(2) == 0
		q := newQuestion(byAccessList)
		d.phrase(q, o, d.logs[first:], messages)
		if byAccessList {
			for k := range messages {
				d.listed = append(d.listed, first+k)
			}
		} else {
			q.Check.Messages = append(q.Check.Messages, messages...)
		}
		questions[i], first = q, first+o.size
	}
	d.addAccessLists(questions)
	d.outlines, d.logs = d.outlines[:0], d.logs[:0]
	return questions
}

// addAccessLists completes the questions that were given no messages.
func (d *drawer) addAccessLists(questions []*question.Question) {
	d.hashClaims()
	claims := d.claims
	for i, o := range d.outlines {
		if q := questions[i]; q.Check.Messages == nil {
			q.Check.AccessList, claims = message.AppendAccessList(q.Check.AccessList, claims[:o.size]...), claims[o.size:]
		}
		if o.kind == malformed {
			d.mangle(questions[i])
		}
	}
}

// phrase fills in all of a question but the check's messages. If one of those is to be forged, it changes it.
func (d *drawer) phrase(q *question.Question, o outline, logs []drawn, messages []message.Message) {
	check, record := &q.Check, &q.Record
	check.MinLevel, check.Executing.Timestamp, check.Executing.Timeout = o.level, hexutil.Uint64(o.timestamp), timeoutSeconds
	record.MinLevel, record.Chain, record.Timestamp, record.Timeout = o.level, history.NoChain, o.timestamp, timeoutSeconds
	if d.random.Float64() >= anonymousShare {
		record.Chain = d.pick(d.chains)
		check.Executing.ChainID = d.plan.Chains[record.Chain].ID
	}
	q.MakeRoom(o.size)
	for i := range messages {
		record.Messages[i] = d.plan.Recorded(logs[i].Log)
	}
	if o.kind == forged {
		record.Messages[o.oddAt] = d.forgeRecorded(&messages[o.oddAt], logs[o.oddAt].Log)
		logs[o.oddAt].known = nil
	}
}

// forgeRecorded forges a log's message, and returns it as the judge sees it. The tag is the log's, unless the bytes of
// the origin or the payload hash have changed.
func (d *drawer) forgeRecorded(m *message.Message, log traffic.Log) history.Message {
	genuine := history.TagOf(m.Identifier.Origin, m.PayloadHash)
	chain := d.forge(m, log.Chain)
	recorded := history.MessageOf(chain, *m)
	recorded.Tag ^= genuine ^ log.Tag()
	return recorded
}

// forge makes one part of a chain's message wrong, and returns the chain that it then names.
func (d *drawer) forge(m *message.Message, chain int) int {
	id := &m.Identifier
	switch d.random.IntN(8) {
	case 0:
		id.Origin[d.random.IntN(len(id.Origin))] ^= 1
	case 1:
		id.Timestamp--
	case 2:
		id.LogIndex = math.MaxUint32 - id.LogIndex
	case 3:
		id.ChainID[0] = 1 // right in its low 64 bits
		return history.NoChain
	default:
		m.PayloadHash[d.random.IntN(len(m.PayloadHash))] ^= 1
	}
	return chain
}

// mangle makes a question's access list break the format.
func (d *drawer) mangle(q *question.Question) {
	entries := q.Check.AccessList
	last := len(entries) - 1
	switch d.random.IntN(4) {
	case 0:
		entries = entries[:last] // no checksum
	case 1:
		entries[last][0] = 0x04 // an unknown type
	case 2:
		entries[last-1][2] = 1 // a reserved byte
	default:
		entries[last-1], entries[last] = entries[last], entries[last-1]
	}
	q.Check.AccessList = entries
	q.Record.Messages, q.Record.Malformed = nil, true
}
