package feed

import (
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/meridian/internal/traffic"
)

// Block is a block as a follower knows it.
type Block struct {
	traffic.Block
	// Hash is zero for the history, which followers derive from the plan.
	Hash common.Hash `json:"hash"`
	// Batches are those in a block of settlement.
	Batches []traffic.Batch `json:"batches,omitempty"`
	// Seen is when the follower learned of the block.
	Seen time.Time `json:"-"`
}

// Branch is an immutable view of one chain.
type Branch struct {
	// Blocks are the canonical blocks in order, from the history or from a little before the
	// expiry window, to the head. It is never empty, and every block of a chain has messages.
	Blocks []Block
	// RolledBack are the last few blocks that were published and then replaced, for whatever
	// reason. Some of their logs may have reappeared.
	RolledBack []Block
	// Highest is the highest number that the chain has ever published.
	Highest uint64
	// Live is whether the chain's node has been heard from lately.
	Live bool

	// standIn is the anchor's number if there is no history, and otherwise 0.
	standIn       uint64
	expirySeconds uint64
}

// Age is a class of messages. The four are in the order of [workload.MessageAge].
type Age int

// The ages of messages.
const (
	// Fresh is the last few blocks.
	Fresh Age = iota
	// Minutes is 1 to 10 minutes old.
	Minutes
	// Oldest is the oldest unexpired.
	Oldest
	// Window is all that have not expired.
	Window
)

const (
	// fewBlocks is how many blocks count as the freshest, or the oldest.
	fewBlocks = 3
	// keptRolledBack bounds RolledBack.
	keptRolledBack = 32
	// keptExpiredSeconds is how long a block stays in view after it has expired.
	keptExpiredSeconds = 600
)

// Head returns the newest block.
func (b *Branch) Head() *Block { return &b.Blocks[len(b.Blocks)-1] }

// At returns the canonical block with a number, or nil.
func (b *Branch) At(number uint64) *Block {
	if i := number - b.Blocks[0].Number; i < uint64(len(b.Blocks)) {
		return &b.Blocks[i]
	}
	return nil
}

// Through returns the branch without the blocks above a number. The first block always stays.
func (b *Branch) Through(number uint64) *Branch {
	cut, first := *b, b.Blocks[0].Number
	cut.Blocks = b.Blocks[:min(max(number, first), b.Head().Number)-first+1]
	return &cut
}

// Aged returns the blocks of an age class, oldest first, whose messages can be consumed from
// timestamp until timeout seconds later. A class with no blocks yet gives the oldest there are.
// The result is empty only if nothing can be consumed.
func (b *Branch) Aged(age Age, timestamp, timeout uint64) []Block {
	usable := between(b.Blocks, before(timestamp+timeout, b.expirySeconds), timestamp)
	if len(usable) > 1 && usable[0].Number == b.standIn {
		usable = usable[1:]
	}
	switch age {
	case Fresh:
		return usable[max(0, len(usable)-fewBlocks):]
	case Window:
		return usable
	case Minutes:
		if aged := between(usable, before(timestamp, 600), before(timestamp, 60)); len(aged) > 0 {
			return aged
		}
	}
	return usable[:min(len(usable), fewBlocks)]
}

// between returns the blocks with timestamps from first to last, inclusive.
func between(blocks []Block, first, last uint64) []Block {
	blocks = blocks[sort.Search(len(blocks), func(i int) bool { return blocks[i].Timestamp >= first }):]
	return blocks[:sort.Search(len(blocks), func(i int) bool { return blocks[i].Timestamp > last })]
}

func before(timestamp, seconds uint64) uint64 { return timestamp - min(timestamp, seconds) }

// withHead returns the branch after its head has moved to a block, which is either on the branch
// or the child of a block that is. It shares memory with b, which must not be moved again.
func (b *Branch) withHead(head Block) *Branch {
	next, first := *b, b.Blocks[0].Number
	if head.Number <= first {
		head = b.Blocks[0]
	}
	if known := b.At(head.Number); known != nil && (known.Hash == head.Hash || known.Hash == common.Hash{}) {
		next.dropAbove(head.Number)
		return &next
	}
	next.dropAbove(head.Number - 1)
	next.Blocks = between(append(next.Blocks, head), before(head.Timestamp, b.expirySeconds+keptExpiredSeconds), head.Timestamp)
	next.Highest = max(b.Highest, head.Number)
	return &next
}

func (b *Branch) dropAbove(number uint64) {
	keep := int(number-b.Blocks[0].Number) + 1
	if keep >= len(b.Blocks) {
		return
	}
	dropped := slices.Concat(b.RolledBack, b.Blocks[keep:])
	b.RolledBack = dropped[max(0, len(dropped)-keptRolledBack):]
	b.Blocks = slices.Clip(b.Blocks[:keep]) // Older views still hold what lies beyond.
}
