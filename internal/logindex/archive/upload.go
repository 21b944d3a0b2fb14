package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/logindex"
)

var errExpired = errors.New("the segment has expired")

// transferTime is how long a store may take to accept that much: it is given 1 MB a second.
func transferTime(sizeBytes int64) time.Duration { return time.Duration(sizeBytes) * time.Microsecond }

// writeSegment puts a segment in the bucket. Unless it is to be overwritten, one that a peer has just written stays.
//
// The digest is agreed first. So a validator that has no quorum writes nothing, and
// a wrong reading is disbelieved as soon as it is found, even while the store is down.
func (c chainWriter) writeSegment(id logindex.SegmentID, overwrite bool) error {
	if !overwrite && c.index.VouchedFor(id) {
		c.tables.Remove(c.Digest(id))
		if _, err := c.table(c.ctx, id); err == nil { // Some stores deny access to an object that they lack.
			return nil
		}
	}
	c.validator.BeforeArchiving(c.ctx, id)
	old := c.Digest(id)
	file, err := newSpool(c.index.Disk)
	if err == nil {
		defer file.Close()
		err = c.upload(id, old, file)
	}
	if errors.Is(err, errNoSpool) {
		c.inMemory <- struct{}{}
		defer func() { <-c.inMemory }()
		err = c.upload(id, old, new(memorySpool))
	}
	return err
}

// upload assembles a segment's object, and puts it in the place of the one with an old digest.
func (c chainWriter) upload(id logindex.SegmentID, old common.Hash, spool spool) error {
	digest, sizeBytes, err := c.assemble(id, spool)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout+transferTime(sizeBytes))
	defer cancel()
	if err := c.validator.Archiving(ctx, id); err != nil {
		return fmt.Errorf("agreeing on which blocks were hashed only once: %w", err)
	}
	if err := c.Digests.Replace(ctx, id.Chain, id.First, old, digest); err != nil {
		return fmt.Errorf("agreeing on its digest: %w", err)
	}
	err = c.Bucket.Put(ctx, ObjectName(c.format, id), spool, sizeBytes)
	if CountRequest("write", err) {
		c.shelf.ReportDamage(id.First) // or whatever is there already would pass for it
	}
	return err
}

// assemble writes a segment's object to a spool. It begins with the final block at the top, and follows parent links.
func (c chainWriter) assemble(id logindex.SegmentID, to spool) (digest common.Hash, sizeBytes int64, err error) {
	object, askPeers := &objectWriter{to: to}, true
	next := logindex.FinalAt(id.Chain, id.Top())
	for range logindex.SegmentHeights {
		got, askAgain, spent, err := c.validator.Borrow(next, askPeers)
		c.writePace.Pay(c.ctx, spent)
		switch {
		case err != nil:
			return digest, 0, err
		case c.index.Expiry.Passed(id.Chain, max(object.newestTime, got.Time)):
			return digest, 0, errExpired
		}
		if err := object.add(got); err != nil {
			return digest, 0, err
		}
		next, askPeers = got.ParentID(), askAgain
	}
	return object.finish()
}
