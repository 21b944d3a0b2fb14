package validator

import (
	"context"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/safety"
)

// A cluster that has read its successor's takeover answers nothing. One that cannot read settlement may have missed
// a takeover, so it says nothing valid, and opens no gate.

// closedWithoutSettlement closes a gate unless this validator has lately read settlement.
//
// Rollbacks go on without settlement, and the sequencer must still learn what it owes. So the gate is closed by a halt
// that has no number, which every sequencer heeds. With nothing owed, it is rather sent to a peer that hears settlement.
func (v *Validator) closedWithoutSettlement(ctx context.Context, state *safety.State, gate api.Gate) (api.Gate, error) {
	f := v.following.Load()
	q := check.Evidence{State: state, Readings: f, Arrived: time.Now()}
	if q.ReadsSettlement() || state.Confirmation() != nil { // Until the confirmation, a real halt is in force.
		return gate, nil
	}
	if gate.Rebuild == nil { // An order waits for nothing.
		if v.readsSettlementAnew(ctx) {
			return gate, nil
		}
		if f.Settlement.HeardElsewhere(time.Now()) {
			return api.Gate{}, rpc.ErrSettlementUnread
		}
	}
	gate.Halts = append(gate.Halts, api.Halt{Key: api.SettlementUnread, Act: api.Act{
		By: "belay", Reason: "this validator cannot read settlement", At: q.Arrived.UTC().Truncate(time.Millisecond),
	}})
	return gate, nil
}

// readsSettlementAnew asks settlement's nodes, as a check would. The validator may just have started, or woken.
func (v *Validator) readsSettlementAnew(ctx context.Context) bool {
	read := false
	confirmed := v.inquire(ctx, func(q *inquiry) { read = q.ReadsSettlement() })
	return confirmed && read
}
