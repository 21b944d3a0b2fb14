package logindex

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/message"
)

// MaxLookups is how many lookups are made together.
const MaxLookups = 64

// Lookup is one claim to compare with the block of some hash, or nothing if Claim is nil.
type Lookup struct {
	Claim   *message.Claim
	In      *common.Hash
	Matches bool
}

// MatchInMemory sets Matches where [Index.Match] would give that from memory.
//
// An entry is seldom in the processor's cache, and fetching it takes longer than all the rest. So the entries are
// fetched in a loop that does nothing else, in which the processor waits for many at once.
func (x *Index) MatchInMemory(lookups []Lookup) {
	var (
		held   [MaxLookups]uint8
		places [MaxLookups]*entry
		stored [MaxLookups]entry
		inputs [MaxLookups]hashing.Keyed
	)
	n := 0
	for k, l := range lookups {
		if l.Claim == nil {
			continue
		}
		if p := x.memory.find(&l.Claim.ChainID, l.Claim.BlockNumber, l.In); p != nil && p.covers(l.Claim.Position) {
			held[n], places[n] = uint8(k), p.placeOf(l.Claim.LogIndex)
			x.format.fillInput(&inputs[n], &p.record, &l.Claim.Checksum)
			n++
		}
	}
	for k, place := range places[:n] {
		stored[k] = *place
	}
	hashing.SumKeyed(inputs[:n])
	for k := range n {
		lookups[held[k]].Matches = stored[k].equal((*entry)(inputs[k][:]))
	}
}
