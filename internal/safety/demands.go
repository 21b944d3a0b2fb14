package safety

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Demands has what the routes and halts demand of a message to one chain: a least level and age, by the index of its
// source. It is nil while they demand nothing of any message.
type Demands []demand

type demand struct {
	level api.Level
	age   Age
}

func (d *demand) raise(other demand) {
	d.level, d.age = max(d.level, other.level), max(d.age, other.age)
}

// HaltedLevel is what a halt demands. No block has it.
const HaltedLevel = api.Finalized + 1

// From returns the level that a message from the chain with an index needs, or zero.
func (d Demands) From(source int) api.Level {
	if d == nil {
		return 0
	}
	return d[source].level
}

// AgeFrom returns the age that such a message needs, or zero. See [State.Buried].
func (d Demands) AgeFrom(source int) Age {
	if d == nil {
		return 0
	}
	return d[source].age
}

// AnyDestination stands for the index of the executing chain of a check that names none.
const AnyDestination = -1

// DemandsOn returns the demands on messages to the chain with an index, or to [AnyDestination].
func (s *State) DemandsOn(destination int) Demands {
	if s.demands == nil {
		return nil
	}
	return s.demands[destination-AnyDestination]
}

// SameDemands reports whether no halt has begun or ended, and no route has been set, since an earlier state.
func (s *State) SameDemands(earlier *State) bool {
	sameHalts := s.halts.count() == earlier.halts.count() && len(s.inForce) == len(earlier.inForce)
	return sameHalts && s.routes.changes == earlier.routes.changes
}

// workOutDemands makes the table that spares each check a search of the routes and halts. Its first row is for
// [AnyDestination]. It is made anew when those change, or a chain is added, and takes 30 kB for 120 chains.
func (s *State) workOutDemands() (table []Demands) {
	add := func(route api.Route, needed demand) {
		for len(table) <= len(s.indexOf) {
			table = append(table, make(Demands, len(s.indexOf)))
		}
		firstSource, endSource := s.indexesOf(route.From)
		firstDestination, endDestination := s.indexesOf(route.To)
		for from := firstSource; from < endSource; from++ {
			table[0][from].raise(needed)
			for _, row := range table[1:][firstDestination:endDestination] {
				row[from].raise(needed)
			}
		}
	}
	for _, set := range s.routes.last {
		if !set.lifted() {
			add(set.Route, demand{set.level(), Age(slices.Index(s.routes.ages, set.MinAge) + 1)})
		}
	}
	halted := map[api.Route]bool{} // A halt of all fills the whole table, and there may be thousands.
	for _, halt := range s.inForce {
		for _, route := range halt.Scope().Routes() {
			if !halted[route] {
				halted[route] = true
				add(route, demand{level: HaltedLevel})
			}
		}
	}
	return table
}

// indexesOf returns the range of the chains that one end of a route means.
func (s *State) indexesOf(end message.ChainID) (first, past int) {
	if end == (message.ChainID{}) {
		return 0, len(s.indexOf)
	}
	return s.indexOf[end], s.indexOf[end] + 1
}
