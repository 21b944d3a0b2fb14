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
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// ChangeTimeout bounds an operator's change, which may have to outlast an election.
const ChangeTimeout = 5 * time.Second

// copyTimeout bounds its wait for the archive. It outlasts the 5 s after which a store that hangs counts as down.
const copyTimeout = 10 * time.Second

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

// ErrUncopied is the answer to a change that has been made, and that a restore could still lose.
var ErrUncopied = &api.Error{Code: api.CodeRetry, Message: "the change is in force, but the archive lacks it"}

// Change makes an operator's change, and returns a confirmed snapshot that holds it, once the archive does too.
func (a *Access) Change(ctx context.Context, record safety.Record) (*cluster.Snapshot, error) {
	snapshot, err := a.ChangeAtOnce(ctx, record)
	if err != nil {
		return nil, err
	}
	if err := a.AwaitArchived(ctx, snapshot); err != nil {
		return nil, err
	}
	return snapshot, nil
}

// AwaitArchived comes before the acknowledgement of a snapshot's acts. It fails only with [ErrUncopied].
func (a *Access) AwaitArchived(ctx context.Context, snapshot *cluster.Snapshot) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	if a.AwaitCopy(ctx, snapshot) != nil {
		return ErrUncopied
	}
	return nil
}

// ChangeAtOnce is [Access.Change] without the wait for the archive.
func (a *Access) ChangeAtOnce(ctx context.Context, record safety.Record) (*cluster.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, ChangeTimeout)
	defer cancel()
	snapshot, err := a.Read(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := snapshot.Apply(record); errors.Is(err, safety.ErrNoNews) {
		return snapshot, nil
	} else if err != nil {
		return nil, caller.Refused("%v", err)
	}
	if err := a.Propose(ctx, record); err != nil {
		return nil, err
	}
	crashpoint.Reach("mid-halt")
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
	if err := caller.Reauthorize(ctx); err != nil {
		return err
	}
	// A request may have lain here through a pause. Its sender has then given up, and may since have done the opposite elsewhere.
	if caller.Left(ctx) {
		return ErrOutcomeUnknown
	}
	if _, err := a.Replica.ProposeAs(ctx, record, a.CallOf(ctx)); errors.Is(err, raftlog.ErrRefused) {
		return caller.Refused("%v", err)
	} else if err != nil {
		return ErrOutcomeUnknown
	}
	return nil
}
