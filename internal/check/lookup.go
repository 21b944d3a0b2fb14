package check

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/message"
)

// lookUp appends a hit for each claim of some questions, and has the disk begin on those that the table lacks.
// foundIn is empty, or has one for each claim.
func (e *Evidence) lookUp(
	tables *match.Tables, questions []Question, foundIn []common.Hash, hits []match.Hit,
) []match.Hit {
	some := make([]*message.Claim, 0, logindex.MaxLookups)
	for k := range questions {
		q := &questions[k]
		for n := range q.Claims {
			if len(some) == cap(some) {
				hits = e.lookUpSome(tables, some, foundIn, hits)
				some, foundIn = some[:0], foundIn[min(len(foundIn), len(some)):]
				e.Logs.Yield()
			}
			some = append(some, &q.Claims[n])
		}
	}
	return e.lookUpSome(tables, some, foundIn, hits)
}

func (e *Evidence) lookUpSome(
	tables *match.Tables, claims []*message.Claim, foundIn []common.Hash, all []match.Hit,
) []match.Hit {
	all = slices.Grow(all, len(claims))[:len(all)+len(claims)]
	hits, missed := all[len(all)-len(claims):], 0
	if e.State.HaltedAltogether(message.ChainID{}) { // No check will get as far as its logs.
		clear(hits)
		return all
	}
	tables.Of(e.State).Find(e.Logs.Index, claims, foundIn, hits)
	for k := range hits {
		if !hits[k].Found {
			missed++
		}
	}
	if missed > 1 {
		e.Logs.PrefetchMissed(e.State, claims, hits)
	}
	return all
}
