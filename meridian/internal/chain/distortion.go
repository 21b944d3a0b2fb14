package chain

import (
	"slices"
	"sort"
	"time"

	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// lowerBy is how many blocks a node trails when it lies with a lower head.
const lowerBy = 3

// distortion makes a node show something other than what it holds, for a while.
type distortion struct {
	// Key is that of the order, so that a repeated order does nothing.
	Key string `json:",omitempty"`
	// Do is a freeze, a lag, a lie or a reset; or a kill, for the catching up that follows it.
	Do          workload.Action
	From, Until time.Time
	How         string        `json:",omitempty"`
	Delay       time.Duration `json:",omitempty"`
	// ForkAt is when the chain's first liar began. All who lie with it branch off where it did.
	ForkAt time.Time `json:",omitzero"`
	// Lowest is the number from which a node catches up.
	Lowest uint64 `json:",omitempty"`
}

func (d distortion) isCatchUp() bool { return d.Do == workload.Kill }

// move is a head that a node took, and when.
type move struct {
	at        time.Time
	head      *Block
	finalized uint64
}

// past is all that decides what a node shows. It is rebuilt from the journal, so a frozen node
// is still frozen, at the same head, after a restart.
type past struct {
	pace traffic.Pace
	// moves begin with the one to the anchor.
	moves       []move
	distortions []distortion
}

// look is what a node should show.
type look struct {
	head      *Block
	finalized uint64
	// derivedBy is the moment as of which a derived chain's node gives its safe head.
	derivedBy time.Time
	// fork, if set, takes the place of head.
	fork                              *fork
	trailing, falseReceipts, allFinal bool
}

// fork is a made-up branch, from a true block up to a number.
type fork struct {
	base *Block
	top  uint64
}

func (p *past) add(m move) {
	if m.head.Number <= p.pace.Anchor && (len(p.moves) == 0 || p.moves[len(p.moves)-1].head.Number < p.pace.Anchor) {
		p.moves = nil
	}
	p.moves = append(p.moves, m)
}

// inForce returns the distortions that are in force at a moment.
func (p *past) inForce(t time.Time) (found []distortion) {
	for _, d := range p.distortions {
		if !d.From.After(t) && d.Until.After(t) {
			found = append(found, d)
		}
	}
	return found
}

// heldAt returns the last move made by a moment, or else the first.
func (p *past) heldAt(t time.Time) move {
	return p.moves[max(0, sort.Search(len(p.moves), func(i int) bool { return p.moves[i].at.After(t) })-1)]
}

// look works out what to show at a moment. Ancestor finds the block at a number below another.
func (p *past) look(now time.Time, ancestor func(*Block, uint64) *Block) look {
	active, held := p.inForce(now), p.moves[len(p.moves)-1]
	if len(active) == 0 {
		return look{head: held.head, finalized: held.finalized, derivedBy: now}
	}
	if i := slices.IndexFunc(active, func(d distortion) bool { return d.Do == workload.Freeze && d.From.Before(now) }); i >= 0 {
		return p.look(active[i].From, ancestor)
	}
	held = p.heldAt(laggedTo(now, active))
	l := look{head: held.head, finalized: held.finalized, derivedBy: laggedTo(now, active)}
	for _, d := range active {
		p.apply(&l, d, now, ancestor)
	}
	l.finalized = min(l.finalized, l.head.Number)
	return l
}

// laggedTo returns the moment that a lagging node has reached. A lag never takes a node back:
// it stands still until it is that far behind.
func laggedTo(now time.Time, active []distortion) time.Time {
	var longest time.Duration
	for _, d := range active {
		longest = max(longest, min(d.Delay, now.Sub(d.From)))
	}
	return now.Add(-longest)
}

func (p *past) apply(l *look, d distortion, now time.Time, ancestor func(*Block, uint64) *Block) {
	switch {
	case d.Do == workload.Reset:
		l.derivedBy = time.Time{}
	case d.How == workload.LieReceipts:
		l.falseReceipts = true
	case d.How == workload.LieFinality:
		l.allFinal = true
	case d.How == workload.LieFork:
		base := ancestor(p.heldAt(d.ForkAt).head, p.pace.ForkBase(d.ForkAt))
		l.fork = &fork{base, max(p.pace.NumberAt(now), base.Number+1)}
	case d.How == workload.LieLower:
		l.head, l.trailing = ancestor(l.head, p.pace.Below(l.head.Number, lowerBy)), true
	case d.isCatchUp() && l.head.Number > d.Lowest:
		done := float64(now.Sub(d.From)) / float64(d.Until.Sub(d.From))
		l.head, l.trailing = ancestor(l.head, d.Lowest+uint64(done*float64(l.head.Number-d.Lowest))), true
	default:
		l.trailing = true
	}
}
