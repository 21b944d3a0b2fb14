package check

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// lookUp appends a hit for each claim of some questions, and has the disk begin on those that the table lacks.
func (e *Evidence) lookUp(tables *verdict.Tables, questions []Question, hits []verdict.Hit) []verdict.Hit {
	some := make([]*message.Claim, 0, logindex.MaxLookups)
	var foundIn [logindex.MaxLookups]common.Hash
	for k := range questions {
		q := &questions[k]
		for n := range q.Claims {
			if len(some) == cap(some) {
				hits, some = e.lookUpSome(tables, some, foundIn[:], hits), some[:0]
				e.Logs.Yield()
			}
			foundIn[len(some)] = q.lastFoundIn(n)
			some = append(some, &q.Claims[n])
		}
	}
	return e.lookUpSome(tables, some, foundIn[:], hits)
}

func (e *Evidence) lookUpSome(
	tables *verdict.Tables, claims []*message.Claim, foundIn []common.Hash, all []verdict.Hit,
) []verdict.Hit {
	all = slices.Grow(all, len(claims))[:len(all)+len(claims)]
	hits, missed := all[len(all)-len(claims):], 0
	table := tables.Of(e.State)
	table.Find(e.Logs.Index, claims, foundIn, hits)
	// Each chain's readings are far apart in memory, so they are fetched in a loop that does nothing else.
	var nodes [logindex.MaxLookups]*verdict.Nodes
	for k := range hits {
		if hits[k].Found {
			nodes[k] = e.Readings.Nodes(hits[k].Chain)
		}
	}
	for k := range hits {
		if hit := &hits[k]; !hit.Found {
			missed++
		} else if hit.Level < api.CrossSafe {
			hit.Stands = table.Stands(hit, nodes[k], e.Arrived)
		}
	}
	if missed > 1 {
		e.Logs.PrefetchMissed(e.State, claims, hits)
	}
	return all
}
