// Package opstack translates a check between the OP Stack's terms and Belay's, for validators and agents alike.
package opstack

import (
	"time"

	"github.com/meridian-network/belay/api"
)

// Level translates a safety level. An unknown one gives the zero level.
func Level(name string) (level api.Level, posted bool) {
	switch name {
	case "unsafe":
		return api.LocalUnsafe, false
	case "cross-unsafe":
		return api.CrossUnsafe, false
	case "local-safe":
		return api.LocalUnsafe, true
	case "safe":
		return api.CrossSafe, false
	case "finalized":
		return api.Finalized, false
	}
	return 0, false
}

// Code is the error code for an answer that is not valid. Retries share one, because op-reth drops the
// transaction on most other codes. On that of a halt it stops all messages, so a halt of only the source must not give it.
func Code(answer api.Answer) int64 {
	switch {
	case answer.HaltedAltogether:
		return api.CodeHalted
	case answer.Reason == api.ReasonUnknownChain:
		return api.CodeUnknownChain
	case answer.Verdict != api.Invalid:
		return api.CodeRetry
	case answer.Reason == api.ReasonMalformed:
		return api.CodeMalformed
	}
	return api.CodeInvalid
}

// AppendMessage appends the text of that error, which needs no escapes in JSON. A stock pool passes it on to the
// transaction's sender, and keeps nothing. So for a message that is too young it says when to try again.
func AppendMessage(b []byte, answer api.Answer) []byte {
	b = append(append(append(b, answer.Verdict...), ": "...), answer.Reason...)
	if answer.OldEnoughAt == 0 {
		return b
	}
	b = append(b, "; this route has a least age, so send the transaction again after "...)
	return time.Unix(int64(answer.OldEnoughAt), 0).UTC().AppendFormat(b, time.RFC3339)
}
