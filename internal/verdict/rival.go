package verdict

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
)

// A rival is the usual proof that a chain has dropped a block, and the only proof that settlement has.

// replacedFrom returns the first live block, from a height up, that the nodes have replaced, or zero.
//
// It times how long that block has been missing, and not how long its rival has been there. Example: the nodes show
// three rivals of A5 in turn, each for 20 ms. None lasts for RivalLasts, but A5 is replaced all the same.
func (l *look) replacedFrom(low uint64) api.Block {
	agreed := l.agreed
	l.suspectReplaced(low)
	if !l.replaced.raised() {
		return noBlock
	}
	suspected := l.replaced.About.Number
	assert(low <= suspected && suspected <= agreed.Live, "only a live block that can be replaced is suspected of it")
	left := func(r *Reading) (uint64, bool) {
		rival := r.rival(agreed)
		first := max(suspected, rival.Number)
		if l.lingers(r) && !l.rivalIsPosted(rival) {
			first = max(first, rival.Number+1)
		}
		return first, rival != noBlock && first <= agreed.Top && l.hasLeft(r, agreed.At(first), rival)
	}
	asked := l.ask(&l.Ask, &l.replaced, l.rivalMustLast())
	first := l.nodes.lowest(asked, left)
	if first > agreed.Live {
		return noBlock
	}
	return agreed.At(first)
}

// suspectReplaced raises, moves or ends the suspicion that a block, from a height up, has been replaced.
func (l *look) suspectReplaced(low uint64) {
	agreed, anyRival := l.agreed, func(*Reading, api.Block) bool { return true }
	shown := max(low, l.nodes.rivalFrom(agreed, Lately(l.now), anyRival))
	// A deeper rival is timed once the higher one is proven, and does not wait for that one's notice.
	proven := slices.ContainsFunc(l.drops, func(d *drop) bool { return d.About.Number <= l.replaced.About.Number })
	deeper := proven && shown < l.replaced.About.Number
	if !l.replaced.raised() || deeper {
		l.replaced = Suspicion{About: api.Block{Number: shown}, Since: l.now}
	}
	low = max(low, l.replaced.About.Number)
	if low <= agreed.Live {
		if through, ok := l.nodes.StandsThrough(agreed, Lately(l.now)); ok {
			low = max(low, through+1)
		}
	}
	if low > agreed.Live {
		l.replaced = Suspicion{}
	} else {
		l.replaced.About = agreed.At(low)
	}
}

// rivalFrom returns the lowest height by which Agree nodes show a rival that counts. It is above any block if they
// do not.
func (n *Nodes) rivalFrom(agreed Agreed, w Window, counts func(r *Reading, rival api.Block) bool) uint64 {
	return n.lowest(w, func(r *Reading) (uint64, bool) {
		rival := r.rival(agreed)
		return rival.Number, rival != noBlock && counts(r, rival)
	})
}

// rivalMustLast returns how much of RivalLasts was left when the suspicion arose. The sequencer's node shows a rival
// before the others do, and would have been the first to leave a mere sibling again.
func (l *look) rivalMustLast() time.Duration {
	rival := l.nodes.Readings[0].rival(l.agreed)
	if !l.nodes.Sequencer || rival.Number > l.replaced.About.Number {
		return RivalLasts
	}
	lasted := l.replaced.Since.Sub(l.nodes.deciding(1).leftSince(l.agreed, l.now))
	if lasted < 0 || lasted > MaxLag {
		return RivalLasts // No healthy node trails for longer, so that one may be on a branch of its own.
	}
	return max(0, RivalLasts-lasted)
}

// hasLeft reports whether a node's rival shows that its chain has left an agreed block.
//
// A node that showed A5 and now shows A5' has left A5. One that never showed A5 may only be trailing: the chain may
// have built A5' first, and then replaced it with A5. So that node is asked again after MaxLag. If there is any sign
// that it has frozen on the way, its head must move too.
func (l *look) hasLeft(r *Reading, b, rival api.Block) bool {
	assert(rival.Number <= b.Number, "a rival replaces only the blocks from its own height up")
	onlyDoubt, headHasFallen := r.onlyCastsDoubt(l.agreed), l.agreed.dropped(r.Tip)
	if l.rivalIsPosted(rival) && (onlyDoubt || headHasFallen) {
		return true
	}
	if onlyDoubt && !l.lingers(r) {
		return false
	}
	if l.cameFrom(r, b, rival) {
		return true
	}
	// held: the node had the block. older: the rival may have come before the block.
	held, older := r.hadShown(l.agreed, b.Number), l.agreed.dropped(rival)
	if l.mayBeStale(r, b, rival) || headHasFallen {
		held, older = false, true
	}
	late := l.ask(&l.Ask, &l.replaced, MaxLag)
	older = older || l.shownBefore(r.Tip, b)
	onlyFromBatch := !l.agreed.shown(b.Number)
	mayBeFrozen := older || onlyFromBatch || !l.nodes.Stands(rival, late)
	if mayBeFrozen && !held {
		late = l.nodes.moving(late, l.replaced.Since.Add(MaxLag))
	}
	return l.nodes.Heard(r, late)
}

// lingers reports whether a node's long stay on a sibling shows that the blocks above it are dropped. That is a low
// head in all but name. So the marked sequencer's node must have come down as low, and cannot have restarted since.
// Replicas may go back though their chain has not, and an old disk may be on a sibling that the chain has left.
func (l *look) lingers(r *Reading) bool {
	own := l.nodes.Readings[0]
	sequencerIsAsLow := l.nodes.Sequencer && own.lingersOnSibling(l.agreed) && own.Tip.Number <= r.Tip.Number
	cameDown := slices.ContainsFunc(own.lowHeads, func(low lowHead) bool {
		isThere := low.to == own.Tip.Number && low.to < l.agreed.Top
		return isThere && low.rewound && own.hadShown(l.agreed, low.to+1)
	})
	return sequencerIsAsLow && cameDown && l.now.Sub(own.Asked) <= MaxLag && r.lingersOnSibling(l.agreed)
}

// cameFrom reports whether a node had a block, and has surely come to its rival since.
// A head that has fallen may have come back from an old disk.
func (l *look) cameFrom(r *Reading, b, rival api.Block) bool {
	isNew := !l.agreed.dropped(rival) && !l.agreed.dropped(r.Tip)
	return isNew && r.hadShown(l.agreed, b.Number) && !l.mayBeStale(r, b, rival)
}

// mayBeStale reports whether a node's rival of a block may be out of date, even if the node once had that block.
func (l *look) mayBeStale(r *Reading, b, rival api.Block) bool {
	// It had its head well before the suspicion arose, and another node still holds the block.
	oldHead := l.nodes.moved(&r.stay).Add(2 * MaxLag).Before(l.replaced.Since)
	disputed := oldHead && l.nodes.any(Lately(l.now), func(other *Reading) bool { return other.Has(b) })
	// The core forgets what settlement has dropped at or below its finalized height.
	// So a rival there may be an old disk's, unless the node calls it final.
	forgotten := l.agreed.isSettlement() && rival.Number <= l.agreed.Final && r.Finalized < rival.Number
	// The block has only now lost its batch, and the node may have frozen while that still counted.
	beforeLostBatch := r.stay.shown.Before(l.lostBatch)
	return disputed || forgotten || beforeLostBatch
}

// shownBefore reports whether some node had a head before any had an agreed block.
func (l *look) shownBefore(tip, b api.Block) bool {
	first := l.nodes.publishedBy(l.agreed, b.Number, l.now)
	isTip := func(head api.Block) bool { return head == tip }
	return first.Before(l.now) && l.nodes.firstShown(first, isTip).Before(first)
}

// leftSince returns the time since which Agree nodes have been seen on a rival of a branch, or now.
func (n *Nodes) leftSince(old Agreed, now time.Time) time.Time {
	longer, _ := n.highest(Lately(now), func(r *Reading) (uint64, bool) {
		since, rival := now, r.rival(old)
		for s := range r.stays {
			onRival := rival != noBlock && s.tip.Number >= rival.Number && r.Has(s.tip)
			if !onRival {
				break
			}
			since = s.shown
		}
		return uint64(max(0, now.Sub(since))), true
	})
	return now.Add(-time.Duration(longer))
}
