package safety

import (
	"fmt"

	"github.com/benbjohnson/immutable"
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// A block whose logs no validator's disk has taken gets an object of its own in the archive, until its whole segment has one.

// maxArchivedBlocks bounds those of one chain. It is 18 hours of 2 s blocks.
const maxArchivedBlocks = 1 << 15

// ArchivedBlock gives the digest of the archive's object that has one block's logs. It needs [Rules4].
type ArchivedBlock struct {
	Chain uint32
	Block api.Block
	// Replaces is the digest that the proposer held, or zero. So a delayed record cannot undo a correction.
	Digest, Replaces common.Hash
	// Final says that parent links lead to the block from the finalized head. The core knows that only of later blocks.
	Final bool
}

// blockObject is what is agreed of one block's object.
type blockObject struct {
	Digest common.Hash
	Final  bool
}

func newBlockObjects() *immutable.SortedMap[api.Block, blockObject] {
	return immutable.NewSortedMap[api.Block, blockObject](blockOrder{})
}

func (r *ArchivedBlock) apply(t *step) error {
	c, err := t.chain(r.Chain)
	if err != nil {
		return err
	}
	held, known := c.blockObjects.Get(r.Block)
	next := blockObject{r.Digest, held.Final || r.Final || r.Block == c.slot(c.final()).id()}
	switch {
	case t.rules < Rules4 || r.Digest == common.Hash{}:
		return fmt.Errorf("%w: a block's object needs rules 4, and a digest", ErrInvalidRecord)
	case r.Final && r.Block.Number > c.final():
		return fmt.Errorf("%w: block %d of chain %s is not final", ErrInvalidRecord, r.Block.Number, c.id)
	case held == next:
		return ErrNoNews
	case held.Digest != r.Digest && held.Digest != r.Replaces:
		return fmt.Errorf("%w: the object has another digest", ErrStale)
	case !known && c.blockObjects.Len() >= maxArchivedBlocks:
		return fmt.Errorf("%w: chain %s has too many blocks with objects of their own", ErrStale, c.id)
	}
	c.blockObjects = c.blockObjects.Set(r.Block, next)
	return nil
}

// markObjectsFinal is called just before the branch is finalized up to a height.
func (c *chain) markObjectsFinal(height uint64) {
	for n := c.final() + 1; n <= height && c.blockObjects.Len() > 0; n++ {
		if held, known := c.blockObjects.Get(c.slot(n).id()); known {
			c.blockObjects = c.blockObjects.Set(c.slot(n).id(), blockObject{held.Digest, true})
		}
	}
}

// ForgetBlocks drops the digests of a chain's single blocks, from one number to just below another.
// Their segment has been archived, or they have expired.
type ForgetBlocks struct {
	Chain      uint32
	First, End uint64
}

func (r *ForgetBlocks) apply(t *step) error {
	c, err := t.chain(r.Chain)
	if err != nil {
		return err
	}
	before := c.blockObjects
	for b := range entries(before) {
		if r.First <= b.Number && b.Number < r.End {
			c.blockObjects = c.blockObjects.Delete(b)
		}
	}
	if c.blockObjects == before {
		return ErrNoNews
	}
	return nil
}

// BlockDigest returns the digest of a block's own object, or zero, and whether the block is known to be final.
func (s *State) BlockDigest(chain message.ChainID, b api.Block) (digest common.Hash, final bool) {
	if i, known := s.indexOf[chain]; known {
		held, _ := s.chains[i].blockObjects.Get(b)
		return held.Digest, held.Final
	}
	return digest, false
}

// ArchivedBlocks returns the blocks that have objects of their own, from one number to just below another, the lowest first.
func (s *State) ArchivedBlocks(chain message.ChainID, first, end uint64) (blocks []api.Block) {
	i, known := s.indexOf[chain]
	if !known {
		return nil
	}
	it := s.chains[i].blockObjects.Iterator()
	for it.Seek(api.Block{Number: first}); !it.Done(); {
		b, _, _ := it.Next()
		if b.Number >= end {
			break
		}
		blocks = append(blocks, b)
	}
	return blocks
}

// savedBlockObject is what a checkpoint has of a block's object.
type savedBlockObject struct {
	Block  api.Block
	Object blockObject
}

func (c *chain) saveBlockObjects() (saved []savedBlockObject) {
	for b, object := range entries(c.blockObjects) {
		saved = append(saved, savedBlockObject{b, object})
	}
	return saved
}

func (c *chain) restoreBlockObjects(saved []savedBlockObject) {
	for _, one := range saved {
		c.blockObjects = c.blockObjects.Set(one.Block, one.Object)
	}
}
