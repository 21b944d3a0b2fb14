package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/crashpoint"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/admit"
	"github.com/meridian-network/belay/internal/safety"
)

// ChangeTimeout bounds an operator's change, which may have to outlast an election.
const ChangeTimeout = 5 * time.Second

// ErrOutcomeUnknown is the answer to a change that may have been made.
var ErrOutcomeUnknown = &api.Error{Code: api.CodeRetry, Message: "no quorum acknowledged the change; it may yet take effect, and is safe to repeat"}

// Act says who makes a change, and why, as of now. The name is shown without quotes, so it loses any
// character that could begin a line, or steer a terminal.
func Act(by, reason string) safety.Act {
	by = strings.Map(func(r rune) rune {
		if !unicode.IsGraphic(r) {
			return '?'
		}
		return r
	}, by)
	return safety.Act{By: cmp.Or(by, "admin"), Reason: reason, UnixMilli: uint64(time.Now().UnixMilli())}
}

// Change makes an operator's change, and returns a confirmed snapshot that holds it.
func (a *Access) Change(ctx context.Context, record safety.Record) (*cluster.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, ChangeTimeout)
	defer cancel()
	snapshot, err := a.Read(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := snapshot.Apply(record); errors.Is(err, safety.ErrNoNews) {
		return snapshot, nil
	} else if err != nil {
		return nil, rpc.Refused("%v", err)
	}
	if err := a.Propose(ctx, record); err != nil {
		return nil, err
	}
	crashpoint.Reach("mid-halt")
	a.AwaitCopy(ctx)
	if snapshot, err = a.Read(ctx); err != nil {
		return nil, ErrOutcomeUnknown
	}
	// The change is in force exactly if making it again would be no news. If it is not, it may still have been for a while.
	if _, err := snapshot.Apply(record); !errors.Is(err, safety.ErrNoNews) {
		text := fmt.Sprintf("another change came first, or has since replaced this one: %v", err)
		return nil, &api.Error{Code: api.CodeRetry, Message: text}
	}
	return snapshot, nil
}

// Propose appends a record for a caller, and returns once the core has taken or refused it.
func (a *Access) Propose(ctx context.Context, record safety.Record) error {
	ctx, cancel := context.WithTimeout(ctx, ChangeTimeout)
	defer cancel()
	if err := rpc.Reauthorize(ctx); err != nil {
		return err
	}
	// A request may have lain here through a pause. Its sender has then given up, and may since have done the opposite elsewhere.
	if rpc.CallerLeft(ctx) {
		return ErrOutcomeUnknown
	}
	if _, err := a.Replica.ProposeAs(ctx, record, a.CallOf(ctx)); errors.Is(err, raftlog.ErrRefused) {
		return rpc.Refused("%v", err)
	} else if err != nil {
		return ErrOutcomeUnknown
	}
	return nil
}

// AwaitCopy gives the archive a moment to take a notice, a halt or a resume, before it is told.
// No check waits for that, and no gate.
func (a *Access) AwaitCopy(ctx context.Context) {
	if a.LogCopy.Pending() {
		defer admit.Pause(ctx).Resume()
		a.LogCopy.Await(ctx)
	}
}
