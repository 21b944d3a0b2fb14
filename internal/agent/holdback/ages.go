package holdback

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/ethrpc"
)

const (
	// keptOldHeads is how many heads are kept once they are old enough, for a rollback to come back to.
	keptOldHeads = 256
	// maxHeads bounds all that are kept. A head that finds no room is as old as the next one that does.
	maxHeads = 4096
	// stuckAfter is how long past the hold the batcher may get nothing before the operator is told.
	stuckAfter = time.Minute
)

// blockID names a block as op-node does, with a plain number.
type blockID struct {
	Number uint64      `json:"number"`
	Hash   common.Hash `json:"hash"`
}

// onBranch asks the node whether a block is on its present branch.
type onBranch func(blockID) (bool, error)

// ages knows how long each block has been on the node's branch. It goes by the agent's monotonic clock and not by
// timestamps, so no wrong clock can stop the batcher, and a rebuilt block waits as long as any other.
type ages struct {
	hold time.Duration
	// heads are blocks of the present branch that were seen as its head, lowest first.
	// A block that was never seen as the head is as old as the next one that was.
	heads []seenHead
	// began is when the first head was seen.
	began time.Time
	// head is the number of the latest.
	head uint64
	// highestOld is the highest block that was old enough at the last look.
	// stuckSince, unless zero, is since when it has stood still below the head.
	highestOld uint64
	stuckSince time.Time
}

type seenHead struct {
	blockID
	at time.Time
}

// allowance is what the batcher may have.
type allowance struct {
	// height is the highest block that it may have. head is the node's.
	height, head uint64
	// starting is set for the first hold, in which no block is known to be old enough.
	// stuck is set if the chain has long replaced each new block within the hold.
	starting, stuck bool
	heads           []seenHead
}

// has reports whether the batcher may have a block, which was read before the allowance was.
func (a allowance) has(block blockID) bool {
	isRival := func(h seenHead) bool { return h.Number == block.Number && h.Hash != block.Hash }
	return block.Number <= a.height && !slices.ContainsFunc(a.heads, isRival)
}

// observe takes in the node's head, and forgets the blocks that the node has left.
func (a *ages) observe(head ethrpc.Header, now time.Time, ask onBranch) error {
	kept, err := countStanding(a.heads, func(block blockID) (bool, error) {
		if block.Number+1 >= head.Number {
			return block.Hash == head.Hash || block.Hash == head.Parent, nil
		}
		return ask(block)
	})
	if err != nil {
		return err
	}
	if kept < len(a.heads) {
		a.heads = slices.Clone(a.heads[:kept]) // An allowance may still have the old ones.
	}
	isNew := kept == 0 || a.heads[kept-1].Hash != head.Hash
	if isNew && kept < maxHeads {
		a.heads = append(a.heads, seenHead{blockID{head.Number, head.Hash}, now})
	}
	if a.head = head.Number; a.began.IsZero() {
		a.began = now
	}
	return nil
}

// countStanding finds how many heads are still on the branch, by bisection. It tries the last first, as nearly always all are.
func countStanding(heads []seenHead, ask onBranch) (int, error) {
	low, high := 0, len(heads)
	for probe := high - 1; low < high; probe = (low + high) / 2 {
		stands, err := ask(heads[probe].blockID)
		if err != nil {
			return 0, err
		}
		if stands {
			low = probe + 1
		} else {
			high = probe
		}
	}
	return low, nil
}

// allowed returns what the batcher may have.
func (a *ages) allowed(now time.Time) allowance {
	old := 0
	for old < len(a.heads) && now.Sub(a.heads[old].at) >= a.hold {
		old++
	}
	var height uint64
	if old > 0 {
		height = a.heads[old-1].Number
	}
	a.heads = a.heads[max(0, old-keptOldHeads):]

	if height != a.highestOld {
		a.highestOld, a.stuckSince = height, time.Time{}
	}
	if height == a.head {
		a.stuckSince = time.Time{}
	} else if a.stuckSince.IsZero() {
		a.stuckSince = now
	}
	return allowance{
		height: height, head: a.head, heads: a.heads, starting: now.Sub(a.began) < a.hold,
		stuck: height < a.head && now.Sub(a.stuckSince) >= a.hold+stuckAfter,
	}
}
