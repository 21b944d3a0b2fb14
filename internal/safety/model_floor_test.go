package safety_test

import (
	"math"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// lowestTimes is over the chains of a range that are not retired, nor, for a floor, ever were. behind is whether any of those is.
func (m *model) lowestTimes(from, to int, forFloor bool) (times safety.Times, any, behind bool) {
	times = safety.Times{Safe: math.MaxUint64, Final: math.MaxUint64}
	for i := from; i < to; i++ {
		if c := m.chains[i]; (c.abandoned == nil || !c.abandoned.retired) && (!forFloor || !c.wasRetired) {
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
	own, _, _ := m.lowestTimes(chain, chain+1, false)
	below := func(floor safety.Times, count int) bool {
		now, _, _ := m.lowestTimes(0, count, true)
		return own.Safe < min(floor.Safe, now.Safe) || own.Final < min(floor.Final, now.Final)
	}
	for k, c := range m.chains {
		if below(c.floor, k) {
			return true
		}
	}
	return below(m.lostFloor, len(m.chains))
}

func (m *model) loseRetirements(ids []message.ChainID) {
	for i := range m.chains {
		c := &m.chains[i]
		if slices.Contains(ids, idOf(i)) && (c.abandoned == nil || !c.abandoned.retired) {
			c.wasRetired = true
		}
		m.lostFloorOpen = m.lostFloorOpen || c.wasRetired
	}
}

// floorOf is over the first chains.
func (m *model) floorOf(count int) (floor safety.Times, open bool) {
	if floor, any, open := m.lowestTimes(0, count, true); any {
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
	if m.lostFloorOpen {
		m.lostFloor, m.lostFloorOpen = m.floorOf(len(m.chains))
	}
	for i := range m.chains {
		h.same("whether a chain is below the floor", h.state.Chain(i).Below(h.state.Floor()), m.joining(i))
		joining = joining || m.joining(i)
	}
	now, any, behind := m.lowestTimes(0, len(m.chains), false)
	if joining || behind || !any {
		return
	}
	if now.Final < m.told.Final || now.Safe < m.told.Safe && h.state.LatestNotice() == m.toldAfter {
		h.t.Fatalf("%s: the lowest times fell from %+v to %+v", what, m.told, now)
	}
	m.told, m.toldAfter = now, h.state.LatestNotice()
}
