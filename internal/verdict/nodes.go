package verdict

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// Nodes is what the nodes of a chain, or of settlement, have shown one validator. It is immutable.
type Nodes struct {
	// Agree is more than half of the Readings, so the nodes cannot concur on two branches.
	Agree int
	// BlockTime is zero if the chain keeps no steady pace. Its nodes are then never frozen.
	BlockTime time.Duration
	// Sequencer is set if the first reading is that of the sequencer's own node.
	Sequencer bool
	Readings  []*Reading
}

// Resume gives the nodes their first readings, at a validator's start. It has forgotten what
// each node had shown, which it needs to tell a node that has come down from one that never got
// as far. The agreed branch remembers that for the nodes without which no block is agreed.
// Blocks that are known only from a batch do not count: no node need ever have had them.
func (n *Nodes) Resume(agreed Agreed) {
	for k := range n.Readings {
		switch n.Readings[k] = new(Reading); {
		case agreed.settlement != nil:
		case n.Agree == len(n.Readings):
			n.Readings[k].peak = agreed.upTo(agreed.chain.Shown())
		case n.Sequencer && k == 0:
			n.Readings[k].peak = agreed.upTo(min(agreed.chain.SequencerShown(), agreed.Top))
		}
	}
}

// Head returns the record which says that the chain with an index shows a branch.
func (n *Nodes) Head(chain int, agreed Agreed, shown Branch) *safety.Head {
	head := &safety.Head{Chain: uint32(chain), Revision: agreed.Revision, Base: shown.Base(agreed)}
	headers := shown.headers[head.Base.Number-shown.first+1:]
	if len(headers) > maxNewBlocks {
		headers, head.Beyond = headers[:maxNewBlocks], shown.Head()
	}
	head.Headers = slices.Clone(headers)
	if n.Sequencer {
		head.SequencerShown, _ = n.Readings[0].peak.shares(shown.first, shown.Head().Number, shown.At)
	}
	return head
}

// Window says which readings count.
type Window struct {
	// A node counts if it answered a request sent at or after Since, and is not frozen at Now.
	Since, Now time.Time
	// If MovedSince is not zero, its head must also have changed since then.
	MovedSince time.Time
	// MayTrail is set where an answer may trail the truth by as much as healthy nodes do. A check
	// may, and a refutation may not.
	MayTrail bool
}

// Lately is the window of the nodes that are heard now.
func Lately(now time.Time) Window { return Window{Since: now.Add(-MaxLag), Now: now} }

func (n *Nodes) frozen(r *Reading, now time.Time) bool {
	return n.BlockTime > 0 && now.Sub(r.moved) >= max(frozenAfterBlocks*n.BlockTime, MaxLag)
}

// movesOften reports whether a notice can wait for the chain's next block, as a sign that its
// nodes are not frozen, and still come within the 10 s that are promised.
func (n *Nodes) movesOften() bool { return n.BlockTime > 0 && n.BlockTime <= 4*time.Second }

func (n *Nodes) heard(r *Reading, w Window) bool {
	return !r.Asked.IsZero() && !r.Asked.Before(w.Since) && !r.moved.Before(w.MovedSince) && !n.frozen(r, w.Now)
}

// Concur reports whether Agree nodes are heard, and bear something out.
func (n *Nodes) Concur(w Window, bearsOut func(*Reading) bool) bool {
	count := 0
	for _, r := range n.Readings {
		if n.heard(r, w) && bearsOut(r) {
			count++
		}
	}
	return count >= n.Agree
}

// Silent reports whether too few nodes are heard for any block to stand.
func (n *Nodes) Silent(w Window) bool { return !n.Concur(w, func(*Reading) bool { return true }) }

// highest returns the greatest height that Agree nodes, of those heard, reach by some measure.
func (n *Nodes) highest(w Window, height func(*Reading) (uint64, bool)) (uint64, bool) {
	heights := make([]uint64, 0, 8)
	for _, r := range n.Readings {
		if n.heard(r, w) {
			if h, any := height(r); any {
				heights = append(heights, h)
			}
		}
	}
	if len(heights) < n.Agree {
		return 0, false
	}
	slices.Sort(heights)
	return heights[len(heights)-n.Agree], true
}

// Concurred returns the longest branch that Agree nodes hold.
func (n *Nodes) Concurred(agreed Agreed, w Window) (longest Branch, any bool) {
	for _, one := range n.Readings {
		if !n.heard(one, w) {
			continue
		}
		number, concur := n.highest(w, func(r *Reading) (uint64, bool) { return r.shares(one.first, one.Head().Number, one.At) })
		if concur && (!any || number > longest.Head().Number) {
			longest, any = one.upTo(number, agreed), true
		}
	}
	return longest, any
}

// Finalized returns the highest block of a branch that Agree nodes call final, or 0.
func (n *Nodes) Finalized(b Branch, w Window) uint64 {
	number, _ := n.highest(w, func(r *Reading) (uint64, bool) {
		return r.shares(b.first, min(b.Head().Number, r.Finalized), b.At)
	})
	return number
}

// Recorded reports whether an agreed branch holds every block that Agree nodes had at w.Since.
func (n *Nodes) Recorded(agreed Agreed, w Window) bool {
	head := agreed.At(agreed.Top)
	hadNoMore := func(r *Reading, at time.Time) bool {
		return r.Tip == head || slices.ContainsFunc(r.recorded[:], func(by since[uint64]) bool {
			return by.value <= agreed.Revision && !by.at.Before(at)
		})
	}
	if n.Concur(w, func(r *Reading) bool { return hadNoMore(r, w.Since) }) {
		return true
	}
	// One node gets each block first. Without this, the wait for the next node would be a retry whenever
	// there is none to spare. The node must have been seen to move on: at first sight it could be any way ahead.
	if !w.MayTrail || !n.Concur(w, func(r *Reading) bool { return r.Has(head) && hadNoMore(r, w.Since.Add(-MaxLag)) }) {
		return false
	}
	shown, any := n.Concurred(agreed, Lately(w.Now))
	return any && agreed.Has(shown.Head())
}

// NewsSince returns when a node last began to show blocks that were not agreed, or zero if none
// shows any. If they are real, other nodes follow within MaxLag.
func (n *Nodes) NewsSince() (since time.Time) {
	for _, r := range n.Readings {
		since = later(since, r.ahead.at)
	}
	return since
}

// Settlement is what a validator knows of settlement.
type Settlement struct {
	*Nodes
	Agreed Agreed
	// Revised is when the validator last saw the agreed branch change, or else when it started.
	Revised time.Time
}

// stands reports whether the agreed head stands, and with it every posted block.
func (s Settlement) stands(w Window) bool { return s.Stands(s.Agreed.At(s.Agreed.Top), w) }

func (s Settlement) recorded(w Window) bool { return s.Recorded(s.Agreed, w) }

// State sums up one of the nodes, for an operator.
func (n *Nodes) State(r *Reading, now time.Time) api.NodeState {
	long := func(at time.Time) bool { return r.Asked.Sub(at) > MaxLag }
	switch w := Lately(now); {
	case r.Asked.Before(w.Since):
		return api.NodeUnreachable
	case n.frozen(r, now):
		return api.NodeFrozen
	case r.rival.value != api.Block{} && long(r.rival.at), r.overFinal.value && long(r.overFinal.at) && !n.Silent(w):
		return api.NodeDissenting
	case r.lacks.value != 0 && long(r.lacks.at):
		return api.NodeBehind
	}
	return api.NodeHealthy
}
