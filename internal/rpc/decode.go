package rpc

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/jsondepth"
	"github.com/meridian-network/belay/internal/base/jsonerror"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/opstack"
	"github.com/meridian-network/belay/message"
)

// Params are a call's parameters, which are given by position.
type Params struct {
	text   json.RawMessage
	chains *chainReader
}

// ParamsOf returns parameters that may give a chain only by its ID.
func ParamsOf(text []byte) Params { return Params{text, onlyIDs} }

// Decode reads the parameters into targets. The first required of them must be
// there and not null. An object may have only its target's fields. A chain may be given by its name.
// The error is ready to be returned by a [Method].
func (p Params) Decode(required int, targets ...any) error {
	return p.decodeBy(p.decodeStrictly, required, targets...)
}

func (p Params) decodeStrictly(value []byte, target any) error {
	if raw, isRaw := target.(*json.RawMessage); isRaw {
		*raw = value // It has been checked, and is a copy.
		return nil
	}
	if value[0] != '{' {
		err := json.Unmarshal(value, target)
		if mayBeName := isChain(target) && value[0] == '"'; err == nil || !mayBeName {
			return err
		}
	}
	return decodeWith(p.chains.options, value, target)
}

func (p Params) decodeBy(unmarshal func([]byte, any) error, required int, targets ...any) error {
	values, fits := []json.RawMessage(nil), true
	if len(p.text) > 0 && !bytes.Equal(p.text, null) {
		values, fits = elements(p.text, len(targets))
	}
	if !fits || len(values) < required {
		return malformed("params must be an array: the method takes %d, and needs %d of them", len(targets), required)
	}
	for i, value := range values {
		if i < required && bytes.Equal(value, null) {
			return malformed("parameter %d is null", i)
		}
		if err := unmarshal(value, targets[i]); err != nil {
			return malformed("parameter %d: %.200v", i, jsonerror.Plain(err))
		}
	}
	return nil
}

// elements splits valid JSON that should be an array of at most limit values. It
// stops at the limit, because a body of [0,0,0,...] would take 16 times its size.
func elements(array []byte, limit int) (values []json.RawMessage, fits bool) {
	decoder := jsonv1.NewDecoder(bytes.NewReader(array))
	if opening, _ := decoder.Token(); opening != jsonv1.Delim('[') {
		return nil, false
	}
	for decoder.More() {
		var value json.RawMessage
		if len(values) == limit || decoder.Decode(&value) != nil {
			return nil, false
		}
		values = append(values, value)
	}
	return values, true
}

func malformed(format string, args ...any) *api.Error {
	return &api.Error{Code: api.CodeMalformed, Message: fmt.Sprintf(format, args...)}
}

var (
	errNotJSON  = &api.Error{Code: api.CodeNotJSON, Message: "the request is not JSON"}
	errTooDeep  = &api.Error{Code: api.CodeBadRequest, Message: jsondepth.ErrTooDeep.Error()}
	errBadBatch = &api.Error{Code: api.CodeBadRequest, Message: fmt.Sprintf("a batch must have 1 to %d calls", maxBatchCalls)}
	errBadCall  = &api.Error{Code: api.CodeBadRequest, Message: `a call needs "jsonrpc": "2.0", a method, and a short string or a number as its id`}
)

// maxIDBytes bounds what a reply echoes.
const maxIDBytes = 256

// decode reads any body. It defines what a request means: scan is only a shortcut.
func (x *exchange) decode() {
	body := bytes.TrimSpace(x.body)
	switch {
	case jsondepth.Check(body) != nil:
		x.calls = append(x.calls, call{id: null, err: errTooDeep})
	case !jsonv1.Valid(x.body):
		x.calls = append(x.calls, call{id: null, err: errNotJSON})
	case body[0] != '[':
		x.decodeCall(body)
	default:
		calls, _ := elements(body, maxBatchCalls)
		if x.batch = len(calls) > 0; !x.batch {
			x.calls = append(x.calls, call{id: null, err: errBadBatch})
		}
		for _, text := range calls {
			x.decodeCall(text)
		}
	}
}

func (x *exchange) decodeCall(text []byte) {
	var c struct {
		JSONRPC, Method string
		ID, Params      json.RawMessage
	}
	err := jsonv1.Unmarshal(text, &c)
	usableID := c.ID == nil || len(c.ID) <= maxIDBytes && !bytes.ContainsAny(c.ID[:1], "{[tf")
	if err != nil || c.JSONRPC != "2.0" || c.Method == "" || !usableID {
		if !usableID || c.ID == nil {
			c.ID = null
		}
		x.calls = append(x.calls, call{id: c.ID, err: errBadCall})
		return
	}
	if x.server.methods[c.Method].changes {
		if err := checkEnvelope(text); err != nil {
			x.calls = append(x.calls, call{id: c.ID, err: err})
			return
		}
	}
	dialect := dialectOf(c.Method)
	if dialect == notACheck {
		x.calls = append(x.calls, call{id: c.ID, method: c.Method, params: c.Params})
	} else if err := x.decodeCheck(c.ID, dialect, ParamsOf(c.Params)); err != nil {
		x.calls = append(x.calls, call{id: c.ID, err: x.server.refusal(c.Method, err)})
	}
}

// checkJSON is [api.Check] with pointers, so that a missing field is not taken
// for zero and answered invalid.
type checkJSON struct {
	Messages   []wholeMessage
	AccessList []wholeHash
	MinLevel   api.Level
	Wait       milliseconds
	Executing  struct {
		ChainID   *message.ChainID
		Timestamp *hexutil.Uint64
		Timeout   hexutil.Uint64
	}
}

// milliseconds is written as a JSON number, or as a quantity.
type milliseconds uint64

func (m *milliseconds) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return (*hexutil.Uint64)(m).UnmarshalJSON(text)
	}
	return json.Unmarshal(text, (*uint64)(m))
}

// wholeMessage and wholeHash end the decoding of a list at its first bad or null
// element, before a list of tiny ones has taken much memory.
type (
	wholeMessage message.Message
	wholeHash    common.Hash
)

func (m *wholeMessage) UnmarshalJSON(text []byte) error {
	var fields struct {
		Identifier  *message.Identifier
		PayloadHash *common.Hash
	}
	if err := json.Unmarshal(text, &fields); err != nil || fields.Identifier == nil || fields.PayloadHash == nil {
		return cmp.Or[error](err, malformed("a message needs an identifier and a payloadHash"))
	}
	*m = wholeMessage{*fields.Identifier, *fields.PayloadHash}
	return nil
}

func (h *wholeHash) UnmarshalJSON(text []byte) error {
	return hexutil.UnmarshalFixedText("an access list's entry", bytes.Trim(text, `"`), h[:])
}

// decodeCheck ignores unknown fields. A check changes nothing, and OP Stack clients may send more than Belay needs.
func (x *exchange) decodeCheck(id []byte, dialect dialect, params Params) error {
	var asked checkJSON
	var q check.Question
	var err error
	if dialect == belayCheck {
		err = params.decodeBy(json.Unmarshal, 1, &asked)
		q.MinLevel, q.Wait = asked.MinLevel, check.WaitOf(uint64(asked.Wait))
	} else {
		var safety string
		err = params.decodeBy(json.Unmarshal, 3, &asked.AccessList, &safety, &asked.Executing)
		q.MinLevel, q.Posted = opstack.Level(safety)
	}
	switch {
	case err != nil:
		return err
	case q.MinLevel == 0:
		return errNoLevel
	case asked.Executing.Timestamp == nil:
		return malformed("a check needs an executing timestamp")
	case asked.Executing.ChainID == nil:
	case *asked.Executing.ChainID == message.ChainID{}:
		x.calls = append(x.calls, call{id: id, dialect: dialect, malformed: true, onChainZero: true})
		return nil
	default:
		q.Executing.ChainID = *asked.Executing.ChainID
	}
	q.Executing.Timestamp, q.Executing.Timeout = *asked.Executing.Timestamp, asked.Executing.Timeout
	firstClaim := len(x.checks.Claims)
	for _, m := range asked.Messages {
		x.checks.Claims = append(x.checks.Claims, message.Message(m).Claim())
	}
	x.entries = x.entries[:0]
	for _, entry := range asked.AccessList {
		x.entries = append(x.entries, common.Hash(entry))
	}
	x.addCheck(id, dialect, &q, firstClaim)
	return nil
}
