package safety

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// Archived gives the digest of the archive's object that begins with a final block. Validators
// believe nothing in the archive that does not hash to it. The core only keeps it.
type Archived struct {
	Chain uint32
	First uint64
	// Digest is zero once the object has expired, and the core then forgets it.
	Digest common.Hash
	// Replaces is the digest that the proposer held, or zero. So a delayed record cannot undo a correction.
	Replaces common.Hash `rlp:"optional"`
}

func (r *Archived) apply(t *step) error {
	c, err := t.chain(r.Chain)
	if err != nil {
		return err
	}
	switch held, _ := c.archived.Get(r.First); {
	case r.First > c.final():
		return fmt.Errorf("%w: block %d of chain %s is not final", ErrInvalidRecord, r.First, c.id)
	case held == r.Digest:
		return ErrNoNews
	case held != r.Replaces:
		return fmt.Errorf("%w: the object has another digest", ErrStale)
	case r.Digest == common.Hash{}:
		c.archived = c.archived.Delete(r.First)
	default:
		c.archived = c.archived.Set(r.First, r.Digest)
	}
	return nil
}

// ArchivedDigest returns the digest of the object that begins with a block, or zero if none is agreed.
func (s *State) ArchivedDigest(chain message.ChainID, first uint64) (digest common.Hash) {
	if i, known := s.indexOf[chain]; known {
		digest, _ = s.chains[i].archived.Get(first)
	}
	return digest
}

// ArchivedObjects returns the first block of each of a chain's objects that has a digest, the lowest first.
func (s *State) ArchivedObjects(chain message.ChainID) (firsts []uint64) {
	if i, known := s.indexOf[chain]; known {
		for first := range entries(s.chains[i].archived) {
			firsts = append(firsts, first)
		}
	}
	return firsts
}
