package verdict

import (
	"cmp"
	"errors"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// A notice is true of one moment, and that is always past, as nodes may trail. A consumer that came later may have drawn on
// a block that had been posted by then, or that its chain had gone back to. So each record says which blocks had come by its moment.
// The core refuses it while it would take a newer consumer, and it is given again with a later moment.

// arrivals has [safety.State.Newest] as it has lately changed, oldest first.
type arrivals []arrival

type arrival struct {
	at     time.Time
	newest uint64
}

func (a *arrivals) note(newest uint64, now time.Time) {
	if n := len(*a); n == 0 || (*a)[n-1].newest != newest {
		*a = append(*a, arrival{now, newest})
	}
	for len(*a) > 1 && now.Sub((*a)[1].at) > momentAge+MaxLag {
		*a = (*a)[1:]
	}
}

// by returns the last block that is known to have come by some time, or zero.
func (a arrivals) by(at time.Time) (newest uint64) {
	for _, one := range a {
		if !one.at.After(at) {
			newest = one.newest
		}
	}
	return newest
}

// undo gives a record that rolls back the blocks from one up.
func (l *look) undo(first api.Block, record safety.Record) {
	l.Record = record
	if first.Number > l.agreed.Live {
		return // The chain only obeys. That fells no consumer, and a trial of a deep one would be costly at every look.
	}
	if _, err := l.state.Apply(record); errors.Is(err, safety.ErrNewConsumer) {
		l.close(first)
	}
}

// close keeps further consumers from putting off the fall of the blocks from one up.
func (l *look) close(first api.Block) { l.Closed = min(cmp.Or(l.Closed, first.Number), first.Number) }

// lostPeerPatience spares the log a lapse for each chain that goes on building.
const lostPeerPatience = 2 * time.Second

// lastProof is when the gate last had a drop or a stray branch, and what the core then had of the chain. The zero lastProof is none.
type lastProof struct {
	at                       time.Time
	lapses, revision, newest uint64
	// fell is the block that would have fallen first, or zero for a stray branch.
	fell api.Block
}

// lapsed reports whether a proof has ended, and the core would still take a record that rests on it. Another validator's may be held up.
// It waits MaxLag, so that a chain which flaps does not fill the log.
func (l *look) lapsed() bool {
	c, last := l.agreed.chain, &l.lastProof
	if len(l.drops) > 0 || len(l.strays) > 0 {
		*last = lastProof{at: l.now, lapses: c.Lapses(), revision: l.agreed.Revision, newest: l.agreed.newest}
		for _, d := range l.drops {
			if last.fell == (api.Block{}) || d.About.Number < last.fell.Number {
				last.fell = d.About
			}
		}
	}
	// A peer that has fallen silent may have had a proof of its own, and so may one that did so while this validator was away. A chain's next block refuses its record too.
	if peers := l.settlement.Peers; peers != nil && (peers.Lost.After(l.lostPeer) || l.away) {
		if l.lostPeer = peers.Lost; last.at.IsZero() && l.agreed.Top > l.agreed.Final {
			*last = lastProof{at: l.now.Add(lostPeerPatience), lapses: c.Lapses(), revision: l.agreed.Revision, newest: l.agreed.newest}
		}
	}
	if last.lapses != c.Lapses() || last.newest != l.agreed.newest || last.revision != l.agreed.Revision && !c.Has(last.fell) {
		*last = lastProof{}
	}
	return !last.at.IsZero() && l.now.Sub(last.at) > MaxLag
}

// Reopens reports whether a head would bring back a block that consumed from another chain's closed blocks. closed gives each chain's [Ruling.Closed].
// Such a block has its links again with no digest, and counts as a new consumer. So the head must wait, as a digest would.
func Reopens(state *safety.State, head *safety.Head, closed func(chain int) uint64) bool {
	own, returns := int(head.Chain), false
	for k, header := range head.Headers {
		returns = returns || state.Chain(own).IsGone(api.Block{Number: head.Base.Number + 1 + uint64(k), Hash: header.Hash})
	}
	if !returns {
		return false
	}
	after, err := state.Apply(head)
	for i := 0; err == nil && i < len(state.Network().Chains); i++ {
		if first := closed(i); i != own && first > state.Chain(i).Firm() {
			c, open := after.Chain(own), after.Without(i, first-1)[own]
			if open < c.Height(api.LocalUnsafe) && c.JoinedAfter(c.At(open+1).Block, state.Newest()) {
				return true
			}
		}
	}
	return false
}
