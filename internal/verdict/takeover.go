package verdict

import (
	"time"

	"github.com/meridian-network/belay/api"
)

// TakeoverWait returns how long after a takeover is posted the voters that it stops may still say valid.
// Their nodes may trail by [MaxLag], or have frozen. One more MaxLag is for an answer that is on its way.
func TakeoverWait(settlementBlockTime time.Duration) time.Duration {
	return max(SupportAllowance, frozenAfterBlocks*settlementBlockTime) + 2*MaxLag
}

// oldAfter returns the height up to which a node of settlement may have shown the agreed blocks before.
//
// A validator that restarts forgets what each node had shown, but the agreed log has every block that the cluster had
// read. A node that only rises through those may be cut off from its peers, and hide a takeover.
func (r *Reading) oldAfter(reply Reply, agreed Agreed) uint64 {
	switch {
	case !agreed.isSettlement():
		return 0
	case r.Asked.IsZero():
		return agreed.Top
	case r.Revision != agreed.Revision:
		return agreed.shares(reply.Branch)
	}
	return max(r.oldThrough, agreed.shares(r.Branch), agreed.shares(reply.Branch))
}

// isOld reports whether a head is one of those blocks.
func (r *Reading) isOld(tip api.Block, agreed Agreed) bool {
	known := !r.Asked.IsZero() && r.Revision == agreed.Revision
	return known && tip.Number <= r.oldThrough && !agreed.lacks(tip)
}
