package safety_test

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// model is the rules, followed naively. Where the core has reaches, cuts, cursors
// and marks, it keeps every message of every block, forgets nothing, and works out
// each level and each settled head afresh from the anchors.
type model struct {
	chains []modelChain
	facts  []facts // by block id
	// settlement is its head; news counts the observations that changed it or finalized.
	settlement, finalized *block
	news                  int
	behind                bool
	// justHeard is the head that the event under way reports, if it does.
	justHeard *block
	// cycled has the blocks that the event under way has found on a cycle.
	cycled []*block
	// left has the live blocks that have left their branches since the last notice. A batch may have brought them back.
	left []*block

	// What follows is the notice being gathered, and those that the last event gave.
	before     []levels
	cause      api.Cause
	fault      *block
	abandoning *block // its chain's anchor
	notices    []expectedNotice
}

type modelChain struct {
	top, published     *block
	news               int
	owed               *rebuild
	abandoned, retired bool
	// shown is the highest canonical block that the chain's nodes hold, and corroborated
	// the highest that is cross-safe or was shown since the last late batch.
	shown, corroborated uint64
	// read counts the batches that are known of the first unread settlement block.
	read int
	// announced is the latest of a list of announcements.
	announced *announcement
}

type announcement struct {
	first, last *block
	earlier     *announcement
}

// rebuild says to rewind to on, if first is on the chain's branch.
type rebuild struct {
	first, on *block
	told      bool
}

// facts is what has been agreed about one block.
type facts struct {
	seen, canonical, invalid bool
	// reported is whether a notice has named it since it was last live.
	reported bool
	// counted is whether the number of its messages is known.
	counted, digested bool
	matches           []match
	// compared has a bit for each source whose messages have all been compared.
	compared uint64
	// waits has the highest block that every digest has waited for, by source.
	waits map[int]uint64
	// For a settlement block, late has a bit for each chain whose batches were
	// already final when they were recorded, and unread for each whose are missing.
	late, unread uint64
}

// match says that the message in a log was found in a source block.
type match struct {
	log    int
	source *block
}

// levels is a chain's head at each level.
type levels [api.Finalized + 1]*block

func (m *model) of(b *block) *facts {
	for len(m.facts) <= b.id {
		m.facts = append(m.facts, facts{})
	}
	return &m.facts[b.id]
}

func (m *model) clone() *model {
	other := *m
	other.chains, other.facts = slices.Clone(m.chains), slices.Clone(m.facts)
	return &other
}

func (m *model) live(b *block) bool { return m.of(b).canonical && !m.of(b).invalid }

// awaited returns the messages of a block whose source has not been compared.
func (m *model) awaited(b *block) (messages []*consumed) {
	for _, msg := range b.logs {
		if msg != nil && m.of(b).compared&(1<<msg.from.chain) == 0 {
			messages = append(messages, msg)
		}
	}
	return messages
}

func (m *model) complete(b *block) bool { return m.of(b).digested && len(m.awaited(b)) == 0 }

// supported returns each chain's highest live block that passes a test, as does
// every block that it depends on. Anchors always pass.
func (m *model) supported(passes func(b *block, stands []bool) bool) []*block {
	heads := make([]*block, len(m.chains))
	stands := make([]bool, len(m.facts))
	for id, f := range m.facts {
		stands[id] = f.canonical && !f.invalid
	}
	for again := true; again; {
		again = false
		for i, c := range m.chains {
			heads[i] = c.top
			for b := c.top; b.parent != nil; b = b.parent {
				fallen := func(found match) bool { return !stands[found.source.id] }
				if stands[b.id] && (!stands[b.parent.id] || slices.ContainsFunc(m.of(b).matches, fallen) || !passes(b, stands)) {
					stands[b.id], again = false, true
				}
				if !stands[b.id] {
					heads[i] = b.parent
				}
			}
		}
	}
	return heads
}

func (m *model) levels() []levels {
	all := make([]levels, len(m.chains))
	posted, final := make([]*block, len(m.chains)), make([]*block, len(m.chains))
	for i := range m.chains {
		posted[i] = m.settled(i)
		final[i] = m.take(i, m.settlement, m.finalized.number).head
	}
	tests := [...]func(*block, []bool) bool{
		api.LocalUnsafe: func(*block, []bool) bool { return true },
		api.CrossUnsafe: func(b *block, _ []bool) bool { return m.complete(b) },
		api.CrossSafe:   func(b *block, _ []bool) bool { return posted[b.chain].extends(b) && m.complete(b) },
		api.Finalized:   func(b *block, _ []bool) bool { return final[b.chain].extends(b) && m.complete(b) },
	}
	for _, level := range api.Levels {
		for i, head := range m.supported(tests[level]) {
			all[i][level] = head
		}
	}
	return all
}

// onCycle returns the blocks of one timestamp that have a log which comes after itself.
func (m *model) onCycle(time uint64) (blocks []*block) {
	for _, c := range m.chains {
		for b := c.top; b != nil && b.time >= time; b = b.parent {
			circular := func(found match) bool {
				return m.comesAfter(match{b.logs[found.log].log, found.source}, match{found.log, b}, map[match]bool{})
			}
			if b.time == time && m.live(b) && slices.ContainsFunc(m.of(b).matches, circular) {
				blocks = append(blocks, b)
			}
		}
	}
	return blocks
}

// comesAfter reports whether a log is the wanted one, or must come after it.
func (m *model) comesAfter(log, wanted match, visited map[match]bool) bool {
	if log == wanted {
		return true
	}
	b := log.source
	if b.time < wanted.source.time || b.parent == nil || visited[log] {
		return false
	}
	if log.log < 0 {
		return m.comesAfter(match{len(b.parent.logs) - 1, b.parent}, wanted, visited)
	}
	visited[log] = true
	for _, found := range m.of(b).matches {
		if found.log == log.log && m.comesAfter(match{b.logs[found.log].log, found.source}, wanted, visited) {
			return true
		}
	}
	return m.comesAfter(match{log.log - 1, b}, wanted, visited)
}

// vouch returns each chain's highest block whose whole support has been observed.
func (m *model) vouch(now []levels, observed []safety.Observation, all []*block) safety.Cut {
	var cut safety.Cut
	undisputed := m.undisputed()
	for _, head := range m.supported(func(b *block, stands []bool) bool {
		unheard := func(msg *consumed) bool {
			source := now[msg.from.chain][api.LocalUnsafe]
			fallen := func(other *block) bool {
				return other.chain == source.chain && m.of(other).seen && !m.live(other) &&
					other.number > m.final(other.chain) && other.number <= m.of(b).waits[other.chain]
			}
			arrived := m.of(b).waits[source.chain] <= source.number
			return !observed[source.chain].Heard || arrived || !stands[source.id] || slices.ContainsFunc(all, fallen)
		}
		return now[b.chain][api.Finalized].extends(b) ||
			b.number <= min(observed[b.chain].Through, undisputed[b.chain]) && m.of(b).digested && !slices.ContainsFunc(m.awaited(b), unheard)
	}) {
		cut = append(cut, head.number)
	}
	return cut
}
