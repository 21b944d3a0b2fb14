package transfers

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/safety"
)

// No node may have an undone block, so a backup holds those, and those that may yet fall, after the agreed log. Each is sealed, and
// cut into the extra fields of empty members of gzip, which every release passes over. The last member of a block has lastPiece as its name.
const lastPiece = "undone"

var (
	// ErrBackupDamaged says that some of a backup's undone blocks cannot be read.
	ErrBackupDamaged = errors.New("the backup's undone blocks are damaged or cut off")
	// ErrStandingLeftOut means that only the undone blocks were restored whole.
	ErrStandingLeftOut = errors.New("the disk is too low for the backup's unfinalized blocks, which will be read from the nodes")
	errStopping        = errors.New("the validator is stopping")
)

// savedBlock is a block in a backup.
type savedBlock struct {
	Block    api.ChainBlock
	Contents *Contents
	// Fate is nil for a block that has not been filed as undone.
	Fate *Fate `rlp:"nil"`
}

// Backup writes the undone blocks, those of the oldest notice first, and then those that are not final.
// It keeps no file from being written while it waits for w.
func (r *Record) Backup(w io.Writer) error {
	_ = r.open() // Run reports what is lost.
	state, _ := r.Agreed()
	notices := r.store.undoneBy()
	mayFall := slices.DeleteFunc(unfinalized(state), func(b api.ChainBlock) bool { _, undone := notices[b]; return undone })
	older := func(a, b api.ChainBlock) int { return cmp.Compare(notices[a], notices[b]) }
	member, _ := gzip.NewWriterLevel(w, gzip.NoCompression) // The level is valid.
	for _, b := range append(slices.SortedFunc(maps.Keys(notices), older), mayFall...) {
		saved := savedBlock{b, r.store.contents(b), r.store.fate(b)}
		if saved.Contents == nil {
			continue // It has not been recorded here, or has just been deleted.
		}
		if err := saved.write(w, member); err != nil {
			return err
		}
	}
	if r.closed.Load() {
		return errStopping
	}
	return nil
}

// unfinalized lists the blocks above each chain's finalized head.
func unfinalized(state *safety.State) (blocks []api.ChainBlock) {
	if state.Network() == nil {
		return nil
	}
	for i := range state.Network().Chains {
		c := state.Chain(i)
		for number := c.Height(api.Finalized) + 1; number <= c.Top(); number++ {
			blocks = append(blocks, api.ChainBlock{ChainID: c.ID(), Block: c.At(number).Block})
		}
	}
	return blocks
}

func (b *savedBlock) write(w io.Writer, member *gzip.Writer) error {
	for rest := encode(b, b.Contents.bytes()); len(rest) > 0; {
		member.Reset(w)
		member.Extra = rest[:min(len(rest), math.MaxUint16)]
		if rest = rest[len(member.Extra):]; len(rest) == 0 {
			member.Name = lastPiece
		}
		if err := member.Close(); err != nil {
			return err
		}
	}
	return nil
}

// read returns io.EOF after the last block.
func (b *savedBlock) read(from *bufio.Reader, member *gzip.Reader) error {
	if _, err := from.Peek(1); err != nil {
		return err
	}
	var sealed []byte
	for last := false; !last; last = member.Name == lastPiece {
		err := member.Reset(from)
		if err == nil {
			member.Multistream(false)
			_, err = io.Copy(io.Discard, member)
		}
		if err != nil {
			return ErrBackupDamaged
		}
		sealed = append(sealed, member.Extra...)
	}
	if encoded, err := unseal(sealed); err != nil || format.DecodeMessage(encoded, b) != nil {
		return ErrBackupDamaged
	}
	return nil
}

// CheckBackup returns [ErrBackupDamaged] unless [Restore] could read all of what is left in from.
func CheckBackup(from *bufio.Reader) error {
	for member := new(gzip.Reader); ; {
		if err := new(savedBlock).read(from, member); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// Restore adds what [Record.Backup] wrote to the record in a folder, whose validator is stopped.
// If it returns [ErrBackupDamaged], it has added the blocks before the damage.
func Restore(dir string, budgetBytes int64, from *bufio.Reader) error {
	s := newStore(dir, budgetBytes)
	// A running record can wait for room, or copy a block later. This may be the only copy of an undone one.
	s.undone.minFreeBytes = 0
	if err := s.open(); s.unlisted { // Otherwise the backup may make up for what is lost.
		return err
	}
	err := s.restore(from)
	undoneFailure, standingFailure := s.undone.flush(), s.blocks.flush()
	if errors.Is(standingFailure, errNoRoom) {
		err, standingFailure = errors.Join(ErrStandingLeftOut, err), nil
	}
	if failure := errors.Join(undoneFailure, standingFailure, s.each((*series).close)); failure != nil {
		return fmt.Errorf("saving the backup's transactions in %s: %w", dir, failure)
	}
	return err
}

func (s *store) restore(from *bufio.Reader) error {
	// What the folder held is likely to be later than the backup, and must not be pushed out.
	wasEmpty := map[*series]bool{s.undone: len(s.undone.list()) == 0, s.blocks: len(s.blocks.list()) == 0}
	takes := func(into *series) bool { return wasEmpty[into] || !into.full() }
	for unwritten, member := 0, new(gzip.Reader); ; {
		var saved savedBlock
		switch err := saved.read(from, member); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case saved.Fate != nil && takes(s.undone) && !s.hasUndone(saved.Block):
			s.putUndone(saved.Block, saved.Contents, *saved.Fate)
		case saved.Fate == nil && takes(s.blocks) && !s.hasContents(saved.Block):
			s.putContents(saved.Block, saved.Contents)
		}
		if unwritten += blockKeyBytes + saved.Contents.bytes(); int64(unwritten) > min(s.undone.fileBytes(), maxUnwrittenBytes)/4 {
			if err := errors.Join(s.undone.flush(), s.blocks.flush()); err != nil {
				return err
			}
			unwritten = 0
		}
	}
}
