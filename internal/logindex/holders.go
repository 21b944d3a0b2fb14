package logindex

import (
	"cmp"
	"slices"
	"time"
)

// Two voters hold each segment. They are chosen by rendezvous hashing of their names, so every validator knows whom to
// ask, and a change of voters moves only the segments that it must. A voter keeps the other segments too, while it has
// room. Those are spare copies. They are not fetched once the disk is nearly full, and are evicted first, if two voters
// that rank higher have the segment (fill/spare.go).

const (
	HoldersPerSegment = 2
	// EverywhereSpan is how far below its chain's finalized head no segment is spare. Nearly all messages are that new.
	EverywhereSpan = time.Hour
)

// Voter is a validator that can be a holder.
type Voter struct {
	// Peer is its address, and Self is set if it is this validator.
	Name, Peer string
	Self       bool
}

func (v Voter) IsPeer() bool { return !v.Self && v.Peer != "" }

func (x *Index) ListVoters() []Voter {
	if x.voters == nil {
		return nil
	}
	return x.voters()
}

// RankFor sorts voters for a segment, its holders first.
func (f Format) RankFor(id SegmentID, voters []Voter) {
	seed := f.RecordSeed(id.Chain) + id.First
	slices.SortFunc(voters, func(a, b Voter) int {
		return cmp.Compare(Sum(seed, []byte(a.Name)), Sum(seed, []byte(b.Name)))
	})
}

// OthersHold reports whether a segment has two holders besides this validator. It reorders voters.
func (f Format) OthersHold(id SegmentID, voters []Voter) bool {
	return len(f.RankedHigher(id, voters)) >= HoldersPerSegment
}

// RankedHigher returns the voters that come before this validator for a segment, or all of them if it is a reader.
func (f Format) RankedHigher(id SegmentID, voters []Voter) []Voter {
	f.RankFor(id, voters)
	if self := slices.IndexFunc(voters, func(v Voter) bool { return v.Self }); self >= 0 {
		return voters[:self]
	}
	return voters
}

// IsSpare reports whether this validator's copy of a segment would be spare, given the timestamp of a block in it.
func (x *Index) IsSpare(id SegmentID, timestamp uint64) bool {
	old := x.Expiry.IsOlder(id.Chain, timestamp, EverywhereSpan)
	return old && x.Format.OthersHold(id, x.ListVoters()) && !x.IsUnserved(id.Chain)
}
