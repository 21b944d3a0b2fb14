package logindex

import (
	"context"
	"time"
)

// An object may have been damaged since its receipt. So it is read once more just before a dead chain's segment makes
// room. Only while the store does not answer is the receipt enough, or an outage would keep new blocks off the disk.

const (
	// New blocks wait in memory meanwhile, which holds about 5 s of them at the highest load.
	lastReadingTimeout = 4 * time.Second
	// lastReadingPause is how long the writer does not wait again for a store that has failed.
	lastReadingPause = 30 * time.Second
)

// lastReader belongs to the index's writer.
type lastReader struct {
	*Filler
	failed time.Time
}

// rereadObject reports whether an object has proved damaged or missing. It then no longer counts as archived.
func (r *lastReader) rereadObject(id segmentID) (lost bool) {
	if time.Since(r.failed) < lastReadingPause {
		return false
	}
	ctx, cancel := context.WithTimeout(r.ctx, lastReadingTimeout)
	defer cancel()
	_, err := r.index.verifyObject(ctx, id, r.index.archive.digest(id))
	if count("read", err) && r.ctx.Err() == nil { // A validator that is stopping drops nothing unread.
		r.failed = time.Now()
		return false
	}
	if err != nil {
		r.chain(id.chain).shelf.distrust(id.first)
	}
	return err != nil
}
