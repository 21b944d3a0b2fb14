package logindex

import (
	"sync/atomic"
	"time"
)

// Other files may take the room that the index had, and give it back a moment later. That is a squeeze. The index then
// drops what the archive or another voter keeps. But it drops no last copy for their sake, as the nodes may have pruned it.
// Once there is room again, the backfill fetches what was dropped or refused.

// squeezePatience is how long new blocks may go unwritten before they displace the oldest after all.
const squeezePatience = 5 * time.Minute

// shortage is a time in which the file system has had less free than its reserve. Only the writer changes it.
type shortage struct {
	// began is zero if there is none. heldBytes is the size that the files had then.
	began     time.Time
	heldBytes int64

	// refillAboveBytes, unless zero, is the spare room at which to fetch again what a full file system has dropped or refused.
	refillAboveBytes atomic.Int64
	// squeezed is set while the index has much less room than heldBytes.
	squeezed atomic.Bool
	// refills counts the times that the backfill has been due to begin again.
	refills atomic.Uint64
}

// slackOf is how much other files may grow in the usual way, as the agreed log does.
func slackOf(reserveBytes int64) int64 { return reserveBytes / 16 }

// followSpace brings the shortage up to date.
func (x *Index) followSpace() {
	s, total := &x.shortage, x.disk.catalog.totalBytes.Load()
	spare, reserve := x.space()
	switch {
	case spare < 0 && s.began.IsZero():
		s.began, s.heldBytes = time.Now(), total
	case spare >= 0 && (s.hasLasted() || total+spare > s.heldBytes+reserve):
		s.began = time.Time{}
	}
	squeezed := !s.began.IsZero() && total+spare < s.heldBytes-slackOf(reserve)
	roomIsBack := s.refillAboveBytes.Load() > 0 && spare > s.refillAboveBytes.Load()
	if !squeezed && (s.squeezed.Load() || roomIsBack) {
		s.refills.Add(1)
		s.refillAboveBytes.Store(0)
	}
	s.squeezed.Store(squeezed)
}

// leavesItShort reports whether the disk may lack some of its share until it is given more room.
func (s *shortage) leavesItShort() bool { return s.squeezed.Load() || s.refillAboveBytes.Load() > 0 }

func (s *shortage) hasLasted() bool { return time.Since(s.began) > squeezePatience }

// awaitsRoom reports whether other files may be the cause of a shortage, and may soon be gone.
func (x *Index) awaitsRoom() bool {
	spare, reserve := x.space()
	mayBeBeginning := spare < 0 && spare > -2*slackOf(reserve)
	return !x.shortage.hasLasted() && (x.shortage.squeezed.Load() || mayBeBeginning)
}

// fitsInReserve reports whether sizeBytes more leave half of the reserve free.
func (x *Index) fitsInReserve(sizeBytes int64) bool {
	spare, reserve := x.space()
	return sizeBytes <= spare+reserve/2
}

// noteTrimmed says that a full file system has cost a segment or a block. The room that this has made is no reason to fetch it again.
func (x *Index) noteTrimmed(sizeBytes int64) {
	_, reserve := x.space()
	x.shortage.refillAboveBytes.Store(max(x.shortage.refillAboveBytes.Load(), 2*(reserve+sizeBytes)))
}
