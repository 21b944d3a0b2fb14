// Package blockstream gives a client one chain's blocks at one level, as events that follow its cursor.
//
// It stores nothing, and keeps no queue for a subscriber. The events are worked out from the cursor and a [View] of the
// agreed state, so a cursor means the same on every validator, and after any restart.
//
//	events.go  the events that a view gives a cursor
//	undo.go    the way back from a cursor that has lost its level
//	await.go   what became of some blocks, for those who wait for a level
//	source.go  making a view, on the same evidence as a check
//	feed.go    sharing each view among all who follow a chain at a level
package blockstream

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/safety"
)

// MaxEvents is the most events in a page, and the most that are held for a subscriber.
const MaxEvents = 256

// View is what a validator knows of one chain at one level, at some moment. It never changes.
type View struct {
	// State has been confirmed with a quorum. Chain is an index into it.
	State *safety.State
	Chain int
	Level api.Level
	// Vouched is the lowest level, from Level up, whose head the validator can vouch for. It is zero if there is none.
	Vouched api.Level
	// NodesReach is the highest number that any of the chain's nodes has shown as its head.
	NodesReach uint64
	// Final gives the hash of a block below the finalized head, which the core has forgotten, if it is at hand.
	Final func(number uint64) (common.Hash, bool)
	// ExpiredBelow is a number below which blocks have expired. Any of those that Final lacks will never come.
	ExpiredBelow uint64
}

var errFetching = retry("the index lacks those old blocks, and is asking for them; `belay status` says how full it is")

func retry(format string, args ...any) error {
	return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf(format, args...)}
}

// Events returns the first events after a cursor. With none, and no error, the cursor is the head at the view's level.
// The error is retry, or else [api.CodeCursorTooOld].
func (v *View) Events(after api.Block) ([]api.BlockEvent, error) {
	if v.isCatchingUp() {
		return nil, quorum.ErrCatchingUp
	}
	events, err := v.undos(after)
	if len(events) > 0 {
		after = events[len(events)-1].To
	}
	if err == nil {
		events, err = v.appendApplies(events, after)
	}
	if len(events) > 0 {
		return events[:min(len(events), MaxEvents)], nil // The next page meets the error again, if it lasts.
	}
	return nil, err
}

func (v *View) chain() safety.Chain { return v.State.Chain(v.Chain) }

// isCatchingUp is true after a restore. The log that was lost may have finalized other blocks, or taken back a rollback.
func (v *View) isCatchingUp() bool {
	return v.chain().Behind() || (v.chain().Stale() && v.Level != api.Finalized)
}

func (v *View) height(level api.Level) uint64 { return v.chain().Heads().At(level).Number }

// appendApplies goes on from a block that is at the view's level, as far as the validator can vouch.
func (v *View) appendApplies(events []api.BlockEvent, parent api.Block) ([]api.BlockEvent, error) {
	if v.Vouched == 0 {
		return events, v.errUnvouched()
	}
	for through := v.height(v.Vouched); parent.Number < through && len(events) < MaxEvents; {
		b, found := v.blockAt(parent.Number + 1)
		if !found {
			return events, v.errLacks(parent, parent.Number+1)
		}
		events, parent = append(events, api.BlockEvent{Type: api.Apply, Block: b, ParentHash: parent.Hash}), b
	}
	if v.Vouched != v.Level {
		return events, v.errUnvouched()
	}
	return events, nil
}

// blockAt returns the live block with a number, which is no higher than the local-unsafe head.
func (v *View) blockAt(number uint64) (b api.Block, found bool) {
	if c := v.chain(); number >= c.Height(api.Finalized) {
		return c.At(number).Block, true
	}
	hash, found := v.Final(number)
	return api.Block{Number: number, Hash: hash}, found
}

// errLacks is for a cursor that needs the hash of a final block which is not at hand.
func (v *View) errLacks(after api.Block, number uint64) error {
	if number >= v.ExpiredBelow {
		return errFetching
	}
	return &api.Error{Code: api.CodeCursorTooOld, Message: fmt.Sprintf(
		"the cursor %v cannot be placed on chain %s: it is older than the expiry window. Read from your own node up to the finalized head, and follow from there",
		after, v.chain().ID())}
}

func (v *View) errUnvouched() error {
	return retry("this validator cannot vouch for that chain's %v head; `belay status` says why", v.Level)
}

// refuse is for a cursor that has no place. A client gives up on that, so the validator must be sure of the chain.
func (v *View) refuse(after api.Block, why string, args ...any) error {
	if v.Vouched != v.Level {
		return v.errUnvouched()
	}
	return &api.Error{Code: api.CodeCursorTooOld, Message: fmt.Sprintf(
		"the cursor %v cannot be placed on chain %s: %s. Go back to an earlier block that you have applied, and follow from there",
		after, v.chain().ID(), fmt.Sprintf(why, args...))}
}
