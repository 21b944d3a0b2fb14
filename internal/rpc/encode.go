package rpc

import (
	"encoding/json"
	"strconv"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/opstack"
)

// null is a result that says nothing, and the ID of a call whose own cannot be read.
var null = []byte("null")

func appendOpening(b, id []byte) []byte {
	return append(append(b, `{"jsonrpc":"2.0","id":`...), id...)
}

func appendResult(b, id, result []byte) []byte {
	return append(append(append(appendOpening(b, id), `,"result":`...), result...), '}')
}

func appendError(b, id []byte, refusal *api.Error) []byte {
	text, _ := json.Marshal(refusal) // A number and a string cannot fail.
	return append(append(append(appendOpening(b, id), `,"error":`...), text...), '}')
}

// appendAnswer relies on verdicts, levels and reasons needing no escapes.
func appendAnswer(b, id []byte, dialect dialect, answer api.Answer) []byte {
	switch {
	case dialect == belayCheck && answer == check.Panicked:
		return appendError(b, id, errPanicked)
	case dialect == belayCheck && answer.Verdict == api.Valid:
		b = append(appendOpening(b, id), `,"result":{"verdict":"valid","level":"`...)
		b = append(append(b, answer.Level.String()...), `","notice":"0x`...)
		b = strconv.AppendUint(b, uint64(answer.Notice), 16)
	case dialect == belayCheck:
		b = append(append(appendOpening(b, id), `,"result":{"verdict":"`...), answer.Verdict...)
		b = append(append(b, `","reason":"`...), answer.Reason...)
	case answer.Verdict == api.Valid:
		return appendResult(b, id, null)
	default:
		b = strconv.AppendInt(append(appendOpening(b, id), `,"error":{"code":`...), opstack.Code(answer), 10)
		b = opstack.AppendMessage(append(b, `,"message":"`...), answer)
	}
	return append(b, `"}}`...)
}
