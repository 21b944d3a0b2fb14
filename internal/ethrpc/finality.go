package ethrpc

import (
	"errors"
	"strings"
)

// codeUnknownBlock is the standard error for a tag that names no block yet.
const codeUnknownBlock = -39001

// NothingFinal reports whether an error says that the node has no block with the finalized tag, or the safe one.
// Any other, such as a rate limit, says nothing.
func NothingFinal(err error) bool {
	if errors.Is(err, ErrThrottled) {
		return false
	}
	if refused, is := errors.AsType[*refusal](err); is && refused.Code < 0 && refused.Code != codeNoSuchMethod {
		text := strings.ToLower(refused.Message)
		return refused.Code == codeUnknownBlock || strings.Contains(text, "block not found") ||
			strings.Contains(text, "header not found") || strings.Contains(text, "unknown block")
	}
	return errors.Is(err, ErrNotFound)
}
