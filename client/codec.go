package client

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Checks have their own encoder, because reflection would be most of the client's
// cost: see journal/front-door.md. All other methods use encoding/json.

var bodies = sync.Pool{New: func() any { return new([]byte) }}

// encodeChecks writes a batch, with IDs that count up from firstID, into one of bodies.
func encodeChecks(calls []*call, firstID int, wait func(*call) time.Duration) *[]byte {
	body := bodies.Get().(*[]byte)
	b := append((*body)[:0], '[')
	for i, call := range calls {
		b = strconv.AppendInt(append(b, `{"jsonrpc":"2.0","id":`...), int64(firstID+i), 10)
		b = appendCheck(append(b, `,"method":"belay_check","params":[`...), &call.check, uint64(wait(call).Milliseconds()))
		b = append(b, "]},"...)
	}
	b[len(b)-1] = ']'
	*body = b
	return body
}

func appendCheck(b []byte, check *api.Check, waitMS uint64) []byte {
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
	b = append(b, '}')
	if waitMS != 0 {
		b = appendQuantity(append(b, `,"wait":`...), waitMS)
	}
	return append(b, '}')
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

// answered is a check's ID, and what came of it.
type answered struct {
	id int
	outcome
}

// decode reads the reply to a batch of len(said) checks, whose IDs are their indexes.
func (m *answerMemo) decode(reply []byte, said []outcome) error {
	responses, err := m.decodeAny(reply)
	if err != nil || len(responses) != len(said) {
		return fmt.Errorf("%w: %.200s", errBadReply, reply)
	}
	for _, r := range responses {
		if r.id < 0 || r.id >= len(said) || said[r.id] != (outcome{}) {
			return fmt.Errorf("%w: wrong ID", errBadReply)
		}
		said[r.id] = r.outcome
	}
	return nil
}

// decodeAny reads an array of responses to checks.
func (m *answerMemo) decodeAny(reply []byte) ([]answered, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if all, ok := m.decodeUsual(reply); ok {
		return all, nil
	}
	var responses []response
	if json.Unmarshal(reply, &responses) != nil {
		return nil, errBadReply
	}
	all := make([]answered, len(responses))
	for i, r := range responses {
		switch answer, ok := m.answer(r.Result); {
		case r.ID != nil && r.Error != nil:
			all[i] = answered{*r.ID, outcome{unanswered, r.Error}}
		case r.ID != nil && ok:
			all[i] = answered{*r.ID, outcome{answer, nil}}
		default:
			return nil, errBadReply
		}
	}
	return all, nil
}

// decodeUsual reads a reply with no errors, laid out as a validator writes it.
func (m *answerMemo) decodeUsual(reply []byte) ([]answered, bool) {
	const leastResponseBytes = 72
	all := make([]answered, 0, len(reply)/leastResponseBytes)
	for opening := `[{"jsonrpc":"2.0","id":`; string(reply) != "}]" || len(all) == 0; opening = `},{"jsonrpc":"2.0","id":` {
		rest, opened := bytes.CutPrefix(reply, []byte(opening))
		digits, rest, _ := bytes.Cut(rest, []byte(`,"result":`))
		id, err := strconv.Atoi(string(digits))
		if !opened || err != nil || digits[0] < '1' && len(digits) > 1 {
			return nil, false
		}
		end := bytes.IndexByte(rest, '}') + 1
		answer, ok := m.answer(rest[:end])
		if !ok {
			return nil, false
		}
		all, reply = append(all, answered{id, outcome{answer: answer}}), rest[end:]
	}
	return all, true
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
