package transfers

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// A source that has failed is asked again after a pause that grows with the want's age, within these bounds.
	minPeersPause, maxPeersPause = pace / 2, 5 * time.Second
	minNodesPause, maxNodesPause = 250 * time.Millisecond, 5 * time.Minute
	// Validators take turns to read a block that no peer has: soon if it is undone, as its nodes may drop it.
	undoneTurn, standingTurn = 300 * time.Millisecond, 2 * time.Second
	// MaxCollecting is the longest that an undone block counts as on its way, and minCollecting the shortest.
	MaxCollecting, minCollecting = 30 * time.Second, 2 * time.Second
)

// want is a block of which the record lacks something.
type want struct {
	api.ChainBlock
	// since is when the block was first wanted, was digested or fell, whichever is latest.
	since time.Time
	// These are the agreed state's word. logs is 0 if it is not known.
	undone, final, digested bool
	logs                    int
	// These are the store's.
	hasDeliveries, hasContents, filed bool
	// header and outline are set if this validator has read the block's receipts.
	header  ethrpc.Header
	outline *Outline

	peers, nodes, archive attempts
}

// attempts is how a source has been asked for a block.
type attempts struct {
	underWay bool
	failures int
	next     time.Time
}

func (a *attempts) due(now time.Time) bool { return !a.underWay && !now.Before(a.next) }

// end follows each attempt. If the block is still wanted, it was a failure.
func (a *attempts) end(now time.Time, pause time.Duration) {
	a.underWay, a.failures, a.next = false, a.failures+1, now.Add(pause)
}

func isUndone(c safety.Chain, b api.Block) bool { return !c.IsLive(b) && (c.Has(b) || c.IsGone(b)) }

// follow takes the agreed state's word on the block.
func (w *want) follow(c safety.Chain, now time.Time) {
	onBranch, undone := c.Has(w.Block), isUndone(c, w.Block)
	digested := w.digested || (onBranch && c.At(w.Block.Number).Digested)
	if undone != w.undone || digested != w.digested {
		w.since = now
		w.peers, w.nodes = attempts{underWay: w.peers.underWay}, attempts{underWay: w.nodes.underWay}
		w.archive = attempts{underWay: w.archive.underWay}
	}
	if onBranch {
		w.logs = max(w.logs, int(c.At(w.Block.Number).Logs))
	} else {
		w.logs = max(w.logs, int(c.LogsOfGone(w.Block)))
	}
	w.undone, w.digested = undone, digested
	w.final = !undone && (!onBranch || w.Block.Number == c.Height(api.Finalized))
}

// look takes the store's word on the block.
func (w *want) look(s *store) {
	w.hasDeliveries, w.hasContents = s.link(w.ChainBlock) != nil, s.hasContents(w.ChainBlock)
	w.filed = w.hasContents && s.hasUndone(w.ChainBlock)
}

func (w *want) large() bool { return w.logs > ethrpc.MaxPayloads }

func (w *want) needsDeliveries() bool { return !w.undone && !w.hasDeliveries }

// needsContents reports whether the block's transactions are wanted here. While a large block stands, only the
// validator that has digested it keeps them. Once a block is final, its nodes do.
func (w *want) needsContents() bool {
	keptHere := !w.final && (!w.large() || w.outline != nil)
	return !w.hasContents && (w.undone || keptHere)
}

func (w *want) needsFiling() bool { return w.undone && !w.filed }

func (w *want) met() bool { return !w.needsDeliveries() && !w.needsContents() && !w.needsFiling() }

// dueOfPeers reports whether to ask the peers. They have nothing of a live block until one has read it.
func (w *want) dueOfPeers(now time.Time) bool {
	mayBeRead := w.digested || w.undone || w.final
	readHere := w.outline != nil && w.hasDeliveries && w.nodes.failures == 0 && !w.undone
	return mayBeRead && !readHere && w.peers.due(now)
}

// dueOfNodes reports whether to ask the nodes. rank is this validator's place among those that might.
func (w *want) dueOfNodes(now time.Time, rank func(*want) int) bool {
	switch {
	case !w.nodes.due(now), !w.needsContents() && !w.needsDeliveries():
		return false
	case w.outline != nil && !w.needsDeliveries():
		return true
	case w.peers.failures == 0:
		return false
	case w.final:
		return true
	case w.undone:
		return now.Sub(w.since) >= time.Duration(rank(w))*undoneTurn
	}
	return now.Sub(w.since) >= standingTurn/2+time.Duration(rank(w))*standingTurn
}

// dueOfArchive reports whether to ask the archive. It is only for an undone block that the peers lack.
func (w *want) dueOfArchive(now time.Time) bool {
	return w.undone && !w.hasContents && w.peers.failures > 0 && w.archive.due(now)
}

// before orders reads: undone blocks first, and then the smallest, so that a short ration completes the most blocks.
func (w *want) before(other *want) bool {
	if w.undone != other.undone {
		return w.undone
	}
	return w.logs < other.logs || (w.logs == other.logs && w.Block.Number < other.Block.Number)
}

// collecting reports whether the block is undone, and may soon be filed.
func (w *want) collecting(now time.Time) bool {
	age, untried := now.Sub(w.since), w.hasContents || w.nodes.failures == 0 || (w.archive.underWay && w.archive.failures == 0)
	return w.needsFiling() && (age < minCollecting || (untried && age < MaxCollecting))
}

// dispensable reports whether the want may give up its place to another.
func (w *want) dispensable(now time.Time) bool {
	hopeless := (w.nodes.failures > 0 && !w.archive.underWay) || now.Sub(w.since) > MaxCollecting
	return hopeless && !w.needsDeliveries() && !w.hasContents
}
