package operator

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// actsPerPage is the most acts in one reply.
const actsPerPage = 64

// Acts gives a page of the acts before one, or of the latest if that is zero.
func (o *Operator) Acts(ctx context.Context, before uint64) ([]api.RecordedAct, error) {
	snapshot, err := o.Quorum.Read(ctx)
	if err != nil {
		return nil, err
	}
	acts := snapshot.Acts(cmp.Or(before, math.MaxUint64), actsPerPage)
	if !caller.MayRead(ctx) || caller.Reauthorize(ctx) != nil {
		for k, a := range acts {
			acts[k] = api.RecordedAct{
				Number: a.Number, At: a.At, Method: a.Method, Credential: a.Credential,
				Halt: a.Halt, Notice: a.Notice, Unfinished: a.Unfinished,
			}
		}
	}
	return acts, nil
}

// LogAct logs the act that a record has entered, if it has. So every validator's log has each act.
func (o *Operator) LogAct(before, after *safety.State) {
	if after.LatestAct() == before.LatestAct() {
		return
	}
	a := after.Acts(math.MaxUint64, 1)[0]
	o.Logger.Warn("act", "number", uint64(a.Number), "method", a.Method, "credential", a.Credential, "by", a.By,
		"reason", a.Reason, "detail", a.Detail, "halt", uint64(a.Halt), "notice", uint64(a.Notice),
		"validator", a.Validator, "address", a.Address)
}

// automatically has a change that no operator asked for entered in the record too.
func automatically(ctx context.Context, method, reason string) context.Context {
	return caller.WithAct(ctx, api.RecordedAct{Method: method, Credential: api.Automatic, Reason: reason})
}

// recorded makes a change of the members. No entry can travel with that, so one is made first, as unfinished.
// A crash may then leave an entry with no change, but never a change with no entry.
func (o *Operator) recorded(ctx context.Context, change func(context.Context) error) error {
	if err := caller.Reauthorize(ctx); err != nil {
		return err
	}
	call := o.Quorum.CallOf(ctx)
	if err := o.note(ctx, call, true); err != nil {
		return err
	}
	if err := caller.Reauthorize(ctx); err != nil { // The note may have waited for a quorum, and so for the voters' word.
		return err
	}
	if err := change(ctx); err != nil {
		return failedChange(err)
	}
	o.noteFinished(ctx, call)
	return nil
}

func (o *Operator) note(ctx context.Context, call *safety.Call, unfinished bool) error {
	if call == nil {
		return nil
	}
	_, err := o.Replica.Propose(ctx, &safety.NoteCall{Call: *call, Unfinished: unfinished})
	if errors.Is(err, raftlog.ErrRefused) {
		return caller.Refused("%v", err)
	}
	return err
}

// noteFinished goes on though the caller has left, as the change has been made. A voter that has removed itself cannot.
func (o *Operator) noteFinished(ctx context.Context, call *safety.Call) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), quorum.ChangeTimeout)
	defer cancel()
	if err := o.note(ctx, call, false); err != nil {
		o.Logger.Warn("an act is done, but could not be recorded as done", "method", call.Method, "error", err)
	}
}
