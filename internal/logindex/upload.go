package logindex

import (
	"context"
	"errors"
	"os"
	"path/filepath"
)

var errExpired = errors.New("the segment has expired")

// writeSegment puts a segment in the bucket. Unless it is to be overwritten, a sound one that is there already stays.
func (f *Filler) writeSegment(c *chainFiller, id segmentID, overwrite bool) error {
	a := f.index.archive
	defer a.tables.Remove(id)
	if !overwrite {
		a.tables.Remove(id)
		if _, err := a.table(f.ctx, id); !unusable(err) {
			return err
		}
	}
	// A busy chain's segment is hundreds of megabytes. The file has no name, so a crash leaves nothing.
	spool, err := os.CreateTemp(filepath.Dir(f.index.disk.root), "upload-")
	if err != nil {
		return err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return err
	}
	sizeBytes, err := f.assemble(c, id, spool)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(f.ctx, requestTimeout+transferTime(sizeBytes))
	defer cancel()
	err = a.Bucket.Put(ctx, a.format.objectName(id), spool, sizeBytes)
	count("write", err)
	return err
}

// assemble writes a segment's object to a file. It begins with the final block at the top, and follows parent links.
func (f *Filler) assemble(c *chainFiller, id segmentID, to *os.File) (sizeBytes int64, err error) {
	var t table
	seal, askPeers := f.index.format.sealer(), true
	next := blockID{height: height{id.chain, id.first + segmentHeights - 1}}
	sizeBytes = tableBytes
	for i := segmentHeights - 1; i >= 0; i-- {
		got, err := f.borrow(c, next, askPeers)
		f.index.archive.writePace.pay(f.ctx, got.cost)
		if err != nil {
			return 0, err
		}
		t.logs[i], t.oldestTime, t.newestTime = got.logs, got.Time, max(t.newestTime, got.Time)
		if f.index.expiry.passed(id.chain, t.newestTime) {
			return 0, errExpired
		}
		sealed := seal.sealBlock(got.packed)
		if f.index.disk.spareBytes() < int64(len(sealed)) {
			return 0, errors.New("the disk is too full to assemble a segment")
		}
		if _, err := to.WriteAt(sealed, sizeBytes); err != nil {
			return 0, err
		}
		sizeBytes += int64(len(sealed))
		// Peers keep the newest blocks, so if they lack this one they lack its parent.
		next, askPeers = blockID{height{id.chain, got.Number - 1}, got.Parent}, askPeers && got.from != "chain"
	}
	_, err = to.WriteAt(seal.sealTable(id, &t), 0)
	return sizeBytes, err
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
	return f.fetch(f.ctx, c, "archive", id, peers)
}
