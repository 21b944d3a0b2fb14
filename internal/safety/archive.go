package safety

import (
	"cmp"
	"fmt"

	"github.com/benbjohnson/immutable"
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
	Replaces common.Hash
}

type objectID struct {
	Chain uint32
	First uint64
}

type objectOrder struct{}

func (objectOrder) Compare(a, b objectID) int {
	return cmp.Or(cmp.Compare(a.Chain, b.Chain), cmp.Compare(a.First, b.First))
}

// archive has a digest for each object that has not expired. For a week of 120 chains that is 142,000, so
// a record must not copy them.
type archive struct {
	changed *immutable.SortedMap[objectID, common.Hash] // nil until the first record
}

var noDigests = immutable.NewSortedMap[objectID, common.Hash](objectOrder{})

func (a archive) digests() *immutable.SortedMap[objectID, common.Hash] {
	return cmp.Or(a.changed, noDigests)
}

func (r *Archived) apply(t *step) error {
	c, err := t.chain(r.Chain)
	if err != nil {
		return err
	}
	id, digests := objectID{r.Chain, r.First}, t.archive.digests()
	switch held, _ := digests.Get(id); {
	case r.First > c.final():
		return fmt.Errorf("%w: block %d of chain %s is not final", ErrInvalidRecord, r.First, c.id)
	case held == r.Digest:
		return ErrNoNews
	case held != r.Replaces:
		return fmt.Errorf("%w: the object has another digest", ErrStale)
	case r.Digest == common.Hash{}:
		t.archive = archive{digests.Delete(id)}
	default:
		t.archive = archive{digests.Set(id, r.Digest)}
	}
	return nil
}

// ArchivedDigest returns the digest of the object that begins with a block, or zero if none is agreed.
func (s *State) ArchivedDigest(chain message.ChainID, first uint64) (digest common.Hash) {
	if i, known := s.indexOf[chain]; known {
		digest, _ = s.archive.digests().Get(objectID{uint32(i), first})
	}
	return digest
}

// ArchivedObjects returns the first block of each of a chain's objects that has a digest, the lowest first.
func (s *State) ArchivedObjects(chain message.ChainID) (firsts []uint64) {
	i, known := s.indexOf[chain]
	it := s.archive.digests().Iterator()
	for it.Seek(objectID{Chain: uint32(i)}); known && !it.Done(); {
		id, _, _ := it.Next()
		if int(id.Chain) != i {
			break
		}
		firsts = append(firsts, id.First)
	}
	return firsts
}

type savedDigest struct {
	Chain  uint32
	First  uint64
	Digest common.Hash
}

func (a archive) save() (saved []savedDigest) {
	for it := a.digests().Iterator(); !it.Done(); {
		id, digest, _ := it.Next()
		saved = append(saved, savedDigest{id.Chain, id.First, digest})
	}
	return saved
}

func restoreArchive(saved []savedDigest) archive {
	digests := immutable.NewSortedMapBuilder[objectID, common.Hash](objectOrder{})
	for _, d := range saved {
		digests.Set(objectID{d.Chain, d.First}, d.Digest)
	}
	return archive{digests.Map()}
}
