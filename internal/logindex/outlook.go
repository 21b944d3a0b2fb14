package logindex

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/message"
)

// No last copy is deleted for room, so a disk that is too small for the expiry window fills. This file foresees that.

const (
	// A chain's rate is taken over the last one or two trafficSpans, by its own timestamps. Less than minTrafficSpan shows none.
	trafficSpan, minTrafficSpan = 10 * time.Minute, 10 * time.Second
	// unarchivedSpan allows for the time that a block takes to become final, and its segment to be archived.
	unarchivedSpan = time.Hour
)

// BlockBytes returns what a final block with so many logs takes on a disk.
func BlockBytes(logs int) int64 {
	return (&Record{Logs: uint32(logs)}).PagesBytes() + 2*RecordBytes + rowBytes
}

// Demand is what the size of a validator's index depends on.
type Demand struct {
	// BytesPerSecond is the sum of [BlockBytes] over all the chains' new blocks.
	BytesPerSecond float64
	Window         time.Duration
	Voters         int
	// Archived is set if the cluster has an archive that works, and Reader if the validator is no voter.
	Archived, Reader bool
}

// share is the part of the old segments that the validator must hold.
func (d Demand) share() float64 {
	if d.Reader && d.Voters >= HoldersPerSegment {
		return 0
	}
	return HoldersPerSegment / float64(max(HoldersPerSegment, d.Voters))
}

// NeededBytes returns the least size of the index, once the window is full. Shares are uneven, so it adds a sixth.
func (d Demand) NeededBytes() int64 {
	seconds := min(d.Window, unarchivedSpan).Seconds()
	if !d.Archived {
		everywhere := min(d.Window, EverywhereSpan)
		seconds = everywhere.Seconds() + d.share()*(d.Window-everywhere).Seconds()
	}
	return int64(min(d.BytesPerSecond*seconds*7/6, math.MaxInt64/2))
}

// Outlook is how a disk stands with the chains' present rates.
type Outlook struct {
	// RoomBytes is the size that the index can reach.
	NeededBytes, RoomBytes int64
	// Fills is set if the index needs more than that. FullIn is then about how long it can go on, or zero if the disk is full.
	Fills  bool
	FullIn time.Duration
}

// Outlook says whether the disk will fill, and when.
func (x *Index) Outlook(archiveWorks bool) Outlook {
	voters := x.ListVoters()
	demand := Demand{
		BytesPerSecond: x.traffic.bytesPerSecond(time.Now()), Window: time.Duration(x.Expiry.WindowSeconds) * time.Second,
		Voters: len(voters), Archived: archiveWorks, Reader: !slices.ContainsFunc(voters, func(v Voter) bool { return v.Self }),
	}
	spare, reserve := x.space()
	spare = min(spare, math.MaxInt64/2)
	o := Outlook{NeededBytes: demand.NeededBytes(), RoomBytes: max(0, x.Disk.Catalog.SizeBytes()+spare)}
	isFull := x.Shortage.refused.Load()
	if o.Fills = isFull || o.NeededBytes > o.RoomBytes; !o.Fills || isFull {
		return o
	}
	growth := demand.BytesPerSecond
	if x.IsOverBudget() && demand.share() > 0 { // Spare copies are being evicted.
		growth *= demand.share()
	}
	seconds := float64(spare+reserve/2) / growth
	o.FullIn = time.Duration(min(max(seconds, 1), demand.Window.Seconds())) * time.Second
	return o
}

// traffic measures how quickly the chains add to the index.
type traffic struct {
	mu     sync.Mutex
	chains map[message.ChainID]*chainTraffic
}

// chainTraffic has three points on a chain's way, the oldest first.
type chainTraffic struct {
	from, middle, last trafficPoint
	heard              time.Time
}

// trafficPoint is the size of all the blocks that had come, when one with a timestamp did.
type trafficPoint struct {
	timestamp uint64
	sizeBytes int64
}

// note counts a block that is not yet final.
func (t *traffic) note(p *Packed, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.chains == nil {
		t.chains = map[message.ChainID]*chainTraffic{}
	}
	c := t.chains[p.Chain]
	if c == nil || now.Sub(c.heard) > trafficSpan {
		first := trafficPoint{timestamp: p.Time}
		t.chains[p.Chain] = &chainTraffic{first, first, first, now}
		return
	}
	if p.Time < c.from.timestamp { // It is from before the span, as when a validator catches up.
		return
	}
	c.last, c.heard = trafficPoint{max(c.last.timestamp, p.Time), c.last.sizeBytes + BlockBytes(int(p.Logs))}, now
	if c.last.timestamp-c.middle.timestamp >= uint64(trafficSpan.Seconds()) {
		c.from, c.middle = c.middle, c.last
	}
}

func (t *traffic) bytesPerSecond(now time.Time) (total float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.chains {
		seconds := float64(c.last.timestamp - c.from.timestamp)
		if seconds >= minTrafficSpan.Seconds() && now.Sub(c.heard) <= trafficSpan {
			total += float64(c.last.sizeBytes-c.from.sizeBytes) / seconds
		}
	}
	return total
}
