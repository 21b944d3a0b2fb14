package logindex

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// Two voters hold each segment. They are chosen by rendezvous hashing of their names, so every validator knows whom to
// ask, and a change of voters moves only the segments that it must. A voter keeps the other segments too, while it has
// room. Those are spare copies. They are not fetched once the disk is nearly full, and make room first if a voter that
// ranks higher has the segment (spare.go).

const (
	holdersPerSegment = 2
	// everywhereSpan is how far below its chain's finalized head no segment is spare. Nearly all messages are that new.
	everywhereSpan = time.Hour
)

// Voter is a validator that can be a holder.
type Voter struct {
	// Peer is its address, and Self is set if it is this validator.
	Name, Peer string
	Self       bool
}

func (v Voter) isPeer() bool { return !v.Self && v.Peer != "" }

func (x *Index) listVoters() []Voter {
	if x.voters == nil {
		return nil
	}
	return x.voters()
}

// sharedAmong has the names of the voters for whom the backfill's progress counts, in order, and the [shortage.refills] that it follows.
type sharedAmong struct {
	mu      sync.Mutex
	names   []string
	refills uint64
}

// beginAgainIfDue begins the backfill again if the disk has got its room back, or the voters have changed. This validator
// may then have been given more segments, and room for older ones: a reader's disk is full of the newest.
func (f *Filler) beginAgainIfDue() {
	f.sharedAmong.mu.Lock()
	defer f.sharedAmong.mu.Unlock()
	var names []string
	for _, v := range f.index.listVoters() {
		names = append(names, v.Name)
	}
	refills := f.index.shortage.refills.Load()
	if slices.Sort(names); slices.Equal(names, f.sharedAmong.names) && refills == f.sharedAmong.refills {
		return
	}
	f.sharedAmong.names, f.sharedAmong.refills = names, refills
	f.index.yielded.Store(false)
	f.index.horizon.Store(0)
	for _, c := range f.chains.Range {
		c.(*chainFiller).walkAgain()
	}
}

// rankFor sorts voters for a segment, its holders first.
func (f format) rankFor(id segmentID, voters []Voter) {
	seed := f.recordSeed(id.chain) + id.first
	slices.SortFunc(voters, func(a, b Voter) int {
		return cmp.Compare(sum(seed, []byte(a.Name)), sum(seed, []byte(b.Name)))
	})
}

// othersHold reports whether this validator is a voter, and is not among a segment's holders. It reorders voters.
func (f format) othersHold(id segmentID, voters []Voter) bool {
	return len(f.rankedHigher(id, voters)) >= holdersPerSegment
}

// rankedHigher returns the voters that come before this validator for a segment, or none if it is no voter.
func (f format) rankedHigher(id segmentID, voters []Voter) []Voter {
	f.rankFor(id, voters)
	return voters[:max(0, slices.IndexFunc(voters, func(v Voter) bool { return v.Self }))]
}

// isSpare reports whether this validator's copy of a segment would be spare, given the timestamp of a block in it.
func (x *Index) isSpare(id segmentID, timestamp uint64) bool {
	old := x.expiry.isOlder(id.chain, timestamp, everywhereSpan)
	return old && x.format.othersHold(id, x.listVoters()) && !x.isUnserved(id.chain)
}

// nearlyFull reports whether a spare copy would soon have to make room.
func (x *Index) nearlyFull() bool {
	_, reserve := x.disk.space()
	return x.disk.catalog.totalBytes.Load() > x.budgetBytes-x.budgetBytes/8 || x.overflows(reserve)
}

// likeliestHolders returns the live peers: a segment's holders, then the other voters, and then the readers.
func (f *Filler) likeliestHolders(id segmentID) []string {
	voters := f.index.listVoters()
	f.index.format.rankFor(id, voters)
	rank := func(addr string) uint {
		return uint(slices.IndexFunc(voters, func(v Voter) bool { return v.Peer == addr })) //nolint:gosec // -1 comes last.
	}
	peers := slices.Clone(f.peers())
	slices.SortStableFunc(peers, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	return peers
}
