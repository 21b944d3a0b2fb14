package logindex

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// MaxLookups is how many lookups are made together.
const MaxLookups = 64

// Lookup is one claim to compare with the block of some hash, or nothing if Claim is nil.
type Lookup struct {
	Claim   *message.Claim
	In      *common.Hash
	Matches bool

	block  *packed
	stored entry
}

// MatchInMemory sets Matches where [Index.Match] would give that from memory.
//
// An entry is seldom in the processor's cache, and fetching it takes longer than all the rest. So the entries are
// fetched in a loop that does nothing else, in which the processor waits for many at once.
func (x *Index) MatchInMemory(lookups []Lookup) {
	for k := range lookups {
		if l := &lookups[k]; l.Claim != nil {
			p := x.memory.block(blockID{height{l.Claim.ChainID, l.Claim.BlockNumber}, *l.In})
			if p != nil && p.covers(l.Claim.Position) {
				l.block = p
			}
		}
	}
	for k := range lookups {
		if l := &lookups[k]; l.block != nil {
			l.stored = l.block.entry(l.Claim.LogIndex)
		}
	}
	for k := range lookups {
		if l := &lookups[k]; l.block != nil {
			l.Matches = x.format.compare(&l.block.record, l.stored, *l.Claim) == Matches
		}
	}
}
