package verdict

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// While a rollback waits for settlement, its notice is all but certain. Sequencers can be warned of it, and the blocks
// that will take the dropped ones' place can be read. Neither decides anything.

// warn notes that the blocks from one up will probably fall.
func (l *look) warn(first api.Block) {
	lowest := l.Falling == noBlock || first.Number < l.Falling.Number
	if lowest && first.Number > l.agreed.Firm && l.agreed.chain.IsLive(first) {
		l.Falling = first
	}
}

// warnEarly warns as soon as the sequencer's node has left a block, as its rival and the other nodes take a while.
// Whatever is sealed meanwhile would put the notice off. One node proves nothing, so this lasts only for MaxLag.
func (l *look) warnEarly() {
	first := l.nodes.deciding(l.nodes.Agree).lowest(Lately(l.now), func(r *Reading) (uint64, bool) {
		kept := l.agreed.shares(r.Branch)
		cameDown := kept < l.agreed.Live && r.cameDownTo(kept, l.agreed)
		return kept + 1, cameDown && !r.onOldBranch(l.agreed) && !l.agreed.mayBeObeying(r.Tip, r.rival(l.agreed))
	})
	if first <= l.agreed.Posted || first > l.agreed.Live {
		l.leaving = Suspicion{}
		return
	}
	l.leaving.note(l.agreed.At(first), l.now)
	if l.now.Sub(l.leaving.Since) < MaxLag {
		l.warn(l.leaving.About)
	}
}

// Surviving returns the live blocks that would be left if each chain lost its blocks from some height, or none for
// zero. It returns nil if no chain would lose any.
func Surviving(state *safety.State, lostFrom func(chain int) uint64) (left safety.Cut) {
	for i := range state.Network().Chains {
		if first := lostFrom(i); first > 0 && first > state.Chain(i).Firm() {
			cut := state.Without(i, first-1)
			for k := range left {
				cut[k] = min(cut[k], left[k])
			}
			left = cut
		}
	}
	return left
}

// Rivals returns the first blocks, up to some count, that the nodes show in the place of agreed ones.
func (n *Nodes) Rivals(agreed Agreed, count uint64, now time.Time) []ethrpc.Header {
	shown, _ := n.Concurred(agreed, Lately(now))
	first := shown.rival(agreed)
	if first == noBlock || first.Number <= agreed.Final {
		return nil
	}
	return shown.upTo(min(shown.Head().Number, first.Number+count-1), agreed).downTo(first.Number)
}
