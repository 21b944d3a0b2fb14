package logindex

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/message"
)

// MaxLookups is how many lookups are made together.
const MaxLookups = 64

// Lookups compares many claims with blocks that are in memory. The zero Lookups is ready for use.
//
// An entry is seldom in the processor's cache, and fetching it takes longer than all the rest. So the entries are
// fetched in a loop that does nothing else, in which the processor waits for many at once.
type Lookups struct {
	count   int
	matches [MaxLookups]*bool
	places  [MaxLookups]*entry
	stored  [MaxLookups]entry
	inputs  [MaxLookups]hashing.Keyed
}

// Add has the next [Lookups.Match] set matches, to whether [Index.Match] gives Matches from memory.
func (l *Lookups) Add(x *Index, hash *common.Hash, claim *message.Claim, matches *bool) {
	*matches = false
	if p := x.memory.find(&claim.ChainID, claim.BlockNumber, hash); p != nil && p.covers(claim.Position) {
		l.matches[l.count], l.places[l.count] = matches, p.placeOf(claim.LogIndex)
		x.format.fillInput(&l.inputs[l.count], &p.record, &claim.Checksum)
		l.count++
	}
}

// Match makes the lookups that have been added, and forgets them.
func (l *Lookups) Match() {
	for k, place := range l.places[:l.count] {
		l.stored[k] = *place
	}
	hashing.SumKeyed(l.inputs[:l.count])
	for k := range l.count {
		*l.matches[k] = l.stored[k].equal((*entry)(l.inputs[k][:]))
		l.matches[k], l.places[k] = nil, nil
	}
	l.count = 0
}
