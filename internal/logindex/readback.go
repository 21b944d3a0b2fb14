package logindex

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
)

// A listing does not show that an object is sound. So each is read back whole, and only then gets the receipt that lets
// a disk drop the last other copy. Those of a chain whose nodes are gone are read again regularly. One that is damaged
// loses its receipt, and the archiver writes it again.

// readback is what one validator knows of one chain's objects, by their first blocks.
type readback struct {
	*Filler
	chain *chainFiller
	// awaited has when each was first seen without a receipt, and read when it was last read.
	awaited, read map[uint64]time.Time
}

func (f *Filler) keepReadingBack(c *chainFiller) {
	r := readback{f, c, map[uint64]time.Time{}, map[uint64]time.Time{}}
	for sleep.Unless(f.ctx, min(stepInAfter, f.scrubInterval), c.shelf.relisted) {
		firsts := f.index.digests.Objects(c.id)
		expired := func(first uint64, _ time.Time) bool { return len(firsts) == 0 || first < firsts[0] }
		maps.DeleteFunc(r.awaited, expired)
		maps.DeleteFunc(r.read, expired)
		for _, first := range slices.Backward(firsts) {
			if c.shelf.holds(first) && f.ctx.Err() == nil {
				r.attend(segmentID{c.id, first})
			}
		}
	}
}

// attend reads an object, if that is due. Each validator leaves those before it in the queue some time to do so.
func (r readback) attend(id segmentID) {
	a := r.index.archive
	if !a.Digests.HasReceipt(id.chain, id.first) {
		if r.awaited[id.first].IsZero() {
			r.awaited[id.first] = time.Now()
		}
		if time.Since(r.awaited[id.first]) >= time.Duration(a.rank(id))*stepInAfter {
			r.check(id, a.writePace)
		}
		return
	}
	delete(r.awaited, id.first)
	// Every chain is unserved for a moment after a start, but is not walked to its end in that time.
	dead := r.index.isUnserved(id.chain) && r.chain.markedBelow.Load() > 0
	if dead && time.Since(r.read[id.first]) >= time.Duration(1+a.rank(id))*r.scrubInterval {
		r.check(id, r.scrubPace)
	}
}

func (r readback) check(id segmentID, pace *pace) {
	a := r.index.archive
	digest := a.digest(id)
	readBytes, err := r.index.verifyObject(r.ctx, id, digest)
	defer pace.pay(r.ctx, verifyCost(readBytes))
	switch failed := count("read", err); {
	case failed:
		r.index.log.Debug("object not read back", "chain", id.chain, "first", id.first, "err", err)
		sleep.For(r.ctx, minRoundPause)
	case a.digest(id) != digest: // It has been corrected meanwhile.
	case err != nil:
		// A proxy that answers for the store would make every object look damaged. So the next waits for a listing.
		r.chain.shelf.reportDamage(id.first)
		select {
		case <-r.chain.shelf.relisted:
		case <-r.ctx.Done():
		}
	default:
		r.read[id.first] = time.Now()
		if r.chain.shelf.holds(id.first) {
			a.setReceipt(r.ctx, id, digest, true)
		}
	}
}

// verifyObject reads a whole object, and checks each leaf against a digest and against the blocks known to be final.
func (x *Index) verifyObject(ctx context.Context, id segmentID, digest common.Hash) (readBytes int64, _ error) {
	return x.readObject(ctx, id, digest, func(*packed) {})
}

// readObject is verifyObject, and passes on each block that is sound, the highest first. None names its parent.
func (x *Index) readObject(
	ctx context.Context, id segmentID, digest common.Hash, take func(*packed),
) (readBytes int64, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(requestTimeout, cancel)
	defer stalled.Stop()
	body, err := x.archive.Bucket.ReadWhole(ctx, x.format.objectName(id))
	if err != nil {
		return 0, err
	}
	defer body.Close()
	object := objectReader{from: bufio.NewReaderSize(body, 1<<16)}
	data, err := object.next(tableBytes)
	if err != nil {
		return 0, err
	}
	t, err := openTable(digest, data)
	for i := uint64(1); i <= segmentHeights && err == nil; i++ {
		at := height{id.chain, id.first + segmentHeights - i}
		stalled.Reset(requestTimeout + transferTime(archivedBytes(t.logs[segmentHeights-i])))
		var p *packed
		p, err = object.readBlock(x.format, t, at)
		// The digest may be of another history's blocks, if an earlier release took those from a drill's index.
		if final, known := x.Final(at.chain, at.number); err == nil && known && final != p.Hash {
			err = errDamaged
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
		return nil, errDamaged
	}
	skipped, _ := o.from.Discard(len(data))
	o.readBytes += int64(skipped)
	return data, err
}

// readBlock reads and verifies the leaves of the next block.
func (o *objectReader) readBlock(f format, t *table, at height) (*packed, error) {
	p := &packed{record: record{Block: Block{Chain: at.chain, Number: at.number}, kind: kindBlock}}
	p.logs, p.salted = t.logs[at.number%segmentHeights], t.salted.has(at.number)
	p.pages = make([]byte, 0, p.pagesBytes())
	for number := range leavesOf(p.logs) {
		_, sizeBytes := locateLeaf(p.logs, number)
		leaf, err := o.next(sizeBytes)
		if err != nil {
			return nil, err
		}
		first, err := t.openPage(pageID{blockID{height: at}, uint32(number * leafPages)}, leaf)
		if err != nil {
			return nil, err
		}
		p.Hash, p.Time = first.Hash, first.Time
		for entries := range slices.Chunk(leaf[leafHeadBytes:sizeBytes-pathBytes(p.logs)], pageEntries*entryBytes) {
			seed := f.pageSeed(&p.Block) + uint64(len(p.pages)/pageBytes)
			p.pages = binary.BigEndian.AppendUint64(append(p.pages, entries...), sum(seed, entries))
		}
	}
	return p, nil
}

// setReceipt reports whether it is now agreed that an object has a receipt, or has none.
func (a *archive) setReceipt(ctx context.Context, id segmentID, digest common.Hash, given bool) bool {
	if a.Digests.HasReceipt(id.chain, id.first) == given {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return a.Digests.SetReceipt(ctx, id.chain, id.first, digest, given) == nil
}

// receipts lists the chain's objects that have one.
func (w *archiver) receipts() (firsts []uint64) {
	return slices.DeleteFunc(w.Digests.Objects(w.chain.id), func(first uint64) bool {
		return first >= w.end || !w.Digests.HasReceipt(w.chain.id, first)
	})
}

// withdrawReceipts withdraws those of some objects that are not held. It does so once for each fault, as
// another validator may find the object sound, and the two would take turns for ever.
func (w *archiver) withdrawReceipts(firsts []uint64, held map[uint64]bool) {
	maps.DeleteFunc(w.withdrawn, func(first uint64, _ bool) bool { return held[first] || first < w.floor })
	for _, first := range firsts {
		if id := (segmentID{w.chain.id, first}); !held[first] && !w.withdrawn[first] {
			if !w.setReceipt(w.ctx, id, w.digest(id), false) {
				return // The next round tries again.
			}
			w.withdrawn[first] = true
		}
	}
}
