package verdict

import (
	"cmp"
	"errors"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// A notice is true of one moment, and that is always past, as nodes may trail. A consumer that came later may have
// drawn on a block that had been posted by then, or that its chain had gone back to. So each record says which blocks
// had come by its moment. The core refuses it while it would take a newer consumer.
//
// Example: A5 is proven dropped and unposted as of 1 s, and B3 comes at 1.5 s and consumes from it. The fall is refused
// at 2 s. The gate closes A5, so that no further consumer is linked to it, and gives the fall again at 2.5 s.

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
		return // The chain only obeys. That invalidates no consumer, and a trial of a deep one would be costly at every look.
	}
	_, err := l.state.Apply(record) // This is only a trial: a state is immutable.
	if errors.Is(err, safety.ErrNewConsumer) {
		l.close(first)
	}
}

// close keeps further consumers from putting off the fall of the blocks from one up.
func (l *look) close(first api.Block) { l.Closed = min(cmp.Or(l.Closed, first.Number), first.Number) }

// Reopens reports whether a head would bring back a block that consumed from another chain's closed blocks. Such a
// block has its links again with no digest, and counts as a new consumer. So the head must wait, as a digest would.
// closed gives each chain's [Ruling.Closed].
func Reopens(state *safety.State, head *safety.Head, closed func(chain int) uint64) bool {
	own := int(head.Chain)
	return hasFallenBlock(head, state.Chain(own)) && BringsBackConsumer(state, head, own, closed)
}

// BringsBackConsumer is [Reopens] for any record of the chain with the index own. A posted block's refutation may let
// the next batch bring back such a block.
func BringsBackConsumer(state *safety.State, record safety.Record, own int, closed func(chain int) uint64) bool {
	after, err := state.Apply(record)
	if err != nil {
		return false
	}
	for i := range state.Network().Chains {
		if first := closed(i); i != own && first > state.Chain(i).Firm() {
			c, open := after.Chain(own), after.Without(i, first-1)[own]
			if open < c.Height(api.LocalUnsafe) && c.JoinedAfter(c.At(open+1).Block, state.Newest()) {
				return true
			}
		}
	}
	return false
}

func hasFallenBlock(head *safety.Head, c safety.Chain) bool {
	for k, header := range head.Headers {
		if c.IsGone(api.Block{Number: head.Base.Number + 1 + uint64(k), Hash: header.Hash}) {
			return true
		}
	}
	return false
}
