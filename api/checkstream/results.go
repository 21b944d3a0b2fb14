package checkstream

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// Result is what a validator says of one check.
type Result struct {
	ID uint64
	// Answer is zero if there is an Error, which is the one that belay_check would give.
	Answer api.Answer
	Error  *api.Error
	// Held says that the validator has begun to hold the check, with that retry. Exactly one more result follows.
	Held bool
}

// A result is the difference of its ID from that of the result before it in the frame, or from 0, and then one of:
//
//	01 | level | notice      02 | reason      03 | reason      04 | reason      05 | code | message
const (
	valid = iota + 1
	invalid
	retry
	held
	failed
)

// ResultWriter builds a [Results] frame. Its zero value is ready.
type ResultWriter struct {
	// Frame is empty until a result is added.
	Frame  []byte
	lastID uint64
}

// Reset begins another frame in the same memory.
func (w *ResultWriter) Reset() { w.Frame, w.lastID = w.Frame[:0], 0 }

// Add adds a result to the frame.
func (w *ResultWriter) Add(result *Result) {
	b, answer := w.Frame, &result.Answer
	if len(b) == 0 {
		b = append(b, byte(Results))
	}
	b = binary.AppendVarint(b, int64(result.ID-w.lastID)) //nolint:gosec // The difference wraps, and wraps back.
	switch {
	case result.Error != nil:
		b = appendText(binary.AppendVarint(append(b, failed), int64(result.Error.Code)), result.Error.Message)
	case result.Held:
		b = appendText(append(b, held), string(answer.Reason))
	case answer.Verdict == api.Valid:
		b = binary.AppendUvarint(append(b, valid, byte(answer.Level)), uint64(answer.Notice))
	case answer.Verdict == api.Invalid:
		b = appendText(append(b, invalid), string(answer.Reason))
	default:
		b = appendText(append(b, retry), string(answer.Reason))
	}
	w.Frame, w.lastID = b, result.ID
}

// Result reads the next result of a [Results] frame.
func (r *Reader) Result() Result {
	r.lastID += uint64(r.signed()) //nolint:gosec // See Add.
	result := Result{ID: r.lastID}
	switch outcome := r.byte(); outcome {
	case valid:
		level := api.Level(r.byte())
		r.require(level >= api.LocalUnsafe && level <= api.Finalized)
		result.Answer = api.Answer{Verdict: api.Valid, Level: level, Notice: hexutil.Uint64(r.number())}
	case invalid:
		result.Answer = api.Answer{Verdict: api.Invalid, Reason: r.reason()}
	case retry, held:
		result.Answer, result.Held = api.Answer{Verdict: api.Retry, Reason: r.reason()}, outcome == held
	case failed:
		result.Error = &api.Error{Code: int(r.signed()), Message: string(r.text())}
	default:
		r.require(false)
	}
	return result
}

// usualReasons are read without an allocation.
var usualReasons = []api.Reason{
	api.ReasonBelowLevel, api.ReasonNotSeen, api.ReasonNoSuchLog, api.ReasonUnconfirmed, api.ReasonNoQuorum, api.ReasonHalted,
	api.ReasonTooYoung,
}

func (r *Reader) reason() api.Reason {
	text := r.text()
	for _, usual := range usualReasons {
		if string(text) == string(usual) {
			return usual
		}
	}
	return api.Reason(text)
}

// AppendOverloaded writes a frame that answers all the checks of another with retry, for [api.ReasonOverloaded].
func AppendOverloaded(b []byte, refused Span) []byte {
	return appendSpan(append(b, byte(Overloaded)), refused)
}

// AppendPong writes the reply to a [Ping]. It says what [api.Node.Ready] does.
func AppendPong(b []byte, ready bool) []byte { return appendFlag(append(b, byte(Pong)), ready) }

// Ready reads the body of a [Pong] frame.
func (r *Reader) Ready() bool { return r.flag() }
