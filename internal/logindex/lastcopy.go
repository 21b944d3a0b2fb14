package logindex

import (
	"context"
	"time"
)

// An object may have been damaged since its receipt. So it is read once more just before a dead chain's segment makes
// room. While the store does not answer, the index exceeds its budget instead. Once the file system is full, live
// chains' segments make room, or the new block is refused: a node has just served that, and none will serve these.

// lastReading is what came of that reading.
type lastReading uint8

const (
	objectSound lastReading = iota
	// objectLost is damaged or missing, and no longer counts as archived.
	objectLost
	objectUnread
)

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

func (r *lastReader) rereadObject(id segmentID) lastReading {
	if time.Since(r.failed) < lastReadingPause {
		return objectUnread
	}
	ctx, cancel := context.WithTimeout(r.ctx, lastReadingTimeout)
	defer cancel()
	_, err := r.index.verifyObject(ctx, id, r.index.archive.digest(id))
	if count("read", err) && r.ctx.Err() == nil { // A validator that is stopping drops nothing unread.
		r.failed = time.Now()
		return objectUnread
	}
	if err != nil {
		r.chain(id.chain).shelf.distrust(id.first)
		return objectLost
	}
	return objectSound
}
