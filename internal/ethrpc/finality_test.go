package ethrpc

import (
	"context"
	"fmt"
	"testing"
)

func TestOnlyANodeThatSaysSoHasNothingFinal(t *testing.T) {
	for err, want := range map[error]bool{
		ErrNotFound: true,
		&refusal{-32000, "finalized block not found"}:          true,
		&refusal{-39001, "Unknown block"}:                      true,
		&refusal{-32005, "rate limit exceeded"}:                false,
		&refusal{-32603, "internal error"}:                     false,
		&refusal{404, "block not found"}:                       false,
		fmt.Errorf("%w: its hash is not its own", ErrBadReply): false,
		context.DeadlineExceeded:                               false,
	} {
		if NothingFinal(err) != want {
			t.Errorf("%v: want %v", err, want)
		}
	}
}
