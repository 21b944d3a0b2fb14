package archive

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
)

// A listing does not show that an object is sound. So each is read back whole, and only then gets the receipt that lets
// a disk drop the last other copy. Those of a chain whose nodes are gone are read again regularly. One that is damaged
// loses its receipt, and the archiver writes it again.

// readback is what one validator knows of one chain's objects, by their first blocks.
type readback struct {
	chainWriter
	// awaited has when each was first seen without a receipt, and read when it was last read.
	awaited, read map[uint64]time.Time
}

func (c chainWriter) keepReadingBack() {
	r := readback{c, map[uint64]time.Time{}, map[uint64]time.Time{}}
	for sleep.Unless(c.ctx, min(stepInAfter, c.scrubInterval), c.shelf.relisted) {
		firsts := c.Digests.Objects(c.chain)
		expired := func(first uint64, _ time.Time) bool { return len(firsts) == 0 || first < firsts[0] }
		maps.DeleteFunc(r.awaited, expired)
		maps.DeleteFunc(r.read, expired)
		for _, first := range slices.Backward(firsts) {
			if c.shelf.Holds(first) && c.ctx.Err() == nil {
				r.attend(logindex.SegmentOf(c.chain, first))
			}
		}
	}
}

// attend reads an object, if that is due. Each validator leaves those before it in the queue some time to do so.
func (r readback) attend(id logindex.SegmentID) {
	a := r.Archive
	if !a.Digests.HasReceipt(id.Chain, id.First) {
		if r.awaited[id.First].IsZero() {
			r.awaited[id.First] = time.Now()
		}
		if time.Since(r.awaited[id.First]) >= time.Duration(a.rank(id))*stepInAfter {
			r.check(id, r.writePace)
		}
		return
	}
	delete(r.awaited, id.First)
	dead := r.validator.IsDead(id.Chain)
	if dead && time.Since(r.read[id.First]) >= time.Duration(1+a.rank(id))*r.scrubInterval {
		r.check(id, r.scrubPace)
	}
}

func (r readback) check(id logindex.SegmentID, p *pace.Pace) {
	a := r.Archive
	digest := a.Digest(id)
	readBytes, err := r.verifyObject(r.ctx, r.index, id, digest)
	defer p.Pay(r.ctx, pace.Verify(readBytes))
	switch failed := CountRequest("read", err); {
	case failed:
		r.index.Logger.Debug("object not read back", "chain", id.Chain, "first", id.First, "err", err)
		sleep.For(r.ctx, minRoundPause)
	case a.Digest(id) != digest: // It has been corrected meanwhile.
	case err != nil:
		// A proxy that answers for the store would make every object look damaged. So the next waits for a listing.
		r.shelf.ReportDamage(id.First)
		select {
		case <-r.shelf.relisted:
		case <-r.ctx.Done():
		}
	default:
		r.read[id.First] = time.Now()
		if r.shelf.Holds(id.First) {
			a.setReceipt(r.ctx, id, digest, true)
		}
	}
}

// verifyObject reads a whole object, and checks each leaf against a digest and against the blocks known to be final.
func (a *Archive) verifyObject(
	ctx context.Context, x *logindex.Index, id logindex.SegmentID, digest common.Hash,
) (readBytes int64, _ error) {
	return a.ReadObject(ctx, x, id, digest, func(*logindex.Packed) {})
}

// ReadObject is verifyObject, and passes on each block that is sound, the highest first. None names its parent.
func (a *Archive) ReadObject(
	ctx context.Context, x *logindex.Index, id logindex.SegmentID, digest common.Hash, take func(*logindex.Packed),
) (readBytes int64, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(requestTimeout, cancel)
	defer stalled.Stop()
	body, err := a.Bucket.ReadWhole(ctx, ObjectName(x.Format, id))
	if err != nil {
		return 0, err
	}
	defer body.Close()
	object := objectReader{from: bufio.NewReaderSize(body, 1<<16)}
	data, err := object.next(TableBytes)
	if err != nil {
		return 0, err
	}
	t, err := openTable(digest, data)
	for i := uint64(1); i <= logindex.SegmentHeights && err == nil; i++ {
		at := logindex.Height{Chain: id.Chain, Number: id.First + logindex.SegmentHeights - i}
		stalled.Reset(requestTimeout + transferTime(archivedBytes(t.logs[logindex.SegmentHeights-i])))
		var p *logindex.Packed
		p, err = object.readBlock(x.Format, t, at)
		// The digest may be of another history's blocks, if an earlier release took those from a drill's index.
		if final, known := x.Final(at.Chain, at.Number); err == nil && known && final != p.Hash {
			err = logindex.ErrDamaged
		} else if err == nil {
			take(p)
		}
	}
	return object.readBytes, err
}

// objectReader reads an object from its start.
type objectReader struct {
	from      *bufio.Reader
	readBytes int64
}

// next returns bytes that are good until the next call. Only a body that ends in good order is a short object.
func (o *objectReader) next(sizeBytes int64) ([]byte, error) {
	data, err := o.from.Peek(int(sizeBytes))
	if errors.Is(err, io.EOF) {
		return nil, logindex.ErrDamaged
	}
	skipped, _ := o.from.Discard(len(data))
	o.readBytes += int64(skipped)
	return data, err
}

// readBlock reads and verifies the leaves of the next block.
func (o *objectReader) readBlock(f logindex.Format, t *table, at logindex.Height) (*logindex.Packed, error) {
	p := &logindex.Packed{Record: logindex.Record{Block: logindex.Block{Chain: at.Chain, Number: at.Number}, Kind: logindex.KindBlock}}
	p.Logs, p.Salted = t.logs[at.Number%logindex.SegmentHeights], t.salted.has(at.Number)
	p.Pages = make([]byte, 0, p.PagesBytes())
	for number := range leavesOf(p.Logs) {
		_, sizeBytes := LocateLeaf(p.Logs, number)
		leaf, err := o.next(sizeBytes)
		if err != nil {
			return nil, err
		}
		first, err := t.openPage(logindex.PageID{BlockID: logindex.BlockID{Height: at}, Page: uint32(number * leafPages)}, leaf)
		if err != nil {
			return nil, err
		}
		p.Hash, p.Time = first.Hash, first.Time
		for entries := range slices.Chunk(leaf[LeafHeadBytes:sizeBytes-pathBytes(p.Logs)], logindex.PageEntries*logindex.EntryBytes) {
			seed := f.PageSeed(&p.Block) + uint64(len(p.Pages)/logindex.PageBytes)
			p.Pages = binary.BigEndian.AppendUint64(append(p.Pages, entries...), logindex.Sum(seed, entries))
		}
	}
	return p, nil
}

// setReceipt reports whether it is now agreed that an object has a receipt, or has none.
func (a *Archive) setReceipt(ctx context.Context, id logindex.SegmentID, digest common.Hash, given bool) bool {
	if a.Digests.HasReceipt(id.Chain, id.First) == given {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return a.Digests.SetReceipt(ctx, id.Chain, id.First, digest, given) == nil
}

// receipts lists the chain's objects that have one.
func (w *archiver) receipts() (firsts []uint64) {
	return slices.DeleteFunc(w.Digests.Objects(w.chain), func(first uint64) bool {
		return first >= w.end || !w.Digests.HasReceipt(w.chain, first)
	})
}

// withdrawReceipts withdraws those of some objects that are not held. It does so once for each fault, as
// another validator may find the object sound, and the two would take turns for ever.
func (w *archiver) withdrawReceipts(firsts []uint64, held map[uint64]bool) {
	maps.DeleteFunc(w.withdrawn, func(first uint64, _ bool) bool { return held[first] || first < w.floor })
	for _, first := range firsts {
		if id := (logindex.SegmentOf(w.chain, first)); !held[first] && !w.withdrawn[first] {
			if !w.setReceipt(w.ctx, id, w.Digest(id), false) {
				return // The next round tries again.
			}
			w.withdrawn[first] = true
		}
	}
}

// Prove reads a segment's object whole.
func (a *Archive) Prove(ctx context.Context, x *logindex.Index, id logindex.SegmentID) error {
	digest := a.Digest(id)
	_, err := a.verifyObject(ctx, x, id, digest)
	switch failed := CountRequest("read", err); {
	case failed:
		return err
	case a.Digest(id) != digest: // It has been corrected meanwhile, and must be written again.
		return logindex.ErrNotHeld
	case err != nil:
		a.ShelfOf(id.Chain).Distrust(id.First)
		return err // A proxy that answers for the store would make every object look damaged.
	}
	return nil
}
