package logindex

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

var errExpired = errors.New("the segment has expired")

// transferTime is how long a store may take to accept that much: it is given 1 MB a second.
func transferTime(sizeBytes int64) time.Duration { return time.Duration(sizeBytes) * time.Microsecond }

// writeSegment puts a segment in the bucket. Unless it is to be overwritten, one that a peer has just written stays.
//
// The digest is agreed first. So a validator that has no quorum writes nothing, and
// a wrong reading is disbelieved as soon as it is found, even while the store is down.
func (f *Filler) writeSegment(c *chainFiller, id segmentID, overwrite bool) error {
	a := f.index.archive
	if !overwrite && f.index.vouchedFor(id) {
		a.tables.Remove(a.digest(id))
		if _, err := a.table(f.ctx, id); err == nil { // Some stores deny access to an object that they lack.
			return nil
		}
	}
	old := a.digest(id)
	// A busy chain's segment is hundreds of megabytes. The file has no name, so a crash leaves nothing.
	spool, err := os.CreateTemp(filepath.Dir(f.index.disk.root), "upload-")
	if err != nil {
		return err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return err
	}
	digest, sizeBytes, err := f.assemble(c, id, spool)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(f.ctx, requestTimeout+transferTime(sizeBytes))
	defer cancel()
	if err := a.Digests.Replace(ctx, id.chain, id.first, old, digest); err != nil {
		return fmt.Errorf("agreeing on its digest: %w", err)
	}
	err = a.Bucket.Put(ctx, a.format.objectName(id), spool, sizeBytes)
	if count("write", err) {
		c.shelf.reportDamage(id.first) // or whatever is there already would pass for it
	}
	return err
}

// assemble writes a segment's object to a file. It begins with the final block at the top, and follows parent links.
func (f *Filler) assemble(c *chainFiller, id segmentID, to *os.File) (digest common.Hash, sizeBytes int64, err error) {
	object, askPeers := &objectWriter{to: to}, true
	next := blockID{height: height{id.chain, id.top()}}
	for range segmentHeights {
		got, err := f.borrow(c, next, askPeers)
		f.index.archive.writePace.pay(f.ctx, got.cost)
		switch spare, _ := f.index.disk.space(); {
		case err != nil:
			return digest, 0, err
		case f.index.expiry.passed(id.chain, max(object.newestTime, got.Time)):
			return digest, 0, errExpired
		case spare < archivedBytes(got.logs):
			return digest, 0, errors.New("the disk is too full to assemble a segment")
		}
		if err := object.add(got.packed); err != nil {
			return digest, 0, err
		}
		// Peers keep the newest blocks, so if they lack this one they lack its parent.
		next, askPeers = got.parentID(), askPeers && got.from != "chain"
	}
	return object.finish()
}

// borrow gets a block without adding it to the index, where a week of them would push out all else.
func (f *Filler) borrow(c *chainFiller, id blockID, askPeers bool) (fetched, error) {
	id = f.index.resolve(id)
	if p := f.index.whole(id); p != nil {
		return fetched{packed: p, cost: peerCost(p.logs)}, nil
	}
	var peers []string
	if askPeers {
		peers = f.peersToAsk()
	}
	return f.fetchOrMend(f.ctx, c, "archive", id, peers)
}
