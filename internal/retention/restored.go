package retention

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// After a restore, any disk may have the last copy of blocks that only the lost log had finalized, and the only marks that
// show it. Shares and holdings go by the agreed finalized head, so they say nothing of those until the chain has caught up.

// CheckCaughtUp refuses to let a voter leave while any chain may still get back finality that a restore has lost.
func CheckCaughtUp(state *safety.State, leaving string, isRestoring func(*safety.State, message.ChainID) bool) error {
	for _, spec := range state.Network().Chains {
		if isRestoring(state, spec.ID) {
			return caller.Refused("chain %s has yet to catch up after the restore, so %s may have the last copy of logs that "+
				"were finalized before it. Confirm the chains, start every voter and wait. If that chain is dead, abandon or retire it. "+
				"If %[2]s has stopped and its disk is gone for good, give --disk-lost", spec.ID, leaving)
		}
	}
	return nil
}

// RoomPath gives whether a validator's disk takes new blocks.
const RoomPath = "/history/room"

func (k *Keeper) hasRoom() bool {
	f := k.Sources()
	return f != nil && !f.Logs.Index.IsFull()
}

// ServeRoom answers a peer at [RoomPath].
func (k *Keeper) ServeRoom(w http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(w).Encode(k.hasRoom()) // The asker notices a short body.
}

// CheckRoom refuses the confirmation of a cluster with no archive, while no voter's disk takes new blocks.
// A chain that catches up finalizes with no wait for a disk, so their logs would be only in memory.
func (k *Keeper) CheckRoom(ctx context.Context, members []api.Member) error {
	for _, m := range members {
		if m.Voter && m.Name == k.Name && k.hasRoom() {
			return nil
		}
	}
	for _, m := range members {
		if hasRoom := false; m.Voter && m.Alive && m.Name != k.Name && k.ask(ctx, m, RoomPath, &hasRoom) == nil && hasRoom {
			return nil
		}
	}
	return caller.Refused("no running voter's disk has room for the log index, and there is no archive, so the logs of the " +
		"blocks that are finalized next would be lost at a restart. Free some space on one voter, and try again")
}
