package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// A segment is archived only once all its blocks are final, and memory holds only the last seconds. So a block that no
// voter's disk takes is archived singly, and stays there until its segment is. The object is the block as peers
// send it, and is believed only if its SHA-256 is in the agreed log. No check or notice waits for any of this.
//
//	FORMAT/blocks/CHAIN/NUMBER-DIGEST   | chain 32 | record | pages |
const (
	// singleTimeout bounds the read of one, and its write apart from the transfer.
	singleTimeout = 5 * time.Second
	// These bound the blocks that wait for the store. Further ones are left to their chains' nodes.
	maxWaitingSingles, maxWaitingSingleBytes = 4096, 128 << 20
	parallelSingles                          = 16
	// The peers get singleDelay to write a block. Each validator then leaves singleTurn to the one before it in the queue.
	singleDelay, singleTurn = 100 * time.Millisecond, time.Second
	// A validator that is stopping goes on for singleGrace with the blocks that wait.
	singleGrace = 2 * time.Second
	// A failure is followed by a pause that doubles, from singleTurn up to maxSinglePause.
	maxSinglePause = 16 * time.Second
	// maxFinalityWaits bounds the pauses for which a block that is below the finalized head waits to be linked to it.
	maxFinalityWaits = 6
)

// BlockDigests are what the agreed log says of the blocks that are archived singly.
type BlockDigests interface {
	// Allowed is false while some validator may run a release that knows none.
	Allowed() bool
	// Of returns zero if a block has no object. Between lists those that have, the lowest first.
	Of(chain message.ChainID, b api.Block) (digest common.Hash, final bool)
	Between(chain message.ChainID, first, end uint64) []api.Block
	// IsFinalHeight reports whether a number is at or below the finalized head.
	IsFinalHeight(chain message.ChainID, number uint64) bool
	// Replace is refused if the old digest has changed meanwhile.
	Replace(ctx context.Context, chain message.ChainID, b api.Block, old, with common.Hash, final bool) error
	Forget(ctx context.Context, chain message.ChainID, first, end uint64) error
}

// singles has the blocks that wait to be archived singly.
type singles struct {
	added latest.Prompt
	turns chan struct{}

	mu           sync.Mutex
	waiting      map[logindex.BlockID]*logindex.Packed
	waitingBytes int64
	// unseen has those for which the writer has no task yet.
	unseen []logindex.BlockID
}

func newSingles() *singles {
	return &singles{
		added: latest.NewPrompt(), turns: make(chan struct{}, parallelSingles),
		waiting: map[logindex.BlockID]*logindex.Packed{},
	}
}

// add has a block wait, if there is room. A correction takes the place of the reading that waits already.
func (s *singles) add(p *logindex.Packed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.waiting[p.ID()]
	switch {
	case old != nil && p.Corrects:
		s.waiting[p.ID()], s.waitingBytes = p, s.waitingBytes+p.MemoryBytes()-old.MemoryBytes()
	case old != nil:
	case p.Corrects || (len(s.waiting) < maxWaitingSingles && s.waitingBytes < maxWaitingSingleBytes):
		s.waiting[p.ID()], s.waitingBytes = p, s.waitingBytes+p.MemoryBytes()
		s.unseen = append(s.unseen, p.ID())
		s.added.Send()
	}
}

func (s *singles) isHalfEmpty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.waiting) < maxWaitingSingles/2 && s.waitingBytes < maxWaitingSingleBytes/2
}

// SinglesWaiting counts the blocks that wait to be archived singly.
func (a *Archive) SinglesWaiting() int {
	a.singles.mu.Lock()
	defer a.singles.mu.Unlock()
	return len(a.singles.waiting)
}

func (s *singles) takeNew() (ids []logindex.BlockID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ids, s.unseen = s.unseen, nil
	return ids
}

// next returns the reading of a block that waits. If that is done, the block waits no longer, and it returns nil.
func (s *singles) next(id logindex.BlockID, done *logindex.Packed) *logindex.Packed {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.waiting[id]
	if p == nil || p != done {
		return p
	}
	delete(s.waiting, id)
	s.waitingBytes -= p.MemoryBytes()
	return nil
}

func singlesFolder(f logindex.Format, chain message.ChainID) string {
	return f.Name + "/blocks/" + chain.String()
}

func singleName(f logindex.Format, at logindex.Height, digest common.Hash) string {
	return fmt.Sprintf("%s/%012d-%x", singlesFolder(f, at.Chain), at.Number, digest[:])
}

func EncodeSingle(f logindex.Format, p *logindex.Packed) (object []byte, digest common.Hash) {
	r := p.Record
	r.Offset = 0
	object = slices.Concat(p.Chain[:], f.EncodeRecord(r), p.Pages)
	return object, sha256.Sum256(object)
}

// AuditSingle has a second reading of a block take the place of any first that is archived singly, or is on its way there.
func (a *Archive) AuditSingle(p *logindex.Packed) {
	if a != nil && a.Blocks != nil {
		if digest, _ := a.Blocks.Of(p.Chain, p.ID().Block()); digest != (common.Hash{}) || a.singles.next(p.ID(), nil) != nil {
			a.TakeUnwritten(p.AsCorrection())
		}
	}
}

// TakeUnwritten implements [logindex.Archive].
func (a *Archive) TakeUnwritten(p *logindex.Packed) {
	if a.Blocks != nil && a.Blocks.Allowed() {
		a.singles.add(p)
	}
}

// seeToSingle makes no pause once ctx has ended. Its writes go on until writing ends.
func (w *Writer) seeToSingle(ctx, writing context.Context, id logindex.BlockID) {
	a := w.Archive
	if w.validator.HasPeers() {
		sleep.For(ctx, singleDelay+time.Duration(a.Rank(binary.BigEndian.Uint64(id.Hash[:])))*singleTurn)
	}
	pause, finalityWaits := singleTurn, 0
	for p := a.singles.next(id, nil); p != nil; pause = min(2*pause, maxSinglePause) {
		err := w.writeSingle(writing, p)
		if errors.Is(err, errUnlinked) {
			finalityWaits++
		}
		var done *logindex.Packed
		if err == nil || finalityWaits > maxFinalityWaits || !sleep.For(ctx, pause) {
			done = p
		}
		p = a.singles.next(id, done)
	}
}

var errUnlinked = errors.New("the block may be final, and no parent link shows that yet")

// writeSingle returns nil once a block is in the archive, or on a voter's disk. A disk is not enough for the tail of a dead chain.
func (w *Writer) writeSingle(ctx context.Context, p *logindex.Packed) error {
	a, id := w.Archive, p.ID()
	a.singles.turns <- struct{}{}
	defer func() { <-a.singles.turns }()
	ctx, cancel := context.WithTimeout(ctx, singleTimeout+transferTime(p.MemoryBytes()))
	defer cancel()
	old, _ := a.Blocks.Of(id.Chain, id.Block())
	hasNone := old == common.Hash{}
	if hasNone && (w.index.Archived(id.Segment()) || (!w.isInDeadTail(id.Height) && w.validator.IsOnADisk(ctx, id))) {
		return nil
	}
	digest := old
	if hasNone || p.Corrects {
		var object []byte
		if object, digest = EncodeSingle(a.format, p); digest != old {
			err := a.Bucket.Put(ctx, singleName(a.format, id.Height, digest), bytes.NewReader(object), int64(len(object)))
			if CountRequest("write", err) {
				return err
			}
		}
	}
	final, linked := w.index.Final(id.Chain, id.Number)
	if err := a.Blocks.Replace(ctx, id.Chain, id.Block(), old, digest, final == id.Hash); err != nil {
		return err
	}
	switch agreed, isFinal := a.Blocks.Of(id.Chain, id.Block()); {
	case agreed != digest:
		return errors.New("another digest is agreed")
	case !isFinal && !linked && a.Blocks.IsFinalHeight(id.Chain, id.Number):
		return errUnlinked
	}
	return nil
}

// findSingle returns the digest of the object that has a block, or zero.
func (a *Archive) findSingle(id logindex.BlockID) common.Hash {
	if a == nil || a.Blocks == nil {
		return common.Hash{}
	}
	for _, b := range a.Blocks.Between(id.Chain, id.Number, id.Number+1) {
		if digest, final := a.Blocks.Of(id.Chain, b); b.Hash == id.Hash || (final && id.WantsFinal()) {
			return digest
		}
	}
	return common.Hash{}
}

// ReadSingle reads a block's own object, if it has one. The archive may be nil.
func (a *Archive) ReadSingle(ctx context.Context, id logindex.BlockID) (*logindex.Packed, error) {
	digest := a.findSingle(id)
	if digest == (common.Hash{}) {
		return nil, logindex.ErrNotHeld
	}
	ctx, cancel := context.WithTimeout(ctx, singleTimeout)
	defer cancel()
	body, err := a.Bucket.ReadWhole(ctx, singleName(a.format, id.Height, digest))
	if CountRequest("read", err); err != nil {
		return nil, err
	}
	defer body.Close()
	hash := sha256.New()
	p, err := a.format.DecodeBlock(io.TeeReader(body, hash))
	if err == nil && common.Hash(hash.Sum(nil)) != digest {
		err = logindex.ErrDamaged
	}
	if err != nil {
		return nil, err
	}
	return p, nil
}

// dropSingles deletes the objects of single blocks that have expired, or whose segment's object has just been read through.
func (w *archiver) dropSingles() error {
	if w.Blocks == nil {
		return nil
	}
	var firsts []uint64
	for _, b := range w.Blocks.Between(w.chain, 0, math.MaxUint64) {
		firsts = append(firsts, logindex.SegmentOf(w.chain, b.Number).First)
	}
	for _, first := range slices.Compact(firsts) {
		id := logindex.SegmentOf(w.chain, first)
		expired := first < w.floor || w.index.Expiry.PassedWholly(id.Chain)
		if !expired && (!w.index.Archived(id) || w.Prove(w.ctx, w.index, id) != nil) {
			continue
		}
		if err := w.dropSinglesOf(id); err != nil {
			return stepError{fmt.Sprint("deleting the single blocks of segment ", first), err}
		}
	}
	return nil
}

// dropSinglesOf goes by a listing, as an object may have been replaced, or its digest never agreed.
func (w *archiver) dropSinglesOf(id logindex.SegmentID) error {
	ctx, cancel := context.WithTimeout(w.ctx, requestTimeout)
	defer cancel()
	folder := singlesFolder(w.format, id.Chain)
	for name, err := range w.Bucket.List(ctx, folder) {
		prefix, _, _ := strings.Cut(name, "-")
		if number, malformed := strconv.ParseUint(prefix, 10, 64); malformed == nil && logindex.SegmentOf(id.Chain, number) == id {
			err = w.Bucket.Delete(ctx, folder+"/"+name)
			CountRequest("delete", err)
		}
		if err != nil {
			return err
		}
	}
	return w.Blocks.Forget(ctx, id.Chain, id.First, id.Top()+1)
}
