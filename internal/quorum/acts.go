package quorum

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/safety"
)

// CallOf returns the entry for the record of acts that a context's change is to get, as of now. It is nil for none.
func (a *Access) CallOf(ctx context.Context) *safety.Call {
	act, found := caller.ActOf(ctx)
	if !found {
		return nil
	}
	return &safety.Call{
		Act:    safety.Act{By: act.By, Reason: act.Reason, UnixMilli: uint64(time.Now().UnixMilli())},
		Method: act.Method, Credential: act.Credential, Detail: act.Detail, Validator: a.Health.Name, Address: act.Address,
	}
}
