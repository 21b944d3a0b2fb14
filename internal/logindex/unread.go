package logindex

import (
	"context"

	"github.com/meridian-network/belay/internal/base/sleep"
)

// A file that cannot be opened or read may well be sound: the process may only be short of descriptors. Its segment is
// then unread. That serves what could be read, but denies no block to a peer, and is not dated by its own blocks.
// The writer tries it again regularly. Likewise the catalog is incomplete until every folder has been listed.

// IsUnread reports whether a segment may have blocks that the disk does not find. So it is too if too many are open to look.
func (d *Disk) IsUnread(id SegmentID) bool {
	if s := d.existing(id); s != nil && s.failure == nil {
		return false
	}
	return d.Catalog.mayHold(id)
}

// readAgain closes the unread segments that can now be read, so that their next use does. Only the writer calls it.
func (x *Index) readAgain() {
	for _, held := range x.Disk.open.Range {
		s := held.(*segment)
		if s.loading.Do(s.load); s.failure == nil {
			continue
		}
		trial := &segment{id: s.id, path: s.path, format: s.format}
		if trial.loading.Do(trial.load); trial.failure == nil {
			x.Disk.release(s)
			x.Announce()
		} else {
			x.complainOfReading(trial.failure)
		}
		trial.close()
	}
}

// survey completes the catalog, however long that takes.
func (x *Index) survey(ctx context.Context) {
	for err := x.Disk.Survey(ctx); err != nil && ctx.Err() == nil; err = x.Disk.Survey(ctx) {
		x.complainOfReading(err)
		sleep.For(ctx, PruneInterval)
	}
}

func (x *Index) complainOfReading(err error) {
	damagedTotal.Inc()
	x.readComplaints.Do(func() {
		x.Logger.Warn("log index cannot read some of its files; it keeps them, and tries again", "err", err)
	})
}
