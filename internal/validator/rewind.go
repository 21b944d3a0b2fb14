package validator

import (
	"context"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc/admit"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

const announceTimeout = 2 * changeTimeout

// AnnounceRewind records that a chain's sequencer has dropped its blocks from first to last.
func (v *Validator) AnnounceRewind(ctx context.Context, chain message.ChainID, first, last api.Block) error {
	// Announcements have a ration of their own, and nearly all that follows is a wait for the agreed log.
	defer admit.Pause(ctx).Resume()
	f := v.following.Load()
	if f == nil {
		return errNoQuorum
	}
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	newest := v.replica.Load().Newest()
	index, _ := v.replica.Load().IndexOf(chain)
	// A batch of these blocks may be on settlement, and not yet agreed.
	if f.settlement.AwaitUnposted(ctx) != nil || f.settlement.SeenPosted(v.replica.Load().State, index, first.Hash) {
		return errNoQuorum
	}
	// The cascade waits for this record, so it goes to the log before the quorum is asked anything.
	snapshot := v.replica.Load()
	if i, known := snapshot.IndexOf(chain); known {
		record := &safety.Rewind{Chain: uint32(i), First: first, Last: last, Newest: newest}
		if _, err := snapshot.Apply(record); err == nil {
			if _, err := v.replica.Propose(ctx, record); err != nil {
				return errOutcomeUnknown
			}
		}
	}
	_, i, err := v.readChain(ctx, chain)
	if err == nil {
		_, err = v.change(ctx, &safety.Rewind{Chain: uint32(i), First: first, Last: last, Newest: newest})
	}
	return err
}
