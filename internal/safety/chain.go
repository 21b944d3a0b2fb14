package safety

import (
	"slices"

	"github.com/benbjohnson/immutable"
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// siblingsKept bounds the gone blocks of one height, of which a chain could make any number.
const siblingsKept = 1024

// chain is what is agreed about one chain.
//
//	finalized   cross-safe   cross-unsafe   matched   local-unsafe     top
//	    ■──────────■─────────────■────────────■───────────■ ─ ─ ─ ─ ─ ─ ✗
//	    └───────────────────────── live ──────────────────┘└─ invalid ─┘
type chain struct {
	id     message.ChainID
	anchor api.Block
	// branch holds the canonical blocks, from the finalized head to the top: the
	// settled ones, then what the chain has published on them.
	branch *immutable.List[*block]
	// gone holds, by number, the blocks that have left the branch.
	gone      *immutable.SortedMap[uint64, []*block]
	goneCount int
	// batches holds what has been posted above the finalized head, in settlement's order.
	batches *immutable.List[*postedBatch]
	// unread holds the settlement blocks whose batches of this chain are still to be recorded. They follow all in batches.
	unread *immutable.List[unreadBlock]
	// rewinds holds the latest announcements whose blocks have not returned, oldest first.
	rewinds []Rewind
	marks
}

// marks are a chain's plain fields.
type marks struct {
	// Heads is indexed by level.
	Heads [api.Finalized + 1]uint64
	// Matched is the highest live block up to which every digest is complete.
	Matched uint64
	// Posted is the settled head, which is live. It results from the first Taken batches: all of them, unless Paused.
	Posted, Taken uint64
	// Published is the head that the chain last showed.
	Published api.Block
	// Revision rises when Published changes, or settlement changes the branch.
	Revision uint64
	Owed     *api.Rebuild `rlp:"nil"`
	// LastNotice is the latest notice that lists this chain.
	LastNotice uint64 `rlp:"optional"`
	// SequencerShown is the highest block of the branch that the sequencer's own node has shown.
	SequencerShown uint64 `rlp:"optional"`
	// Abandoned is set from an Abandon until the chain's next Head.
	Abandoned *abandonment `rlp:"optional,nil"`

	// Shown is the highest block of the branch that the chain's nodes hold. Any above it came from batches.
	Shown uint64 `rlp:"optional"`
	// Sound is the highest cross-unsafe block that depends on nothing which a batch might displace.
	Sound uint64 `rlp:"optional"`
	// Corroborated is the highest block that is cross-safe, or that the chain's
	// nodes have shown since the last late batch. See replay.go.
	Corroborated uint64 `rlp:"optional"`
	// Paused is set if the last batch taken stops at a block that cannot be taken yet, nor skipped.
	Paused bool `rlp:"optional"`
	// Rival is that block, if what it needs is a [Trial]. Otherwise it is zero.
	Rival api.Block `rlp:"optional"`
	// Read counts the batches of the first unread block that have been recorded.
	Read uint64 `rlp:"optional"`
}

// block is immutable once it is part of a State.
type block struct {
	api.Block
	// Time is zero for a block known only from a batch, until it is digested.
	Time     uint64
	Digested bool
	Messages uint64
	// Reach has, for each chain, the highest block that this block links to. Missing entries are zero.
	//
	// Up to the chain's Matched it includes the ancestors' links, so it never falls, and a chain's
	// part in a cut is found by bisection however long finality stalls. Above Matched it does not:
	// passing each new link to every descendant took quadratic time when many blocks came at once.
	Reach []uint64
	// Edges are in the order of their logs, and are kept until the block is cross-unsafe.
	Edges []Edge
	Waits []Wait
	// Fate is set on a block that is gone, and on the first invalid block of a branch.
	Fate *fate  `rlp:"nil"`
	Logs uint64 `rlp:"optional"`
	// Declared is set while Reach has links that rest on the word of the block's sequencer. Proven is Reach without those.
	Declared bool     `rlp:"optional"`
	Proven   []uint64 `rlp:"optional"`
}

// fate says why a block is no longer live.
type fate struct {
	// Invalid is for ever. Otherwise the block is rolled back, and may return.
	Invalid bool
	Cause   api.Cause
	Origin  api.ChainBlock
	// Via is the next block on the path to Origin, if there is one.
	Via    *api.ChainBlock `rlp:"nil"`
	Detail string
	// Notice is the notice that reported this fate, or zero if none did.
	Notice uint64 `rlp:"optional"`
}

func newChain(spec ChainSpec) chain {
	n := spec.Anchor.Number
	return chain{
		id:      spec.ID,
		anchor:  spec.Anchor,
		branch:  immutable.NewList(&block{Block: spec.Anchor, Time: spec.AnchorTime, Digested: true}),
		gone:    immutable.NewSortedMap[uint64, []*block](nil),
		batches: immutable.NewList[*postedBatch](),
		unread:  immutable.NewList[unreadBlock](),
		marks: marks{
			Heads: [...]uint64{0, n, n, n, n}, Matched: n, Posted: n, Published: spec.Anchor,
			Shown: n, Sound: n, Corroborated: n,
		},
	}
}

func (b *block) complete() bool { return b.Digested && len(b.Waits) == 0 }

func (c *chain) final() uint64 { return c.Heads[api.Finalized] }
func (c *chain) live() uint64  { return c.Heads[api.LocalUnsafe] }
func (c *chain) top() uint64   { return c.final() + uint64(c.branch.Len()) - 1 }

// at returns the block of the branch with that number, which must exist.
func (c *chain) at(number uint64) *block { return c.branch.Get(int(number - c.final())) }

// update replaces a block of the branch with a changed copy.
func (c *chain) update(number uint64, change func(*block)) {
	b := *c.at(number)
	change(&b)
	c.branch = c.branch.Set(int(number-c.final()), &b)
}

// has reports whether a block is on the branch, and not below the finalized head.
func (c *chain) has(b api.Block) bool {
	return b.Number >= c.final() && b.Number <= c.top() && c.at(b.Number).Hash == b.Hash
}

func (c *chain) isLive(b api.Block) bool { return b.Number <= c.live() && c.has(b) }

func (c *chain) name(number uint64) api.ChainBlock {
	return api.ChainBlock{ChainID: c.id, Block: c.at(number).Block}
}

func (c *chain) findGone(b api.Block) *block {
	siblings, _ := c.gone.Get(b.Number)
	for _, sibling := range siblings {
		if sibling.Hash == b.Hash {
			return sibling
		}
	}
	return nil
}

// fateOf returns nil for a block that is live or unknown.
func (c *chain) fateOf(b api.Block) *fate {
	if !c.has(b) {
		if gone := c.findGone(b); gone != nil {
			return gone.Fate
		}
		return nil
	}
	if own := c.at(b.Number).Fate; own != nil || b.Number <= c.live() {
		return own
	}
	root := c.at(c.live() + 1).Fate
	return &fate{Invalid: true, Cause: root.Cause, Origin: root.Origin, Via: new(c.name(c.live() + 1)), Notice: root.Notice}
}

func (c *chain) isInvalid(b api.Block) bool {
	f := c.fateOf(b)
	return f != nil && f.Invalid
}

// hasFallenBy reports whether a block above the finalized head, and no higher than a number, is gone or invalid.
func (c *chain) hasFallenBy(number uint64) bool {
	it := c.gone.Iterator()
	it.Seek(c.final() + 1)
	lowest, _, anyGone := it.Next()
	return anyGone && lowest <= number || c.live() < min(number, c.top())
}

// remember keeps a block that is not on the branch.
func (c *chain) remember(b *block) {
	c.forget(b.Block)
	siblings, _ := c.gone.Get(b.Number)
	c.setGone(b.Number, append(slices.Clip(siblings[max(0, len(siblings)+1-siblingsKept):]), b))
}

// rememberInvalid makes a block that is not on the branch invalid. It takes no notice, as nothing rests on the block.
func (c *chain) rememberInvalid(b api.Block, f fate) {
	invalid := block{Block: b}
	f.Invalid, f.Notice = true, 0
	if gone := c.findGone(b); gone != nil {
		invalid, f.Notice = *gone, gone.Fate.Notice
	}
	invalid.Fate = &f
	c.remember(&invalid)
}

func (c *chain) forget(b api.Block) {
	if c.findGone(b) == nil {
		return
	}
	siblings, _ := c.gone.Get(b.Number)
	c.setGone(b.Number, slices.DeleteFunc(slices.Clone(siblings), func(s *block) bool { return s.Hash == b.Hash }))
}

func (c *chain) setGone(number uint64, siblings []*block) {
	old, _ := c.gone.Get(number)
	if c.goneCount += len(siblings) - len(old); len(siblings) == 0 {
		c.gone = c.gone.Delete(number)
	} else {
		c.gone = c.gone.Set(number, siblings)
	}
}

// extend adds a block to the top of the branch. One that was rolled back returns
// undigested, for its sources may have changed since. One that was invalid stays so.
func (c *chain) extend(hash common.Hash, time uint64) {
	parent := c.at(c.top())
	b := &block{Block: api.Block{Number: parent.Number + 1, Hash: hash}, Time: time}
	if gone := c.findGone(b.Block); gone != nil {
		b.Time = max(b.Time, gone.Time)
		if gone.Fate.Invalid {
			b.Fate = gone.Fate
		}
		c.forget(b.Block)
	}
	if c.live() == parent.Number && b.Fate == nil {
		c.Heads[api.LocalUnsafe] = b.Number
	}
	if b.Block == c.Published {
		c.Shown = b.Number
	}
	c.branch = c.branch.Append(b)
}
