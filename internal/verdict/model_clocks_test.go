package verdict

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
)

// followTime is how soon plain news must be agreed: a healthy node's lag, and then a few polls. It is tighter than any promise.
const followTime = MaxLag + 6*pollPace

// cause is something true that the agreed state has yet to record.
type cause struct {
	what  string
	block api.Block
	// by is the validator that alone can know of it, or nil.
	by *validator
}

type causeClock struct {
	lasted, limit time.Duration
	noted         time.Time
	// excused is how much of that time a gap has taken.
	excused time.Duration
	gap     string
}

// await notes that a cause still waits for its record. Its clock runs if some validator is able to give that.
func (m *model) await(c cause, limit time.Duration, able func(*validator) bool) {
	m.awaitInGap(c, limit, able, "")
}

// awaitInGap is await, for a cause that may be in a gap at present.
func (m *model) awaitInGap(c cause, limit time.Duration, able func(*validator) bool, gap string) {
	clock := m.causes[c]
	if clock == nil || m.now.Sub(clock.noted) > step {
		clock = new(causeClock)
		m.causes[c] = clock
	}
	if clock.noted, clock.limit = m.now, max(clock.limit, limit); !m.anyValidator(able) {
		return
	}
	if clock.lasted += step; gap != "" {
		clock.excused, clock.gap = min(clock.excused+step, gapLimit(m, gap)), gap
	}
	switch over := clock.lasted - clock.limit; {
	case over > clock.excused:
		m.fail("late: %s, %s, has waited for %v", c.what, short(c.block), clock.lasted)
	case over > 0 && over <= step:
		m.reached[clock.gap]++
	}
}

// gapLimit bounds the time that a gap can take. A conflict waits for one block of settlement, and no more.
func gapLimit(m *model, gap string) time.Duration {
	if gap == gapConflict {
		return m.pace[ofSettlement]
	}
	return historySpan
}

// ifNoBlockFor returns a gap if the chain's next block has been awaited for longer than some time.
func (m *model) ifNoBlockFor(span time.Duration, gap string) string {
	if m.now.Sub(m.built) > span {
		return gap
	}
	return ""
}

// ifSettlementIsSlow returns a gap if settlement's next block may not come within a cascade.
func (m *model) ifSettlementIsSlow(gap string) string {
	if m.pace[ofSettlement] > timeToWait {
		return gap
	}
	return ""
}

func reachesChain(v *validator) bool      { return v.reaches(ofChain) }
func reachesSettlement(v *validator) bool { return v.reaches(ofSettlement) }

// reachesBoth lets another validator be the one that reaches settlement.
func reachesBoth(v *validator) bool { return v.reaches(ofChain) && v.anyValidator(reachesSettlement) }

// firstReplaced returns the lowest agreed block, from a height to the last live one, that a head replaces.
func firstReplaced(agreed Agreed, from uint64, head *treeBlock) (first api.Block, any bool) {
	for n := min(agreed.Live, agreed.known, head.Number); n >= from && head.replaces(agreed.At(n)); n-- {
		first, any = agreed.At(n), true
	}
	return first, any
}

func (m *model) checkClocks() {
	if m.causes == nil {
		m.causes = map[cause]*causeClock{}
	}
	m.checkSettlementsClocks()
	m.checkChainsClocks()
	m.checkLowHead()
	for _, c := range m.consumers {
		if c != nil {
			m.checkConsumersClock(c)
		}
	}
	for _, a := range m.state.Chain(0).Announcements() {
		if !m.state.Chain(0).MayBePosted(a.First) {
			m.await(cause{what: "an announcement", block: a.First}, cascadeTime, (*validator).well)
		}
	}
}

func (m *model) checkSettlementsClocks() {
	agreed := AgreedSettlement(m.state)
	if first, any := firstReplaced(agreed, 1, m.settlement); any {
		m.await(cause{what: "a reorganization", block: first}, cascadeTime, reachesSettlement)
	} else if m.settlement.Number > agreed.Top {
		m.await(cause{what: "settlement's next block", block: m.settlement.at(agreed.Top + 1).Block()}, followTime, reachesSettlement)
	} else if m.final.Number > agreed.Final {
		m.await(cause{what: "finality", block: agreed.At(agreed.Final)}, followTime, reachesSettlement)
	}
}

// leftWait is the wait for settlement's next block, which is allowed where the chain has left a posted block. Where
// it never took that block the promises give none, but slow settlement cannot be told in time from one that has frozen.
func (m *model) leftWait(number uint64) time.Duration {
	posted := m.settlement.settled.at(number)
	if posted.Number == number && !m.published.holds(posted.Block()) && (posted.published || m.pace[ofSettlement] > timeToWait) {
		return m.pace[ofSettlement]
	}
	return 0
}

func (m *model) checkChainsClocks() {
	agreed, settled := AgreedChain(m.state.Chain(0)), m.settlement.settled
	if first, any := firstReplaced(agreed, agreed.Final+1, settled); any {
		limit := cascadeTime
		if settled.at(first.Number).published {
			limit += m.leftWait(first.Number)
		}
		gap := ""
		if !m.published.holds(settled.at(first.Number).Block()) || !m.anyValidator(reachesChain) {
			gap = m.ifSettlementIsSlow(gapConflict)
		}
		m.awaitInGap(cause{what: "a conflict", block: first}, limit, reachesSettlement, gap)
		return
	}
	first, any := firstReplaced(agreed, agreed.Final+1, m.published)
	if unposted := max(first.Number, agreed.Posted+1, settled.Number+1); any && unposted <= min(agreed.Live, agreed.known) {
		gap := ""
		if !agreed.shown(unposted) && m.pace[ofChain] <= timeToWait {
			gap = m.ifNoBlockFor(m.pace[ofChain], gapNeverShown)
		}
		m.awaitInGap(cause{what: "a rival", block: agreed.At(unposted)}, cascadeTime, reachesChain, gap)
	}
	if told := agreed.Owed != nil && m.published.holds(agreed.Owed.FirstReplaced); any && settled.holds(first) && !told {
		m.await(cause{what: "a chain astray", block: m.published.at(first.Number).Block()}, cascadeTime+m.leftWait(first.Number), reachesBoth)
	}
	// While a conflict is agreed, the chain's blocks are about to fall, and are retry. That ends by the conflict's own clock, or the reorganization's.
	if conflict, _ := m.state.Chain(0).Conflict(); conflict != (api.Block{}) {
		return
	}
	// Announced blocks return only under a new one, above the last.
	for _, a := range m.state.Chain(0).Announcements() {
		if m.published.holds(a.First) && m.published.Number <= a.Last.Number {
			return
		}
	}
	if m.published.Number > agreed.Live && m.published.holds(agreed.At(agreed.Live)) {
		if next := m.published.at(agreed.Live + 1); !agreed.Has(next.Block()) && !agreed.dropped(next.Block()) {
			m.await(cause{what: "the chain's next block", block: next.Block()}, followTime, reachesChain)
		} else if agreed.isNew(m.published.Block()) && agreed.Live == agreed.Top {
			m.await(cause{what: "a return", block: next.Block()}, cascadeTime, reachesChain)
		}
	}
}

// checkLowHead times a rewind with no rival. Only a validator that watches throughout can know that the head has not risen.
func (m *model) checkLowHead() {
	agreed, s := AgreedChain(m.state.Chain(0)), m.sources[ofChain]
	top, floor := m.blocks[agreed.At(agreed.Live).Hash], max(agreed.Posted, m.settlement.settled.Number)
	if m.published.Number >= top.Number || m.published.Number < floor || !top.holds(m.published.Block()) {
		return
	}
	first := top.at(m.published.Number + 1)
	for _, v := range m.validators {
		w := v.watches[ofChain]
		low := func(n *node) bool {
			shown := w.shown[n][first] || m.state.Chain(0).ShownBy(uint32(slices.Index(s.nodes, n)), first.Number)
			return n.fault == healthy && n.head == m.published && shown
		}
		if v.hears(ofChain) && m.now.After(v.started) && s.decide(low) {
			m.await(cause{"a low head", api.Block{Number: first.Number, Hash: top.Hash}, v}, cascadeTime, func(other *validator) bool { return other == v })
		}
	}
}

func (m *model) checkConsumersClock(c *consumer) {
	source, n := m.state.Chain(0), c.claim.BlockNumber
	compared := m.canonical().at(n)
	switch {
	case m.isRight(c, m.settlement.settled) || !compared.readable() || !source.Has(compared.Block()):
	case compared.Number == n && !c.foundIn(compared) && compared.sound():
		m.awaitAbsence(c)
	case max(compared.Number, source.Height(api.LocalUnsafe)) < n && m.fellWith(c) && m.published.holds(compared.Block()):
		if compared.Time > c.claim.Timestamp || source.At(source.Top()).Time > c.claim.Timestamp {
			m.awaitAbsence(c) // The chain has passed the message's time, so the log is called absent from what it has built since.
		} else {
			m.await(cause{what: "a late consumer", block: c.Block()}, cascadeTime, reachesBoth)
		}
	}
}

func (m *model) awaitAbsence(c *consumer) {
	n, gap := c.claim.BlockNumber, ""
	limit := cascadeTime + m.leftWait(n)
	if n > m.settlement.settled.Number {
		if gap = m.ifNoBlockFor(m.pace[ofChain], gapStalledNext); m.pace[ofChain] > 4*time.Second {
			limit += m.pace[ofChain]
		}
	}
	m.awaitInGap(cause{what: "a wrong message", block: c.Block()}, limit, reachesBoth, gap)
}

// fellWith reports whether a block that had a consumer's log is known to have fallen.
func (m *model) fellWith(c *consumer) bool {
	for _, b := range m.state.Chain(0).Gone(c.claim.BlockNumber) {
		if c.foundIn(m.blocks[b.Hash]) {
			return true
		}
	}
	return false
}
