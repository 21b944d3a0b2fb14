package autohalt

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// One cascade can come in several notices, in two ways:
//
//   - A consumer reaches Belay late. Its notice names the same fault, and does not replace that block.
//   - A rollback is proven in steps. A drops A2 to A4 for a rival of A2. A3 and A4 fall first, and A2 once that rival
//     has a child. The second notice ends just where the first told A to rebuild.
//
// A block that has returned can be rolled back anew, and that begins another cascade.

// part is a notice, with its place in its cascade.
type part struct {
	api.Notice
	first bool
	// blocksBefore counts those that the cascade's earlier notices replaced.
	blocksBefore uint64
}

type cascade struct {
	origin origin
	blocks uint64
}

type origin struct {
	fault    api.ChainBlock
	rollback bool
}

// cascades sorts notices into cascades. It is given them in order.
type cascades struct {
	byOrigin map[origin]*cascade
	// lastFalls has the last fall in which each chain lost blocks.
	lastFalls map[message.ChainID]lastFall
}

type lastFall struct {
	of        *cascade
	rebuildOn *api.Block
}

// partsAfter returns the notices that a state keeps, after a number.
func partsAfter(state *safety.State, after uint64) (parts []part) {
	if state.LatestNotice() <= after {
		return nil
	}
	all := cascades{map[origin]*cascade{}, map[message.ChainID]lastFall{}}
	kept, _ := state.Notices(state.OldestNotice() - 1)
	for _, notice := range kept {
		if p := all.add(notice); uint64(notice.Number) > after {
			parts = append(parts, p)
		}
	}
	return parts
}

func (all *cascades) add(notice api.Notice) part {
	from := origin{notice.Fault, isOfRollback(notice)}
	c := all.continuedBy(notice, from)
	p := part{Notice: notice, first: c == nil}
	if p.first {
		c = &cascade{origin: from}
	}
	p.blocksBefore = c.blocks
	c.blocks += notice.BlocksReplaced()
	all.byOrigin[from] = c
	for _, fall := range notice.Chains {
		if fall.FirstReplaced != nil {
			all.lastFalls[fall.ChainID] = lastFall{c, fall.RebuildOn}
		}
	}
	return p
}

// continuedBy returns nil if a notice begins a cascade.
func (all *cascades) continuedBy(notice api.Notice, from origin) *cascade {
	chain := notice.Fault.ChainID
	k := slices.IndexFunc(notice.Chains, func(f api.Fall) bool {
		return f.ChainID == chain && f.FirstReplaced != nil && *f.FirstReplaced == notice.Fault.Block
	})
	if k < 0 {
		return all.byOrigin[from]
	}
	last := all.lastFalls[chain]
	adjoins := last.rebuildOn != nil && *last.rebuildOn == *notice.Chains[k].LastReplaced
	if adjoins && from.rollback && last.of.origin.rollback && last.of.origin.fault.ChainID == chain {
		return last.of
	}
	return nil
}

func isOfRollback(n api.Notice) bool {
	return n.Cause == api.CauseRollback || n.Cause == api.CauseSettlementConflict
}
