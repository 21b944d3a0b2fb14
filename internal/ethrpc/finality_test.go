package ethrpc

import (
	"context"
	"fmt"
	"testing"
)

func TestOnlyANodeThatSaysSoHasNothingFinal(t *testing.T) {
	for err, want := range map[error]bool{
		ErrNotFound: true,
		&refusal{Code: -32000, Message: "header not found"}:          true,
		&refusal{Code: -32000, Message: "finalized block not found"}: true,
		&refusal{Code: -39001, Message: "Unknown block"}:             true,
		&refusal{Code: -32005, Message: "rate limit exceeded"}:       false,
		&refusal{Code: -32603, Message: "internal error"}:            false,
		&refusal{Code: 404, Message: "block not found"}:              false,
		fmt.Errorf("%w: its hash is not its own", ErrBadReply):       false,
		context.DeadlineExceeded:                                     false,
	} {
		if NothingFinal(err) != want {
			t.Errorf("%v: want %v", err, want)
		}
	}
}
