package verdict

import (
	"slices"
	"time"
)

// Validators time a low head together. Example: one has watched the node stay at A4 for 6 s, tells a second that has
// just started, and dies. The second needs only 2 s more. But if a third says that it saw the node at A7 a second ago,
// the 8 s begin again.

// Low says for how long one validator has watched a node stay no higher than a block, without a break.
// Or else it says when it saw the node higher.
type Low struct {
	// Node is zero for the sequencer's own, which validators may know by different URLs.
	Node uint32
	To   uint64
	// Newest is that of the agreed branch, as the 8 s begin again when that gains a block.
	Newest uint64
	// Only one of these is not zero. Higher is how long ago the node was asked, and was above To.
	Lasted, Higher time.Duration
	// Rewound is set if the node was seen to come down, and has answered ever since.
	Rewound bool `json:",omitempty"`
	// Erred is set if some validator had an error from the node as it came down. That outweighs any other's Rewound.
	Erred bool `json:",omitempty"`
}

// Lows returns, for the peers, the low heads that the validator is watching now and that could be a rollback.
// It adds the heads that it has lately seen, which may end a low head that a peer is watching.
func (n *Nodes) Lows(now time.Time) (lows []Low) {
	for _, r := range n.decidingReadings() {
		for _, own := range r.lowHeads {
			if Age(r.Asked, now) <= MaxLag {
				low := Low{Node: n.nameOf(r), To: own.to, Newest: r.newest, Lasted: now.Sub(own.since)}
				low.Rewound, low.Erred = own.rewound && !own.erred && r.doubted.Before(own.since), own.erred
				lows = append(lows, low)
			}
		}
		highest, asked := uint64(0), r.Asked
		for s := range r.stays {
			ago := now.Sub(asked)
			recent := ago > 0 && ago <= lowHeadLasts+momentAge
			if recent && s.tip.Number > highest {
				highest = s.tip.Number
				lows = append(lows, Low{Node: n.nameOf(r), To: highest - 1, Higher: ago})
			}
			asked = s.moved
		}
	}
	return lows
}

func (n *Nodes) nameOf(r *Reading) uint32 {
	if n.Sequencer && r == n.Readings[0] {
		return 0
	}
	return r.Node
}

// WatchedBy returns the nodes with each low head dated from when a peer began to watch it, if that was earlier.
// The peer was asked and answered at some times.
func (n *Nodes) WatchedBy(lows []Low, asked, answered time.Time) *Nodes {
	next := *n
	next.Readings = slices.Clone(n.Readings)
	for k, r := range n.Readings {
		longer := *r
		longer.lowHeads, next.Readings[k] = slices.Clone(r.lowHeads), &longer
		for j := range longer.lowHeads {
			for _, told := range lows {
				if told.Node == n.nameOf(r) {
					longer.lowHeads[j].take(told, r, asked, answered)
				}
			}
		}
	}
	return &next
}

// take applies a peer's word to one of a reading's low heads.
func (low *lowHead) take(told Low, r *Reading, asked, answered time.Time) {
	sawHigher := told.Higher > 0 && told.To >= max(low.to, r.Tip.Number)
	watchedSame := told.Higher == 0 && told.To == low.to && told.Newest == r.newest
	noBreak := !low.since.After(asked) // This validator's watch began before the peer's ended.
	low.erred = low.erred || (watchedSame && told.Erred)
	switch {
	case sawHigher:
		if answered.Sub(r.Asked) > maxWholeGap {
			low.whole = answered
		}
		low.wasHigher(asked.Add(-told.Higher))
	case watchedSame && noBreak:
		low.wasWatched(answered.Add(-told.Lasted), told.Rewound)
	}
}

// wasWatched dates a low head by a peer's, unless someone saw the node higher since.
func (low *lowHead) wasWatched(since time.Time, rewound bool) {
	if !since.Before(low.higher) {
		low.since = earlier(low.since, since)
	}
	low.rewound = low.rewound || rewound
}

// wasHigher takes a peer's word against the time that this validator did not watch whole. It is not taken
// against the rest, as a peer whose clock has stood still takes what it saw for later than it was.
func (low *lowHead) wasHigher(at time.Time) {
	low.higher = later(low.higher, earlier(at, low.whole))
	if low.since.Before(low.higher) {
		low.since = low.whole
	}
}
