// Package pace holds the log index's background work to a share of a core, by estimates of its cost.
package pace

import (
	"context"

	"golang.org/x/time/rate"
)

// Cost is an estimate of the processor time that some work took, in microseconds.
type Cost int

// These are the costs of work that has one size.
const (
	Lookup   Cost = 5
	PeerPage Cost = 10
	Read     Cost = 50 // of a page or a table, from the archive
	Failure  Cost = 1000
)

// FromPeer is the cost of a block that a peer sends.
func FromPeer(logs uint32) Cost { return 200 + Cost(logs)/8 }

// FromChain is the cost of a block that is read from its nodes.
func FromChain(logs uint32) Cost { return 1000 + 4*Cost(logs) }

// Verify is the cost of reading so much through.
func Verify(sizeBytes int64) Cost { return Lookup + Cost(sizeBytes/1000) }

// Pace holds work to a share of a core. Work is paid for afterwards, when its size is known.
type Pace struct{ limiter *rate.Limiter }

const (
	Unpaced   = 1e6 // cores
	burstCost = 250_000
)

// New returns a pace of so many cores.
func New(cores float64) *Pace { return &Pace{rate.NewLimiter(rate.Limit(cores*1e6), burstCost)} }

// Pay waits until the pace allows for some work, or ctx ends.
func (p *Pace) Pay(ctx context.Context, c Cost) {
	for ; c > 0; c -= burstCost {
		if p.limiter.WaitN(ctx, min(int(c), burstCost)) != nil {
			return
		}
	}
}
