package rpc

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/opstack"
	"github.com/meridian-network/belay/message"
)

// scan reads a body that holds nothing but plainly written checks, in one pass
// and without allocating. At anything else it gives up, and leaves the verdict
// to decode. FuzzScan holds the two to the same meaning.
func (x *exchange) scan() bool {
	s := scanner{text: x.body}
	if x.batch = s.peek() == '['; x.batch {
		for more := s.open('[', ']'); more; more = s.next(']') {
			s.require(len(x.calls) < maxBatchCalls)
			x.scanCall(&s)
			if len(x.calls)%callsPerYield == 0 {
				x.turn.Yield()
			}
		}
	} else {
		x.scanCall(&s)
	}
	s.peek()
	if s.failed || s.at != len(s.text) || len(x.calls) == 0 {
		return false
	}
	x.completeClaims(x.turn)
	return true
}

func (x *exchange) scanCall(s *scanner) {
	var (
		seen       fields
		id         []byte
		dialect    dialect
		q          check.Question
		firstClaim = len(x.checks.Claims)
	)
	x.entries = x.entries[:0]
	for more := s.open('{', '}'); more; more = s.next('}') {
		switch string(s.key()) {
		case "jsonrpc":
			seen.add(s, 0)
			s.require(string(s.string()) == "2.0")
		case "id":
			seen.add(s, 1)
			id = s.id()
		case "method":
			seen.add(s, 2)
			dialect = dialectOf(string(s.string()))
		case "params":
			seen.add(s, 3)
			x.scanParams(s, dialect, &q)
		default:
			s.fail()
		}
	}
	s.require(seen.haveFirst(4) && q.MinLevel != 0)
	x.addCheck(id, dialect, &q, firstClaim)
}

func (x *exchange) scanParams(s *scanner, dialect dialect, q *check.Question) {
	s.expect('[')
	switch dialect {
	case belayCheck:
		x.scanCheck(s, q)
	case opStackCheck:
		x.scanEntries(s)
		s.expect(',')
		q.MinLevel, q.Posted = opstack.Level(string(s.string()))
		s.expect(',')
		scanExecuting(s, &q.Executing)
	case notACheck:
		s.fail()
	}
	s.expect(']')
}

func (x *exchange) scanCheck(s *scanner, q *check.Question) {
	var seen fields
	for more := s.open('{', '}'); more; more = s.next('}') {
		switch string(s.key()) {
		case "executing":
			seen.add(s, 0)
			scanExecuting(s, &q.Executing)
		case "minLevel":
			seen.add(s, 1)
			s.require(q.MinLevel.UnmarshalText(s.string()) == nil)
		case "accessList":
			seen.add(s, 2)
			x.scanEntries(s)
		case "messages":
			seen.add(s, 3)
			for more := s.open('[', ']'); more; more = s.next(']') {
				m := scanMessage(s)
				x.addMessage(&m)
				x.yieldAfter(len(x.checks.Claims))
			}
		case "wait":
			seen.add(s, 4)
			q.Wait = check.WaitOf(s.quantity())
		default:
			s.fail()
		}
	}
	s.require(seen.haveFirst(2))
}

func (x *exchange) scanEntries(s *scanner) {
	for more := s.open('[', ']'); more; more = s.next(']') {
		x.entries = append(x.entries, common.Hash{})
		s.bytes(x.entries[len(x.entries)-1][:])
		x.yieldAfter(len(x.entries))
	}
}

// stride is how many messages are read, or hashed, between two chances to yield. callsPerYield is the same for calls.
const stride, callsPerYield = 256, 8

func (x *exchange) yieldAfter(count int) {
	if count%stride == 0 {
		x.turn.Yield()
	}
}

func scanExecuting(s *scanner, executing *api.Executing) {
	var seen fields
	for more := s.open('{', '}'); more; more = s.next('}') {
		switch string(s.key()) {
		case "timestamp":
			seen.add(s, 0)
			executing.Timestamp = hexutil.Uint64(s.quantity())
		case "timeout":
			seen.add(s, 1)
			executing.Timeout = hexutil.Uint64(s.quantity())
		case "chainID":
			seen.add(s, 2)
			executing.ChainID = s.chainID()
			s.require(executing.ChainID != message.ChainID{})
		default:
			s.fail()
		}
	}
	s.require(seen.haveFirst(1))
}

func scanMessage(s *scanner) (m message.Message) {
	var seen fields
	for more := s.open('{', '}'); more; more = s.next('}') {
		switch string(s.key()) {
		case "identifier":
			seen.add(s, 0)
			scanIdentifier(s, &m.Identifier)
		case "payloadHash":
			seen.add(s, 1)
			s.bytes(m.PayloadHash[:])
		default:
			s.fail()
		}
	}
	s.require(seen.haveFirst(2))
	return m
}

func scanIdentifier(s *scanner, id *message.Identifier) {
	var seen fields
	for more := s.open('{', '}'); more; more = s.next('}') {
		switch string(s.key()) {
		case "origin":
			seen.add(s, 0)
			s.bytes(id.Origin[:])
		case "blockNumber":
			seen.add(s, 1)
			id.BlockNumber = s.quantity()
		case "logIndex":
			seen.add(s, 2)
			index := s.quantity()
			s.require(index <= math.MaxUint32)
			id.LogIndex = uint32(index)
		case "timestamp":
			seen.add(s, 3)
			id.Timestamp = s.quantity()
		case "chainID":
			seen.add(s, 4)
			id.ChainID = s.chainID()
		default:
			s.fail()
		}
	}
	s.require(seen.haveFirst(5))
}

// fields is the set of an object's fields that have been read. The required ones are numbered first.
type fields uint8

func (f *fields) add(s *scanner, field int) {
	s.require(*f&(1<<field) == 0)
	*f |= 1 << field
}

func (f fields) haveFirst(n int) bool { return ^f&(1<<n-1) == 0 }
