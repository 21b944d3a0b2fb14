package transfers

import "time"

// The record's share of a validator. journal/transfers.md says how these were chosen.
const (
	// Reads from nodes are paid for by the transaction. Small and large blocks have a ration each, so that no chain's
	// large blocks keep another's small ones waiting.
	smallPerSecond, smallAhead = 50_000, time.Second
	largePerSecond, largeAhead = 80_000, 3 * time.Second
	// largeAtMostPerSecond spreads out the large blocks that all chains publish at once.
	largeAtMostPerSecond, largeSpreadAhead = 400_000, pace / 2
	// Each read costs at least minReadCost, which bounds the calls. Each log of a block's receipts costs logCost.
	minReadCost, logCost = 250, 4
	maxReadsOfChain      = 2

	// Copies from peers, and to the undone blocks, are paid for by the byte.
	deliveriesBytesPerSecond, contentsBytesPerSecond = 8 << 20, 4 << 20
	copiesAhead                                      = 500 * time.Millisecond
	sparesBytesPerSecond                             = 2 << 20

	// maxQueuedLogs and maxQueuedBlocks bound what the digester has handed over, and maxOutlineBytes what then waits
	// for the transactions' hashes.
	maxQueuedLogs, maxQueuedBlocks = 500_000, 1024
	maxOutlineBytes                = 32 << 20
	// maxLargeWait is how long a large block waits for its ration, before it is passed over.
	maxLargeWait = 20 * time.Second
)

// ration allows work at a steady rate, and lets it run some time ahead of that. The cost of a read is not known
// beforehand and may be of any size, so the ration goes into debt, which a rate.Limiter cannot do beyond its burst.
type ration struct {
	perSecond int
	ahead     time.Duration
	// paidAt is when all that has been spent will have been earned.
	paidAt time.Time
}

func (r *ration) open(now time.Time) bool { return r.paidAt.Before(now.Add(r.ahead)) }

func (r *ration) spend(now time.Time, cost int) {
	if r.paidAt.Before(now) {
		r.paidAt = now
	}
	r.paidAt = r.paidAt.Add(time.Duration(cost) * time.Second / time.Duration(r.perSecond))
}

// rations are all that the record has.
type rations struct{ small, large, largeSpread, deliveries, contents ration }

func newRations() rations {
	return rations{
		small:       ration{perSecond: smallPerSecond, ahead: smallAhead},
		large:       ration{perSecond: largePerSecond, ahead: largeAhead},
		largeSpread: ration{perSecond: largeAtMostPerSecond, ahead: largeSpreadAhead},
		deliveries:  ration{perSecond: deliveriesBytesPerSecond, ahead: copiesAhead},
		contents:    ration{perSecond: contentsBytesPerSecond, ahead: copiesAhead},
	}
}

func (r *rations) mayRead(now time.Time, large bool) bool {
	if large {
		return r.large.open(now) && r.largeSpread.open(now)
	}
	return r.small.open(now)
}

func (r *rations) payForRead(now time.Time, large bool, cost int) {
	if large {
		r.large.spend(now, cost)
		r.largeSpread.spend(now, cost)
	} else {
		r.small.spend(now, cost)
	}
}
