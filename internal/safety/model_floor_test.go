package safety_test

import (
	"math"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// lowestTimes is over the chains of a range that are not retired. behind is whether any of those is.
func (m *model) lowestTimes(from, to int) (times safety.Times, any, behind bool) {
	times = safety.Times{Safe: math.MaxUint64, Final: math.MaxUint64}
	for i := from; i < to; i++ {
		if c := m.chains[i]; c.abandoned == nil || !c.abandoned.retired {
			times.Safe, times.Final = min(times.Safe, m.before[i][api.CrossSafe].time), min(times.Final, m.before[i][api.Finalized].time)
			any, behind = true, behind || c.behind
		}
	}
	return times, any, behind
}

// highestTimes is over the first chains, retired or not.
func (m *model) highestTimes(count int) (times safety.Times, behind bool) {
	for i, c := range m.chains[:count] {
		times.Safe, times.Final = max(times.Safe, m.before[i][api.CrossSafe].time), max(times.Final, m.before[i][api.Finalized].time)
		behind = behind || c.behind
	}
	return times, behind
}

// joining reports whether a chain is below some chain's floor, as far as the chains before that one still reach it.
func (m *model) joining(chain int) bool {
	own, _, _ := m.lowestTimes(chain, chain+1)
	below := func(floor safety.Times, count int) bool {
		now, _, _ := m.lowestTimes(0, count)
		return own.Safe < min(floor.Safe, now.Safe) || own.Final < min(floor.Final, now.Final)
	}
	for k, c := range m.chains {
		if below(c.floor, k) {
			return true
		}
	}
	// After a restore, it is below the floor as far as any chain still reaches that.
	for k := range m.chains {
		other, counts, _ := m.lowestTimes(k, k+1)
		if counts && (own.Safe < min(m.lostFloor.Safe, other.Safe) || own.Final < min(m.lostFloor.Final, other.Final)) {
			return true
		}
	}
	return false
}

// openRestoreFloor has every chain raise the floor, until it has caught up.
func (m *model) openRestoreFloor() {
	m.lostFloor, m.lostFloorOpen = safety.Times{}, true
	for i := range m.chains {
		m.chains[i].gaveItsTimes = false
	}
}

func (m *model) noteRestoreFloor() {
	for k := range m.chains {
		c := &m.chains[k]
		if times, counts, _ := m.lowestTimes(k, k+1); counts && m.lostFloorOpen && (c.behind || !c.gaveItsTimes) {
			m.lostFloor = safety.Times{Safe: max(m.lostFloor.Safe, times.Safe), Final: max(m.lostFloor.Final, times.Final)}
		}
		c.gaveItsTimes = !c.behind
	}
	lowest, _, behind := m.lowestTimes(0, len(m.chains))
	m.lostFloorOpen = m.lostFloorOpen && behind
	if !m.lostFloorOpen && lowest.Safe >= m.lostFloor.Safe && lowest.Final >= m.lostFloor.Final {
		m.lostFloor = safety.Times{}
	}
}

// floorOf is over the first chains.
func (m *model) floorOf(count int) (floor safety.Times, open bool) {
	if floor, any, open := m.lowestTimes(0, count); any {
		return floor, open
	}
	return m.highestTimes(count)
}

// compareFloors also wants what floors are for: of the lowest times that can be told, the finalized one never falls, and the other only after a notice.
func (h *harness) compareFloors(what string) {
	m, joining := h.model, false
	for k := range m.chains {
		if c := &m.chains[k]; c.floorOpen {
			c.floor, c.floorOpen = m.floorOf(k)
		}
	}
	m.noteRestoreFloor()
	for i := range m.chains {
		h.same("whether a chain is below the floor", h.state.Chain(i).Below(h.state.Floor()), m.joining(i))
		joining = joining || m.joining(i)
	}
	now, any, behind := m.lowestTimes(0, len(m.chains))
	if joining || behind || !any {
		return
	}
	if now.Final < m.told.Final || now.Safe < m.told.Safe && h.state.LatestNotice() == m.toldAfter {
		h.t.Fatalf("%s: the lowest times fell from %+v to %+v", what, m.told, now)
	}
	m.told, m.toldAfter = now, h.state.LatestNotice()
}
