package client

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Checks are written by hand, because reflection would be most of the client's
// cost: see journal/front-door.md. All other methods use encoding/json.

var bodies = sync.Pool{New: func() any { return new([]byte) }}

// encodeChecks writes a batch, with each call's index as its ID, into one of bodies.
func encodeChecks(calls []*call) *[]byte {
	body := bodies.Get().(*[]byte)
	b := append((*body)[:0], '[')
	for i, call := range calls {
		b = strconv.AppendInt(append(b, `{"jsonrpc":"2.0","id":`...), int64(i), 10)
		b = appendCheck(append(b, `,"method":"belay_check","params":[`...), &call.check)
		b = append(b, "]},"...)
	}
	b[len(b)-1] = ']'
	*body = b
	return body
}

func appendCheck(b []byte, check *api.Check) []byte {
	b = append(b, '{')
	if len(check.Messages) > 0 {
		b = append(b, `"messages":[`...)
		for i := range check.Messages {
			b = append(appendMessage(b, &check.Messages[i]), ',')
		}
		b = append(b[:len(b)-1], "],"...)
	}
	if len(check.AccessList) > 0 {
		b = append(b, `"accessList":[`...)
		for i := range check.AccessList {
			b = append(appendBytes(b, check.AccessList[i][:]), ',')
		}
		b = append(b[:len(b)-1], "],"...)
	}
	b = append(append(b, `"minLevel":"`...), check.MinLevel.String()...)
	b = append(b, `","executing":{`...)
	if chain := &check.Executing.ChainID; *chain != (message.ChainID{}) {
		b = append(appendChainID(append(b, `"chainID":`...), chain), ',')
	}
	b = appendQuantity(append(b, `"timestamp":`...), uint64(check.Executing.Timestamp))
	if timeout := check.Executing.Timeout; timeout != 0 {
		b = appendQuantity(append(b, `,"timeout":`...), uint64(timeout))
	}
	return append(b, "}}"...)
}

func appendMessage(b []byte, m *message.Message) []byte {
	id := &m.Identifier
	b = appendBytes(append(b, `{"identifier":{"origin":`...), id.Origin[:])
	b = appendQuantity(append(b, `,"blockNumber":`...), id.BlockNumber)
	b = appendQuantity(append(b, `,"logIndex":`...), uint64(id.LogIndex))
	b = appendQuantity(append(b, `,"timestamp":`...), id.Timestamp)
	b = appendChainID(append(b, `,"chainID":`...), &id.ChainID)
	b = appendBytes(append(b, `},"payloadHash":`...), m.PayloadHash[:])
	return append(b, '}')
}

func appendBytes(b, data []byte) []byte {
	return append(hex.AppendEncode(append(b, `"0x`...), data), '"')
}

func appendQuantity(b []byte, n uint64) []byte {
	return append(strconv.AppendUint(append(b, `"0x`...), n, 16), '"')
}

func appendChainID(b []byte, id *message.ChainID) []byte {
	if n, small := id.Uint64(); small {
		return appendQuantity(b, n)
	}
	text, _ := id.MarshalText() // It cannot fail.
	return append(append(append(b, '"'), text...), '"')
}

// response is a JSON-RPC response.
type response struct {
	ID     *int            `json:"id"`
	Result json.RawMessage `json:"result"`
	Error  *api.Error      `json:"error"`
}

const maxMemoized = 256

var errBadReply = errors.New("belay: a validator's reply makes no sense")

// answerMemo decodes answers. Only a handful differ between two notices, so it
// remembers them by their text.
type answerMemo struct {
	mu    sync.Mutex
	known map[string]api.Answer
}

// decode reads the reply to a batch of len(said) checks.
func (m *answerMemo) decode(reply []byte, said []outcome) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.decodeUsual(reply, said) {
		return nil
	}
	var responses []response
	if json.Unmarshal(reply, &responses) != nil || len(responses) != len(said) {
		return fmt.Errorf("%w: %.200s", errBadReply, reply)
	}
	clear(said)
	for _, r := range responses {
		if r.ID == nil || *r.ID < 0 || *r.ID >= len(said) || said[*r.ID] != (outcome{}) {
			return fmt.Errorf("%w: wrong ID", errBadReply)
		}
		if r.Error != nil {
			said[*r.ID] = outcome{unanswered, r.Error}
		} else if answer, ok := m.answer(r.Result); ok {
			said[*r.ID] = outcome{answer, nil}
		} else {
			return fmt.Errorf("%w: %.200s", errBadReply, r.Result)
		}
	}
	return nil
}

// decodeUsual reads a reply with no errors, laid out as a validator writes it.
func (m *answerMemo) decodeUsual(reply []byte, said []outcome) bool {
	var scratch [64]byte
	for i, opening := 0, "["; i < len(said); i, opening = i+1, "}," {
		prefix := append(append(scratch[:0], opening...), `{"jsonrpc":"2.0","id":`...)
		prefix = append(strconv.AppendInt(prefix, int64(i), 10), `,"result":`...)
		rest, ok := bytes.CutPrefix(reply, prefix)
		if !ok {
			return false
		}
		end := bytes.IndexByte(rest, '}') + 1
		if said[i].answer, ok = m.answer(rest[:end]); !ok {
			return false
		}
		reply = rest[end:]
	}
	return string(reply) == "}]"
}

func (m *answerMemo) answer(text []byte) (api.Answer, bool) {
	if answer, ok := m.known[string(text)]; ok {
		return answer, true
	}
	var answer api.Answer
	if json.Unmarshal(text, &answer) != nil {
		return answer, false
	}
	refusal := answer.Verdict == api.Invalid || answer.Verdict == api.Retry
	if !refusal && (answer.Verdict != api.Valid || answer.Level == 0) {
		return answer, false
	}
	if m.known == nil || len(m.known) == maxMemoized {
		m.known = map[string]api.Answer{}
	}
	m.known[string(text)] = answer
	return answer, true
}
