package main

import (
	"math/bits"
	"slices"
)

// withQuorum returns the validators that have surely had a quorum throughout the last tick:
// "a connected majority of voters that have finished rejoining". A fault of any other validator changes nothing.
func (w *world) withQuorum() (have []*machine) {
	if w.restoration.waiting || now() < w.restoration.unreadUntil {
		return nil // "The cascade's clock stops until then, and until it has read settlement and every chain to their heads."
	}
	if w.takeover.in != nil {
		return nil
	}
	working := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !m.works() })
	// Sets of those are bits. Each has the set to which it is connected.
	links := make([]uint, len(working))
	for i, m := range working {
		for j, other := range working {
			if m.connectedTo(other) {
				links[i] |= 1 << j
			}
		}
	}
	var served uint
	for set := uint(1); set < 1<<len(working); set++ {
		var members []*machine
		connectedToAll := ^uint(0)
		for rest := set; rest != 0; rest &= rest - 1 {
			i := bits.TrailingZeros(rest)
			members, connectedToAll = append(members, working[i]), connectedToAll&links[i]
		}
		if set&^connectedToAll == 0 && w.isMajority(members) {
			served |= connectedToAll
		}
	}
	for i, m := range working {
		if served&(1<<i) != 0 {
			have = append(have, m)
		}
	}
	return have
}

// judgeRejoining holds a voter to its 15 s "once the other voters have a quorum". One that never answered would otherwise stop its own clock.
func (w *world) judgeRejoining(withQuorum []*machine) {
	for _, m := range w.voters() {
		cut := func(other *machine) bool { return !m.connectedTo(other) }
		if m.process == nil || m.rejoined || m == w.changing || len(withQuorum) == 0 || now() < m.hamperedUntil+tick || slices.ContainsFunc(withQuorum, cut) {
			m.rejoiningFor = 0
		} else if m.rejoiningFor += tick; m.rejoiningFor > rejoinWithin {
			w.violate("recovery", "a voter takes too long to rejoin", "%s, which started at %.4f", m.name, m.startedAt.Seconds())
		}
	}
}

// isMajority holds for the voters both before and after a change that is under way.
func (w *world) isMajority(members []*machine) bool {
	var before, after int
	for _, m := range w.machines {
		weight := -1
		if slices.Contains(members, m) {
			weight = 1
		}
		if m.voter {
			before += weight
		}
		if m.voter != (m == w.changing) {
			after += weight
		}
	}
	return before > 0 && after > 0
}

// works reports whether a validator runs, and has rejoined. "A slow disk is a fault while it lasts."
func (m *machine) works() bool {
	return m.rejoined && m.divergedAt == 0 && now() >= m.hamperedUntil+tick
}

// connectedTo reports whether all that two validators have sent each other in the last tick was carried.
func (m *machine) connectedTo(other *machine) bool {
	return m == other || m.reaches(other) && other.reaches(m) && now() >= max(m.droppedAt[other], other.droppedAt[m])+tick
}
