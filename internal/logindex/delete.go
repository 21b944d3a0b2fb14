package logindex

import (
	"context"
	"errors"
	"math"
	"os"
	"sync"

	"github.com/meridian-network/belay/message"
)

// Only this file deletes segments, and only with one of two proofs:
//
//   - [Index.Prune]: a segment that was read through shows that it has expired, or one above it does.
//   - [Index.Evict]: another copy has just been read through, and its holder was not evicting it.
//
// No budget, low disk or error is such a proof.

// Prune removes what has expired.
func (x *Index) Prune() {
	if !x.Disk.Catalog.IsComplete() {
		return
	}
	for _, chain := range x.Disk.Catalog.chains() {
		for {
			oldest := x.oldest(chain)
			if !x.Expiry.Passed(chain, oldest.time) || x.mayGrow(oldest.Last()) {
				break
			}
			x.Expiry.NotePassed(chain, oldest.Last().Top()+1)
			x.remove(oldest, "expiry")
		}
	}
	x.followSpace()
	overBudgetBytes.Set(float64(max(0, x.Disk.Catalog.SizeBytes()-x.budgetBytes)))
}

// mayGrow reports whether a segment reaches a finalized head that has not expired. Its blocks do not date it yet.
func (x *Index) mayGrow(id SegmentID) bool {
	head, known := x.FinalHead(id.Chain)
	return known && head <= id.Top() && !x.Expiry.PassedWholly(id.Chain)
}

// Tail is a chain's lowest segments, up to the first that dates them all. One that is unread, or has only final marks,
// has no time of its own.
type Tail struct {
	segments []SegmentID
	time     uint64 // as in [segment.newestTime]
	// seen is that time, or when they were last written if that is earlier. It compares
	// chains: one that stamps its blocks in the future must not outstay all the others.
	seen uint64
	// hasFinal is set if that time is no earlier than a final block's of the last segment.
	hasFinal bool
}

func (t Tail) Last() SegmentID { return t.segments[len(t.segments)-1] }

const noTime = math.MaxUint64

func (x *Index) oldest(chain message.ChainID) Tail {
	var below []SegmentID
	anyUnread := false
	for _, first := range x.Disk.Catalog.Firsts(chain) {
		s := x.Disk.Segment(SegmentOf(chain, first))
		t := dated(s, s.id)
		below, anyUnread = append(below, s.id), anyUnread || s.failure != nil
		// A block that was rolled back may be older than the unread ones below it.
		if t.time != noTime && (t.hasFinal || !anyUnread) {
			t.segments = below
			return t
		}
		x.Disk.sweep()
	}
	return Tail{segments: below, time: noTime, seen: noTime}
}

// dated returns the tail that is one segment, which may be nil.
func dated(s *segment, id SegmentID) Tail {
	t := Tail{segments: []SegmentID{id}, time: noTime, seen: noTime}
	if s != nil && s.failure == nil {
		if time, found, hasFinal := s.newestTime(); found {
			t.time, t.seen, t.hasFinal = time, min(time, s.writtenAt()), hasFinal
		}
	}
	return t
}

var errPledged = errors.New("a voter may be leaving on the strength of this disk")

// Evict deletes a segment once prove has had its other copies read through: on voters' disks, or else in the archive.
func (x *Index) Evict(ctx context.Context, victim Tail, byPeers bool, prove func(SegmentID) error) error {
	x.evicting.count(victim.Last(), +1)
	defer x.evicting.count(victim.Last(), -1)
	if err := prove(victim.Last()); err != nil {
		return err
	}
	return x.InWriter(ctx, func() error {
		x.evicting.count(victim.Last(), +1) // The caller's count ends with ctx.
		defer x.evicting.count(victim.Last(), -1)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if byPeers && x.IsPledged() {
			return errPledged
		}
		if !byPeers {
			x.RaiseHorizon(victim.seen)
		} else if !x.Format.OthersHold(victim.Last(), x.ListVoters()) {
			x.Shortage.yielded.Store(true)
		}
		wasLow, before := x.IsLow(), x.Disk.Catalog.SizeBytes()
		if x.remove(victim, "room"); wasLow {
			x.noteTrimmed(before - x.Disk.Catalog.SizeBytes())
		}
		return nil
	})
}

// IsEvicting reports whether a segment may be about to go. A disk asks this before it reads a segment through for a
// peer, and vouches for none such. So of several validators that evict on each other's word, the last to begin has no proof.
func (x *Index) IsEvicting(id SegmentID) bool { return x.evicting.count(id, 0) > 0 }

// evictions counts the calls of [Index.Evict] that are under way, by their segments.
type evictions struct {
	mu       sync.Mutex
	underWay map[SegmentID]int
}

func (e *evictions) count(id SegmentID, change int) int {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.underWay == nil {
		e.underWay = map[SegmentID]int{}
	}
	if e.underWay[id] += change; e.underWay[id] == 0 {
		delete(e.underWay, id)
	}
	return e.underWay[id]
}

func (x *Index) remove(t Tail, reason string) {
	for _, id := range t.segments {
		if err := x.Disk.Remove(id); err != nil {
			x.Logger.Warn("log index cannot remove a segment", "err", err)
		}
		prunedTotal.WithLabelValues(reason).Inc()
	}
}

// Remove deletes a segment's files. It is open meanwhile, so that no reader loads half of it.
func (d *Disk) Remove(id SegmentID) error {
	s := d.Segment(id)
	defer d.release(s)
	d.Catalog.forget(id)
	return errors.Join(os.RemoveAll(s.path+SealSuffix), os.RemoveAll(s.path+RecordsSuffix), os.RemoveAll(s.path+PagesSuffix))
}
