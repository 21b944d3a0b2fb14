package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logcopy"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/safety"
)

// A copy of the log that a confirmation gives up may have the last digests of the archive's objects. Notes may be lost
// with their machines, so each such digest is first agreed and copied to the archive, or else named as a
// loss. Only a copy that the voters signed counts, as whoever has a backup and the store's credentials can write any other.

// objectsAtOnce bounds the objects that a confirmation reads side by side.
const objectsAtOnce = 32

// keepDigests takes over the digests that some copies have, and that a restored cluster lacks.
// For each copy it lists those that the cluster may never be able to believe.
func (c *LogCopy) keepDigests(ctx context.Context, state *safety.State, found []logcopy.Found) (map[string]loss, error) {
	keeper, copied := c.digests(), map[string]*safety.State{}
	var signed []logcopy.Found
	for _, one := range found {
		theirs, err := replay(one.Contents())
		if err != nil || !hasMoreDigests(theirs, state) {
			continue // The confirmation lists a log that cannot be applied.
		} else if keeper == nil {
			return nil, errors.New("the validator has yet to open its log index")
		}
		copied[copyName(one)] = theirs
		if signed == nil {
			if signed, err = c.signedCopies(ctx, state); err != nil {
				return nil, err
			}
		}
		// The first reading may have been of other bytes.
		k := slices.IndexFunc(signed, func(s logcopy.Found) bool { return s.Name() == one.Name() && s.Restore == one.Restore })
		if k < 0 {
			continue
		}
		believed, err := replay(signed[k].Contents())
		if err != nil {
			return nil, err
		} else if err := keeper.takeCopy(ctx, state, believed, one.Name()); err != nil {
			return nil, err
		}
	}
	snapshot, lost := c.replica.Load(), map[string]loss{}
	for _, name := range slices.Sorted(maps.Keys(copied)) {
		var err error
		if lost[name], err = keeper.unproven(ctx, snapshot.State, copied[name]); err != nil {
			return nil, err
		}
	}
	return lost, c.awaitCopied(ctx, snapshot.Index)
}

// awaitCopied fails unless a restore would find the log up to an index. An earlier attempt may have agreed the digests.
func (c *LogCopy) awaitCopied(ctx context.Context, index uint64) error {
	if err := c.Writer.AwaitStored(ctx, index); err != nil || c.Writer.HasStored(index) {
		return err
	}
	return errors.New("the store is down")
}

// signedCopies returns a list that is never nil.
func (c *LogCopy) signedCopies(ctx context.Context, state *safety.State) ([]logcopy.Found, error) {
	store, key := *c.store, state.HeededKey()
	store.Signer = key[:]
	found, err := store.Standing(ctx, state.Network().Key, nil)
	return slices.DeleteFunc(append([]logcopy.Found{}, found...), func(one logcopy.Found) bool { return one.Unsigned }), err
}

// lackedObjects lists a chain's objects of which one state has the digest, and another has none.
func lackedObjects(from, in *safety.State, c safety.Chain) []uint64 {
	return slices.DeleteFunc(from.ArchivedObjects(c.ID()), func(first uint64) bool {
		return in.ArchivedDigest(c.ID(), first) != common.Hash{}
	})
}

// lackedBlocks is lackedObjects for the blocks that are archived singly. It leaves out those whose segments have digests.
func lackedBlocks(from, in *safety.State, c safety.Chain) []api.Block {
	return slices.DeleteFunc(from.ArchivedBlocks(c.ID(), 0, math.MaxUint64), func(b api.Block) bool {
		digest, _ := in.BlockDigest(c.ID(), b)
		ofSegment := in.ArchivedDigest(c.ID(), logindex.SegmentOf(c.ID(), b.Number).First)
		return digest != common.Hash{} || ofSegment != common.Hash{}
	})
}

func hasMoreDigests(theirs, ours *safety.State) bool {
	for i := range ours.Network().Chains {
		if c := ours.Chain(i); len(lackedObjects(theirs, ours, c))+len(lackedBlocks(theirs, ours, c)) > 0 {
			return true
		}
	}
	return false
}

// backupsBase returns the notice base of the cluster whose log a restored one began with. Each restore leaves a halt.
func backupsBase(restored *safety.State) (base uint64) {
	for _, h := range restored.Halts() {
		digits, isRestore := strings.CutPrefix(h.Key, "restored-")
		number, err := strconv.ParseUint(digits, 10, 64)
		if isRestore && err == nil && number != restored.NoticeBase() {
			base = number
		}
	}
	return base
}

// takeCopy notes each chain's digests in a signed copy of the log, and agrees on those of blocks that are final here too.
// The notes serve for the others, once the cluster has finalized as far as the copy had.
func (l *LostDigests) takeCopy(ctx context.Context, restored, copied *safety.State, name string) error {
	for i := range restored.Network().Chains {
		c := restored.Chain(i)
		k, known := copied.IndexOf(c.ID())
		if !known || len(lackedObjects(copied, restored, c))+len(lackedBlocks(copied, restored, c)) == 0 {
			continue
		}
		note := newFormerNote(digestsNoteOf(copied, copied.Chain(k)))
		if err := l.noteCopy(fmt.Sprintf("%s%s-copy-%s.json", notesPrefix(restored), c.ID(), name), note.digestsNote); err != nil {
			return err
		}
		// The backup's own cluster finalized what the backup had. Any other, such as a staging copy, must show that.
		if copied.NoticeBase() != backupsBase(restored) && !note.isFinal(l.Filler, restored, note.Final) {
			continue
		}
		if err := l.agreeOnFinal(ctx, restored, copied, i); err != nil {
			return fmt.Errorf("taking over the archive's digests: %w", err)
		}
	}
	return nil
}

// agreeOnFinal proposes a copy's digests of the blocks that a restored chain has finalized.
func (l *LostDigests) agreeOnFinal(ctx context.Context, restored, copied *safety.State, chain int) error {
	c, record := restored.Chain(chain), &safety.KeepDigests{NoticeBase: restored.NoticeBase()}
	firsts, err := l.finalObjects(ctx, copied, restored, c)
	if err != nil {
		return err
	}
	for _, first := range firsts {
		digest := copied.ArchivedDigest(c.ID(), first)
		record.Objects = append(record.Objects, safety.Archived{Chain: uint32(chain), First: first, Digest: digest})
	}
	for _, b := range finalBlocks(copied, restored, c) {
		digest, _ := copied.BlockDigest(c.ID(), b)
		record.Blocks = append(record.Blocks, safety.ArchivedBlock{Chain: uint32(chain), Block: b, Digest: digest})
	}
	if _, err := l.Replica.Load().Apply(record); errors.Is(err, safety.ErrNoNews) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	_, err = l.Replica.Propose(ctx, record)
	return err
}

func (l *LostDigests) noteCopy(name string, note digestsNote) error {
	var failures []error
	for _, folder := range l.Folders {
		if err := errors.Join(folder.Make(), folder.File(name).Replace(note)); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) == len(l.Folders) {
		return fmt.Errorf("noting the archive's digests: %w", errors.Join(failures...))
	}
	l.notesSetAside.Store(true)
	return nil
}

// finalObjects returns the objects below a restored chain's finalized head whose digests only a copy has.
// It leaves out those that have since expired or been corrected.
func (l *LostDigests) finalObjects(ctx context.Context, copied, restored *safety.State, c safety.Chain) ([]uint64, error) {
	firsts := slices.DeleteFunc(lackedObjects(copied, restored, c), func(first uint64) bool { return !isFinalObject(c, first) })
	stored := make([]bool, len(firsts))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(objectsAtOnce)
	for k, first := range firsts {
		reads.Go(func() (err error) {
			stored[k], err = l.Filler.HasDigest(ctx, c.ID(), first, copied.ArchivedDigest(c.ID(), first))
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	var kept []uint64
	for k, first := range firsts {
		if stored[k] {
			kept = append(kept, first)
		}
	}
	return kept, nil
}

func isFinalObject(c safety.Chain, first uint64) bool {
	return first < logindex.ArchivedBelow(c.Height(api.Finalized))
}

// finalBlocks is finalObjects for the blocks that are archived singly.
func finalBlocks(copied, restored *safety.State, c safety.Chain) []api.Block {
	return slices.DeleteFunc(lackedBlocks(copied, restored, c), func(b api.Block) bool {
		_, final := copied.BlockDigest(c.ID(), b)
		return !final || b.Number > c.Height(api.Finalized)
	})
}

// unproven describes the logs whose digests only a copy still has. A node is no copy, as it may prune or die at any time.
func (l *LostDigests) unproven(ctx context.Context, restored, copied *safety.State) (lost loss, _ error) {
	for i := range restored.Network().Chains {
		c := restored.Chain(i)
		final, err := l.finalObjects(ctx, copied, restored, c)
		if err != nil {
			return nil, fmt.Errorf("reading the archive's objects: %w", err)
		}
		later := slices.DeleteFunc(lackedObjects(copied, restored, c), func(first uint64) bool { return isFinalObject(c, first) })
		if objects, blocks := len(final)+len(later), len(lackedBlocks(copied, restored, c)); objects+blocks > 0 {
			lost = append(lost, fmt.Sprintf(
				"the archived logs of %d segments and %d single blocks of chain %v, but for those that its nodes still serve",
				objects, blocks, c.ID()))
		}
	}
	return lost, nil
}
