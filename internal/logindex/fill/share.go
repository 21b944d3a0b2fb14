package fill

import (
	"errors"
	"slices"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/message"
)

// A node that has its chain's finalized head may have pruned older receipts. So the peers may have the only copies of a
// living chain's logs too, and a validator that starts is not ready until the backfill has taken its share of those.

// Share is how a disk stands with its share of a chain. The worst is the highest. Peers exchange these numbers.
type Share int

const (
	// ShareHeld means that the disk has nothing more to take from its peers.
	ShareHeld Share = iota
	// ShareAwaited means that it may have.
	ShareAwaited
	// ShareRefused means that it is short of room, or that its writes fail.
	ShareRefused
	// ShareUnasked means that it has yet to ask the voter that is to leave for a dead chain's blocks. Not all of those are final.
	ShareUnasked
	// ShareUnread means that it has yet to be read through, or has damage that only the voter which is to leave might mend.
	ShareUnread
)

// ShareOf says whether this disk has taken its share of a chain from the live peers, and from one that is to leave,
// whether or not that one is heard. It has what failed tried again.
func (f *Filler) ShareOf(chain message.ChainID, leaving string) Share {
	f.index.Pledge()
	c, unserved := f.chain(chain), f.index.IsUnserved(chain)
	switch {
	case c == nil || !f.KnowsFinal(chain):
		return ShareUnasked
	case unserved && c.hasYetToAsk(leaving):
		return ShareUnasked
	case f.lacksRoom():
		return ShareRefused
	case unserved && f.copyingTrails(c):
		return ShareAwaited
	case unserved: // See also [Filler.Lacking].
	case f.seekEntrusted(c):
		return ShareAwaited
	case !f.hasPeersShare(c) || c.mayNeed(leaving):
		c.backfill.wake.Send()
		return ShareAwaited
	case c.unsaved.Load():
		c.walkAgain()
		return ShareRefused
	}
	return ShareHeld
}

// lacksRoom reports whether the file system or the budget may have cost this disk some of its share.
func (f *Filler) lacksRoom() bool {
	short := f.index.Shortage.LacksShare() // This comes first, as the end of a shortage makes a refill due.
	f.beginAgainIfDue()
	return short || f.index.IsLow() || f.index.LeftUntil() > 0
}

// hasYetToAsk reports whether an unserved chain's copying may have missed a block that a peer has.
func (c *chainFiller) hasYetToAsk(peer string) bool {
	missed := c.missed.Load()
	return missed == nil || missed.overlooked([]string{peer})
}

// mayNeed reports whether the backfill is stuck or has old blocks left, and has not asked a peer for them.
func (c *chainFiller) mayNeed(peer string) bool {
	gaps, hole := c.backfill.remaining(), c.hole.Load()
	if len(gaps) > 0 && hole != nil {
		return hole.overlooked([]string{peer})
	}
	return len(gaps) > 0 && gaps[0].lowest == 0
}

// deniedBlock is a block at which the backfill is stuck. What its deniers have below it has been taken.
type deniedBlock struct {
	logindex.BlockID
	denials
}

func (c *chainFiller) walkAgain() {
	c.hole.Store(nil)
	c.backfill.again()
}

// hasPeersShare reports whether the backfill has nothing more to get from the peers.
// No chain may count as served before [Filler.SetFinal] has been called for it.
func (f *Filler) hasPeersShare(c *chainFiller) bool {
	if f.index.WasNew && f.index.Shortage.LacksShare() && len(f.peers()) > 0 {
		return false
	}
	f.beginAgainIfDue()
	gaps := c.backfill.remaining()
	if len(gaps) == 0 || gaps[0].lowest > 0 { // All has been walked that was final at the start.
		return true
	}
	peers := f.peers()
	if len(peers) == 0 || (f.index.WasNew && f.omitsAVoter(peers)) {
		return false
	}
	if hole := c.hole.Load(); hole != nil {
		return !f.mayBeWholeOnADisk(hole.BlockID, peers)
	}
	next := gaps[0].nextID(c.id)
	ends, err := f.peersEndsBelow(peers, logindex.Height{Chain: c.id, Number: next.Segment().First})
	return err == nil && ends.held == 0 && !f.mayBeOnADisk(next, peers)
}

// omitsAVoter reports whether this validator is a voter, and another voter is not among some peers.
func (f *Filler) omitsAVoter(peers []string) bool {
	voters := f.index.ListVoters()
	return slices.ContainsFunc(voters, func(v logindex.Voter) bool { return v.Self }) &&
		slices.ContainsFunc(voters, func(v logindex.Voter) bool { return v.IsPeer() && !slices.Contains(peers, v.Peer) })
}

// fillBelowHole takes this validator's share of what the peers have below a block that is not to be had.
// It reports whether every peer has answered.
func (w *walk) fillBelowHole(hole logindex.BlockID) bool {
	for first, peers := hole, w.peers(); !w.mayBeWholeOnADisk(hole, peers); {
		w.chain.backfill.noteStuck(first)
		// A peer may have some of its pages. A disk with no room for those is walked again once it has.
		if _, err := w.mend(w.ctx, hole, peers); err != nil && !errors.Is(err, logindex.ErrNotHeld) && !errors.Is(err, logindex.ErrUnwritten) {
			return false
		}
		ends, err := w.peersEndsBelow(peers, hole.Height)
		if err != nil || ends.served == 0 {
			return err == nil
		}
		hole = logindex.FinalAt(hole.Chain, ends.served-1)
		w.copyPace.Pay(w.ctx, pace.FromPeer(0))
		top, err := w.fromAny(peers, hole)
		if err != nil {
			continue
		}
		var ended bool
		if hole, ended = w.fillFrom(top.Block); ended {
			return true
		}
	}
	return false
}

// mayBeWholeOnADisk is [Filler.mayBeOnADisk], but a copy with a damaged page does not count.
func (f *Filler) mayBeWholeOnADisk(id logindex.BlockID, peers []string) bool {
	return len(peers) == 0 || slices.ContainsFunc(peers, func(addr string) bool {
		p, err := f.pullFromDisk(f.ctx, addr, id)
		if err != nil {
			return !errors.Is(err, logindex.ErrNotHeld)
		}
		return len(f.index.Format.Holes(p)) == 0
	})
}

// fillFrom walks down from a final block, until the next hole or the last block that is worth keeping.
func (w *walk) fillFrom(top logindex.Block) (hole logindex.BlockID, ended bool) {
	at := gap{time: top.Time}
	for at.next.Number, at.next.Hash = top.Number, top.Hash; w.ctx.Err() == nil; {
		b, passed := w.pass(at)
		if !passed {
			break
		} else if b.Number == 0 || w.endsWalk(w.chain, b.Number, b.Time) {
			return hole, true
		}
		at.moveBelow(b)
	}
	return at.nextID(top.Chain), false
}

// noteCopied says that the disk has what it is to copy of a chain.
func (f *Filler) noteCopied(c *chainFiller) {
	if c.copied.Swap(true) {
		return
	}
	for _, other := range f.chains.Range {
		if !other.(*chainFiller).copied.Load() {
			return
		}
	}
	f.index.Disk.MarkFilled()
}
