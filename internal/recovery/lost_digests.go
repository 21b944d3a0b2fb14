package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A restore loses the archive's digests that are newer than its backup, and so does a start of every voter on an old disk. An object is not believed
// without its digest, and a dead chain's cannot be written again. So every validator notes the agreed digests, and offers those that the log lacks.
//
// A note may be a drill's, or from a history that finalized other blocks. So it has the finalized head of its time, which is above all
// of its objects' blocks, and for each object the lowest such head that it has known. A digest counts only once parent links
// lead to one of those two blocks from the cluster's own finalized head.

const (
	digestsPause = time.Second
	// slowDigestsPause is the least time between two writes of a note whose digests are the same, and between two reads of an object.
	slowDigestsPause = 10 * time.Second
	// offerTimeout bounds the proposal of one digest.
	offerTimeout = 2 * time.Minute
)

// LostDigests keeps one validator's notes of the archive's digests, and offers those that the log lacks.
type LostDigests struct {
	// Folders each get every note.
	Folders []notes.Folder
	Logger  *slog.Logger
	Replica *cluster.Replica
	Agreed  logindex.Digests
	Index   *logindex.Index
	Filler  *fill.Filler

	// notesSetAside has the notes read again.
	notesSetAside atomic.Bool
}

// digestsNote is what one log had agreed of one chain's objects. Each restore begins new notes, and leaves the old ones.
type digestsNote struct {
	Chain     message.ChainID        `json:"chain"`
	Final     api.Block              `json:"final"`
	FinalTime uint64                 `json:"finalTime"`
	Digests   map[uint64]common.Hash `json:"digests"`
	// Covers has, by object, the lowest finalized head above its blocks that this validator has seen.
	Covers map[uint64]api.Block `json:"covers"`
}

// A note's name is NETWORK-CHAIN-RESTORE.json, with a hash after it if it was set aside. Those of another cluster are never read.
func notesPrefix(state *safety.State) string {
	return fmt.Sprintf("%x-", crypto.Keccak256(state.Network().Key[:])[:8])
}

func notesSuffix(state *safety.State) string { return fmt.Sprintf("-%d.json", state.NoticeBase()) }

// replace writes the note, having set aside the one that is there if that has a digest which this one lacks. Only those
// that have expired since this process wrote its last note are let go. They are the lowest.
func (n digestsNote) replace(file notes.File, last digestsNote, heads finalHeads) (setAside bool, _ error) {
	var old digestsNote
	err := file.Read(&old)
	if _, unread := errors.AsType[*fs.PathError](err); unread && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	lowest := slices.Min(slices.Collect(maps.Keys(n.Digests)))
	for first := range old.Digests {
		_, kept := n.Digests[first]
		_, wrote := last.Digests[first]
		setAside = setAside || !kept && (!wrote || first > lowest)
	}
	if setAside {
		name := crypto.Keccak256(fmt.Append(nil, old.Final, old.Digests))[:8]
		aside := notes.File(fmt.Sprintf("%s-%x.json", strings.TrimSuffix(string(file), ".json"), name))
		if err := aside.Replace(old); err != nil {
			return false, err
		}
	}
	n.Covers = map[uint64]api.Block{}
	for first, digest := range n.Digests {
		n.Covers[first] = cmp.Or(heads.covering(first), n.Final)
		if cover := old.cover(first); old.Digests[first] == digest && cover.Number < n.Covers[first].Number {
			n.Covers[first] = cover
		}
	}
	return setAside, file.Replace(n)
}

func (n digestsNote) cover(first uint64) api.Block { return cmp.Or(n.Covers[first], n.Final) }

// finalHeads has the first finalized head that was seen above each object, the lowest first. An object's digest may be agreed much later.
type finalHeads []api.Block

// maxFinalHeads is enough for three weeks of 2-second blocks.
const maxFinalHeads = 4096

func (h finalHeads) with(final api.Block) finalHeads {
	switch {
	case len(h) == 0 || final.Number < h[len(h)-1].Number: // If the log has gone back, it may finalize others.
		return finalHeads{final}
	case logindex.ArchivedBelow(final.Number) > logindex.ArchivedBelow(h[len(h)-1].Number):
		return append(h[max(0, len(h)-maxFinalHeads):], final)
	}
	return h
}

func (h finalHeads) covering(first uint64) api.Block {
	if i := sort.Search(len(h), func(i int) bool { return first < logindex.ArchivedBelow(h[i].Number) }); i < len(h) {
		return h[i]
	}
	return api.Block{}
}

func digestsNoteOf(state *safety.State, c safety.Chain) digestsNote {
	final := c.At(c.Height(api.Finalized))
	note := digestsNote{Chain: c.ID(), Final: final.Block, FinalTime: final.Time, Digests: map[uint64]common.Hash{}}
	for _, first := range state.ArchivedObjects(c.ID()) {
		note.Digests[first] = state.ArchivedDigest(c.ID(), first)
	}
	return note
}

// Run keeps the notes, and offers what they have, until ctx ends.
func (l *LostDigests) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { l.keepOffering(ctx) })
	for _, folder := range l.Folders {
		workers.Go(func() { l.keepNoting(ctx, folder) })
	}
}

// keepNoting keeps the notes in one folder up to date.
func (l *LostDigests) keepNoting(ctx context.Context, folder notes.Folder) {
	written, writtenAt, warned := map[string]digestsNote{}, map[string]time.Time{}, false
	heads := map[string]finalHeads{}
	for ok := true; ok; ok = sleep.For(ctx, digestsPause) {
		snapshot := l.Replica.Load()
		for i := range snapshot.Network().Chains {
			note := digestsNoteOf(snapshot.State, snapshot.Chain(i))
			name := notesPrefix(snapshot.State) + note.Chain.String() + notesSuffix(snapshot.State)
			heads[name] = heads[name].with(note.Final)
			moved := note.Final != written[name].Final && time.Since(writtenAt[name]) > slowDigestsPause
			if len(note.Digests) == 0 || !moved && maps.Equal(note.Digests, written[name].Digests) {
				continue
			}
			setAside, err := false, folder.Make()
			if err == nil {
				setAside, err = note.replace(folder.File(name), written[name], heads[name])
			}
			if setAside {
				l.notesSetAside.Store(true)
			}
			if err == nil {
				written[name], writtenAt[name] = note, time.Now()
			} else if !warned {
				warned = true
				l.Logger.Warn("cannot note the archive's digests; a restore may lose a dead chain's archived logs", "folder", folder, "error", err)
			}
		}
	}
}

// formerNote is a note that was found on disk. Its Digests are those that have yet to be agreed again.
type formerNote struct {
	digestsNote
	// reached has how far down parent links have led towards each of the note's finalized heads, from one that is as high.
	reached map[api.Block]api.Block
	// notBefore is when the bucket may next be read for it.
	notBefore time.Time
}

func newFormerNote(note digestsNote) *formerNote {
	return &formerNote{digestsNote: note, reached: map[api.Block]api.Block{}}
}

// formerNotes reads the cluster's notes. It deletes those whose blocks have all expired, but for the ones that are still written.
func (l *LostDigests) formerNotes(state *safety.State) (former []*formerNote) {
	for _, folder := range l.Folders {
		for _, file := range folder.Files(notesPrefix(state)) {
			var note digestsNote
			if err := file.Read(&note); err != nil {
				l.Logger.Warn("cannot read a note of the archive's digests", "file", file, "error", err)
			} else if l.Index.Expired(note.Chain, note.FinalTime) {
				if !strings.HasSuffix(string(file), notesSuffix(state)) {
					file.Remove() // It does no harm if it stays.
				}
			} else {
				former = append(former, newFormerNote(note))
			}
		}
	}
	return former
}

// keepOffering offers the cluster the digests that it has forgotten.
func (l *LostDigests) keepOffering(ctx context.Context) {
	var former []*formerNote
	for base, first := uint64(0), true; sleep.For(ctx, digestsPause); first = false {
		state := l.Replica.Load().State
		if l.notesSetAside.Swap(false) || first || state.NoticeBase() != base {
			base, former = state.NoticeBase(), l.formerNotes(state)
		}
		for _, note := range former {
			if firsts := note.wanted(l.Filler, state); len(firsts) > 0 && state.Confirmation() == nil {
				l.offerDigests(ctx, note, note.ofThisHistory(l.Filler, state, firsts), base)
			}
		}
	}
}

// wanted returns the note's objects that are in the bucket and have no agreed digest, the lowest first.
func (n *formerNote) wanted(filler *fill.Filler, state *safety.State) (firsts []uint64) {
	for first := range n.Digests {
		if state.ArchivedDigest(n.Chain, first) != (common.Hash{}) {
			delete(n.Digests, first) // It is not offered again once it has expired.
		} else if filler.Lists(n.Chain, first) {
			firsts = append(firsts, first)
		}
	}
	slices.Sort(firsts)
	return firsts
}

// ofThisHistory returns those of some objects that are below a block which has been shown to be final in this cluster too.
func (n *formerNote) ofThisHistory(filler *fill.Filler, state *safety.State, firsts []uint64) []uint64 {
	if n.isFinal(filler, state, n.Final) {
		return firsts
	}
	return slices.DeleteFunc(firsts, func(first uint64) bool { return !n.isFinal(filler, state, n.cover(first)) })
}

func (n *formerNote) isFinal(filler *fill.Filler, state *safety.State, head api.Block) bool {
	from, begun := n.reached[head]
	if !begun {
		i, known := state.IndexOf(n.Chain)
		if !known || state.Chain(i).Height(api.Finalized) < head.Number {
			return false
		}
		from = state.Chain(i).At(state.Chain(i).Height(api.Finalized)).Block
	}
	n.reached[head] = filler.Ancestor(n.Chain, from, head.Number)
	return n.reached[head] == head
}

// offerDigests proposes those that the bucket's objects still have, the newest first. An object may have been corrected since the note.
// The core refuses any that would replace an agreed digest.
func (l *LostDigests) offerDigests(ctx context.Context, note *formerNote, firsts []uint64, base uint64) {
	if time.Now().Before(note.notBefore) {
		return
	}
	for _, first := range slices.Backward(firsts) {
		state := l.Replica.Load()
		if ctx.Err() != nil || state.NoticeBase() != base {
			return
		} else if state.ArchivedDigest(note.Chain, first) != (common.Hash{}) {
			continue
		}
		if has, _ := l.Filler.HasDigest(ctx, note.Chain, first, note.Digests[first]); !has {
			note.notBefore = time.Now().Add(slowDigestsPause)
			continue
		}
		offering, cancel := context.WithTimeout(ctx, offerTimeout)
		_ = l.Agreed.Replace(offering, note.Chain, first, common.Hash{}, note.Digests[first]) // The next round sees whether it was agreed.
		cancel()
	}
}
