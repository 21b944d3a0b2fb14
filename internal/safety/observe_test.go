package safety_test

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// observation is what a validator saw, told twice: as a record for the core, and
// as an event for the model. It may be delivered at once, late, or many times.
type observation struct {
	what   string
	record safety.Record
	// stale is whether the model drops it, and event what it does otherwise.
	stale func() bool
	event func()
	// invalidIfStale is set if the core may call the record invalid, when the model drops it.
	invalidIfStale bool
}

// judge returns a test of whether a chain or settlement has been upset since now.
func (h *harness) judge(chain int) (outdated func() bool) {
	m, own, settlement := h.model, h.model.chains[chain].upsets, h.model.upsets
	return func() bool { return m.chains[chain].upsets != own || m.upsets != settlement }
}

// untilRetraction returns an observation that the model also drops once a proof about its chain is retracted.
func (h *harness) untilRetraction(chain int, o observation) observation {
	m, retractions, stale := h.model, h.model.chains[chain].retractions, o.stale
	switch r := o.record.(type) {
	case *safety.Fall:
		r.Retractions = h.state.Chain(chain).Retractions()
	case *safety.SendBack:
		r.Retractions = h.state.Chain(chain).Retractions()
	}
	o.stale = func() bool { return m.chains[chain].retractions != retractions || stale() }
	return o
}

// observeRetraction says that a chain is back on its blocks. Of several that are made in one state, only the first counts.
func (h *harness) observeRetraction(chain int) observation {
	m := h.model
	return h.untilRetraction(chain, observation{
		what:   fmt.Sprintf("retraction of %c", 'A'+chain),
		record: &safety.Retraction{Chain: uint32(chain), Count: h.state.Chain(chain).Retractions()},
		stale:  func() bool { return false },
		event:  func() { m.chains[chain].retractions++ },
	})
}

// observeChain returns the next record that a validator would make of a chain which shows tip.
func (h *harness) observeChain(tip *block) observation {
	m, c := h.model, h.model.chains[tip.chain]
	first := max(fork(tip, c.top).number, m.settled(tip.chain).number) + 1
	switch offBranch := m.strayedAt(tip); {
	case c.conflict != nil && tip.extends(c.conflict):
		return h.observeConflict(tip.chain)
	case first <= m.liveHead(tip.chain).number, first <= c.top.number && c.top.extends(tip):
		return h.observeRollback(c.top.ancestor(first))
	case offBranch != nil && !m.sentBackFrom(offBranch):
		return h.observeOffBranch(tip)
	}
	return h.observeHead(tip)
}

// follow sends all the records that it takes to follow a chain to tip, or those up to one that is not applied.
func (h *harness) follow(tip *block, send func(observation) (applied bool)) {
	for more := true; more; {
		o := h.observeChain(tip)
		_, fall := o.record.(*safety.Fall)
		more = send(o) && fall
	}
}

// head returns the record that says that a chain shows tip, and a test of whether it is too old to count.
func (h *harness) head(tip *block) (record *safety.Head, outdated func() bool) {
	m, upsets := h.model, h.model.chains[tip.chain].upsets
	base := tip.ancestor(max(fork(tip, m.known(tip.chain)).number, m.final(tip.chain)))
	record = &safety.Head{Chain: uint32(tip.chain), Revision: h.state.Chain(tip.chain).Revision(), Base: base.ref()}
	for _, b := range tip.path()[base.number+1:] {
		record.Headers = append(record.Headers, safety.Header{Hash: b.ref().Hash, Time: b.time})
	}
	return record, func() bool {
		c := m.chains[tip.chain]
		return upsets != c.upsets || base.number < m.final(tip.chain) || c.abandoned != nil && c.abandoned.forced
	}
}

// observeHead reports that a chain shows tip. That counts only if it leaves no live block, or the chain has been told to come back.
func (h *harness) observeHead(tip *block) observation {
	m := h.model
	record, outdated := h.head(tip)
	return observation{
		what: "head " + tip.name, record: record,
		stale: func() bool {
			live, offBranch := m.liveHead(tip.chain), m.strayedAt(tip)
			return outdated() || !tip.extends(live) && !live.extends(tip) && (offBranch == nil || !m.sentBackFrom(offBranch))
		},
		event: func() { m.seeHead(tip) },
	}
}

// observeRollback concludes that a chain has left its blocks from first up.
func (h *harness) observeRollback(first *block) observation {
	m, joins, settlement := h.model, h.model.joins, h.model.upsets
	return h.untilRetraction(first.chain, observation{
		what:   fmt.Sprintf("rollback from %v", first),
		record: &safety.Fall{Chain: uint32(first.chain), Settlement: h.state.Basis(first.chain).Settlement, First: first.ref(), Newest: h.state.Newest()},
		stale: func() bool {
			c := m.chains[first.chain]
			onlyShrunk := c.grown <= joins && c.top.extends(first)
			return !onlyShrunk || m.upsets != settlement || m.settled(first.chain).extends(first) || m.mayBePosted(first) || m.takesNewer(first, joins) ||
				c.uncompared && m.stale
		},
		event: func() { m.asOf(joins, first); m.seeRollback(first, api.CauseRollback) },
	})
}

// observeConflict concludes that a batch displaces a chain's unposted blocks, of which there must be one.
func (h *harness) observeConflict(chain int) observation {
	m, posted, settlement := h.model, h.model.chains[chain].conflict, h.model.upsets
	first, joins := m.chains[chain].top.ancestor(m.settled(chain).number+1), m.joins
	return h.untilRetraction(chain, observation{
		what:   fmt.Sprintf("%v displaces %v", posted, first),
		record: &safety.Fall{Chain: uint32(chain), Settlement: h.state.Basis(chain).Settlement, First: first.ref(), Posted: cmp.Or(posted, first).ref(), Newest: h.state.Newest()},
		stale: func() bool {
			c := m.chains[chain]
			return m.upsets != settlement || posted == nil || c.conflict != posted || c.grown > joins || m.takesNewer(first, joins) ||
				c.uncompared && (m.stale || m.mayBePosted(first)) && !m.hasRivalsOnlyAbove(first)
		},
		event: func() { m.asOf(joins, first); m.seeConflict(first) },
	})
}

// observeOffBranch concludes that a chain, which shows tip, must go back to its settled head.
func (h *harness) observeOffBranch(tip *block) observation {
	m, settled, upset := h.model, h.model.settled(tip.chain), h.judge(tip.chain)
	head, outdated := h.head(tip)
	return h.untilRetraction(tip.chain, observation{
		what:   fmt.Sprintf("send back from %v to %v", tip, settled),
		record: &safety.SendBack{Head: *head, Settlement: h.state.Basis(tip.chain).Settlement, RebuildOn: settled.ref()},
		stale: func() bool {
			first := m.strayedAt(tip)
			return outdated() || upset() || first == nil || m.sentBackFrom(first) || m.settled(tip.chain) != settled || m.liveHead(tip.chain) != settled ||
				m.chains[tip.chain].behind && m.mayHaveRivals(tip.chain)
		},
		event: func() { m.seeOffBranch(tip) },
	})
}

// observeRewind invalidates blocks that a sequencer has dropped, with no wait before it.
func (h *harness) observeRewind(first, last *block) observation {
	a := dropped{first, last}
	return observation{
		what:   fmt.Sprintf("announce %v", a),
		record: &safety.Rewind{Chain: uint32(first.chain), First: first.ref(), Last: last.ref()},
		stale:  func() bool { return h.model.awaitsBatches(a) },
		event:  func() { h.model.seeRewind(a) },
	}
}

// observeLogs compares a block's messages with their sources' canonical blocks,
// but for those that it is told to skip. It gives a digest or a refutation.
func (h *harness) observeLogs(b *block, skip func(*consumed) bool) observation {
	m := h.model
	var matches []match
	waits := map[int]uint64{}
	for log, msg := range b.logs {
		if msg == nil {
			continue
		}
		source := m.chains[msg.from.chain].top.ancestor(msg.from.number)
		found := source.original == msg.from.original && !msg.forged
		var lost *block
		if !msg.forged && m.of(msg.from).seen {
			lost = msg.from
		}
		if found && m.of(source).invalid {
			lost = source
		}
		c := m.chains[source.chain]
		unbuilt := source.number < msg.from.number && source.time <= msg.from.time
		switch {
		case skip(msg), !m.of(source).read, c.stale && msg.from.number > m.final(source.chain), unbuilt && (lost == nil || c.abandoned != nil):
			waits[source.chain] = max(waits[source.chain], msg.from.number)
		case found && m.live(source):
			matches = append(matches, match{log, source})
		default:
			return h.refutation(b, log, source, lost)
		}
	}
	for _, source := range m.binding(b) {
		if h.leftToMessages(b, source) {
			continue
		} else if c := m.chains[source.chain]; !skip(&consumed{from: source}) && !c.stale && c.abandoned == nil {
			return h.refuteDeclaration(b, source)
		}
		waits[source.chain] = max(waits[source.chain], source.number)
	}
	return h.digest(b, matches, waits)
}

func (h *harness) digest(b *block, matches []match, waits map[int]uint64) observation {
	m := h.model
	record := &safety.Digest{Chain: uint32(b.chain), Block: b.ref(), Parent: b.parent.ref().Hash, Time: b.time, Messages: b.messages()}
	record.Sources = b.sources()
	var links []*block
	var compared uint64
	for chain := range m.chains {
		if link := h.addSource(record, b, chain, matches); link != nil {
			links = append(links, link)
		}
		if number, waiting := waits[chain]; waiting {
			wait := safety.Wait{Chain: uint32(chain), Number: number, InVain: h.lacksLogs && m.chains[chain].abandoned != nil}
			record.Waits = append(record.Waits, wait)
		} else {
			compared |= 1 << chain
		}
	}
	truly := slices.DeleteFunc(m.binding(b), func(s *block) bool { return !h.leftToMessages(b, s) })
	record.Consumed = linksTo(truly...)
	heldFor := func() []*block {
		return slices.DeleteFunc(m.binding(b), func(s *block) bool { return slices.Contains(truly, s) })
	}
	waitedFor := heldFor()
	unheeded := func(s *block) bool { return waits[s.chain] < s.number }
	return observation{
		what: "digest " + b.name, record: record,
		stale: func() bool {
			return !m.mayLink(b, links) || m.spared(b, links) || !slices.ContainsFunc(links, m.fallen) && slices.ContainsFunc(heldFor(), unheeded)
		},
		event: func() {
			m.of(b).heldFor = slices.Concat(m.of(b).heldFor, waitedFor, heldFor())
			m.seeDigest(b, matches, compared, waits, heldFor())
		},
	}
}

func linksTo(blocks ...*block) (links safety.Links) {
	for _, b := range blocks {
		links = append(links, safety.Link{Chain: uint32(b.chain), Block: b.ref()})
	}
	return links
}

// observeDeclaration is a sequencer's word on a block's sources, one on each of some chains. ok is false if there is nothing to record.
func (h *harness) observeDeclaration(b *block, sources ...*block) (o observation, ok bool) {
	m := h.model
	record, _ := (&safety.Declaration{Chain: uint32(b.chain), Block: b.ref(), Messages: b.messages(), Links: linksTo(sources...), NextNotice: b.nextNotice}).Digest(h.state)
	var sure, unsure []*block
	for _, s := range sources {
		announced := m.isAnnounced(s)
		switch {
		case s.chain == b.chain, s.number <= m.final(s.chain) && !m.knownToHaveFallen(s):
		case !m.live(s) || !m.of(s).read || s.time > b.time || announced:
			unsure = append(unsure, s)
		default:
			sure = append(sure, s)
		}
	}
	if m.mayHavePostedMore(b.chain) {
		unsure = nil
	}
	posted := func() bool { return m.settled(b.chain).extends(b) }
	anyUnsure := func() bool {
		return len(unsure) > 0 || slices.ContainsFunc(sure, func(s *block) bool { return m.spared(b, []*block{s}) })
	}
	if !m.live(b) || posted() || m.complete(b) || m.of(b).hasDeclared || len(sure)+len(unsure) == 0 {
		h.same("the record of a needless declaration", record, (*safety.Digest)(nil))
		return o, false
	}
	h.same("the links declared", record.Links, linksTo(sure...))
	h.same("the unsure links", record.Unsure, linksTo(unsure...))
	b.declares = slices.Concat(b.declares, sure, unsure)
	return observation{
		what: fmt.Sprintf("%v declares %v", b, sources), record: record,
		stale: func() bool { return !m.mayLink(b, sure) || posted() || m.mayHavePostedMore(b.chain) && anyUnsure() },
		event: func() { m.seeDeclaration(b, sure, unsure) },
	}, true
}

// addSource boils one source's matches down to a link and the edges that matter.
func (h *harness) addSource(record *safety.Digest, b *block, chain int, matches []match) (link *block) {
	var last *safety.Edge
	for _, found := range matches {
		if found.source.chain != chain || found.source.number <= h.model.final(chain) {
			continue
		}
		if link == nil || found.source.number > link.number {
			link = found.source
		}
		edge := safety.Edge{Log: uint32(found.log), Source: uint32(chain), SourceBlock: found.source.number, SourceLog: uint32(b.logs[found.log].log)}
		if found.source.time == b.time && (last == nil || !last.Implies(edge)) {
			record.Edges, last = append(record.Edges, edge), &edge
		}
	}
	if link != nil {
		record.Links = append(record.Links, safety.Link{Chain: uint32(chain), Block: link.ref()})
	}
	return link
}

// refutation says that block against lacks a message's log. lost had it, or is nil.
func (h *harness) refutation(b *block, log int, against, lost *block) observation {
	m, source := h.model, against.chain
	record := &safety.Refutation{
		Chain: uint32(b.chain), Block: b.ref(), Log: uint32(log), Reason: "no-such-log",
		Source: idOf(source), Lost: lost.ref(), Messages: b.messages(), Parent: b.parent.ref().Hash,
	}
	outdated := func() bool { return false }
	if fixed := b.extends(against) || against.number <= m.final(source); !fixed || against.number < b.logs[log].from.number {
		record.Basis, outdated = new(h.state.Basis(source)), h.judge(source)
		if revised, settlement := outdated, m.upsets; against.number >= b.logs[log].from.number {
			record.Against, outdated = against.ref(), func() bool {
				return m.upsets != settlement || revised() && (!m.live(against) || against.number < m.final(source) || m.inDoubt(against))
			}
		}
	}
	return observation{
		what: "refutation " + b.name, record: record,
		stale: func() bool {
			c := m.chains[b.chain]
			unheard := c.stale && (!c.uncompared || m.stale || m.firstRival(b.chain) != b)
			return !m.live(b) || m.complete(b) || !m.of(b.parent).read || unheard || lost != nil && m.live(lost) || outdated()
		},
		event: func() { m.seeRefutation(b, lost) },
	}
}
