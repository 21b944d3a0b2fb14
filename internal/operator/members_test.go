package operator

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/raftlog"
)

func TestAChangeOfMembersThatMayHaveBeenMadeIsNotCalledRefused(t *testing.T) {
	for cause, want := range map[error]int{
		fmt.Errorf("%w: %w", raftlog.ErrUnfinished, context.DeadlineExceeded): api.CodeInternal,
		raftlog.ErrRefused: api.CodeRefused,
	} {
		if got, ok := errors.AsType[*api.Error](failedChange(cause)); !ok || got.Code != want {
			t.Errorf("%v gives %+v", cause, got)
		}
	}
}
