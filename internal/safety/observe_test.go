package safety_test

import (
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
}

// observeHead reports that a chain shows tip.
func (h *harness) observeHead(tip *block) observation {
	m, news := h.model, h.model.chains[tip.chain].news
	base := tip.ancestor(max(fork(tip, m.chains[tip.chain].top).number, m.final(tip.chain)))
	record := &safety.Head{Chain: uint32(tip.chain), Revision: h.state.Chain(tip.chain).Revision(), Base: base.ref()}
	for _, b := range tip.path()[base.number+1:] {
		record.Headers = append(record.Headers, safety.Header{Hash: b.ref().Hash, Time: b.time})
	}
	return observation{
		what: "head " + tip.name, record: record,
		stale: func() bool {
			return news != m.chains[tip.chain].news || m.chains[tip.chain].retired || base != tip && base.number < m.final(tip.chain)
		},
		event: func() { m.seeHead(tip) },
	}
}

// observeRewind is a sequencer's word that it has dropped some blocks.
func (h *harness) observeRewind(first, last *block) observation {
	return observation{
		what:   fmt.Sprintf("announce %v..%v", first, last),
		record: &safety.Rewind{Chain: uint32(first.chain), First: first.ref(), Last: last.ref()},
		stale:  func() bool { return false },
		event:  func() { h.model.seeRewind(first, last) },
	}
}

// observeSilence abandons a chain.
func (h *harness) observeSilence(chain int, retire bool) observation {
	m, news := h.model, h.model.chains[chain].news
	return observation{
		what:   fmt.Sprintf("abandon %c, retire %v", 'A'+chain, retire),
		record: &safety.Abandon{Chain: uint32(chain), Revision: h.state.Chain(chain).Revision(), Retire: retire},
		stale: func() bool {
			c := m.chains[chain]
			return news != c.news || c.retired || c.abandoned && !retire
		},
		event: func() { m.seeAbandon(chain, retire) },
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
		switch {
		case !skip(msg) && source.number < msg.from.number && m.chains[source.chain].abandoned:
			return h.waitInVain(b, log, source)
		case skip(msg) || source.number < msg.from.number && source.time <= msg.from.time && lost == nil:
			waits[source.chain] = max(waits[source.chain], msg.from.number)
		case found && m.live(source):
			matches = append(matches, match{log, source})
		default:
			return h.refutation(b, log, source, lost)
		}
	}
	return h.digest(b, matches, waits)
}

func (h *harness) digest(b *block, matches []match, waits map[int]uint64) observation {
	m := h.model
	record := &safety.Digest{Chain: uint32(b.chain), Block: b.ref(), Parent: b.parent.ref().Hash, Time: b.time, Messages: b.messages()}
	var links []*block
	var compared uint64
	for chain := range m.chains {
		if link := h.addSource(record, b, chain, matches); link != nil {
			links = append(links, link)
		}
		if number, waiting := waits[chain]; waiting {
			record.Waits = append(record.Waits, safety.Wait{Chain: uint32(chain), Number: number})
		} else {
			compared |= 1 << chain
		}
	}
	// A link that was never seen is one that an earlier trial only supposed.
	forgotten := func(link *block) bool { return m.live(link) && link.number < m.final(link.chain) || !m.of(link).seen }
	return observation{
		what: "digest " + b.name, record: record,
		stale: func() bool { return !m.live(b) || m.complete(b) || slices.ContainsFunc(links, forgotten) },
		event: func() { m.seeDigest(b, matches, compared, waits) },
	}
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
	if against.number <= m.final(source) {
		against = nil
	}
	cause := api.CauseInvalidMessage
	if lost != nil {
		cause = inherited
	}
	record := &safety.Refutation{
		Chain: uint32(b.chain), Block: b.ref(), Log: uint32(log), Reason: "no-such-log",
		Source: idOf(source), Against: against.ref(), Lost: lost.ref(), Messages: b.messages(),
	}
	return observation{
		what: "refutation " + b.name, record: record,
		stale: func() bool {
			var height uint64
			if against != nil {
				height = against.number
			}
			if lost != nil && !m.of(lost).invalid {
				height = max(height, lost.number)
			}
			disputed := !record.Abandoned && (m.disputes(source, height) || m.hasStandIn(source, height)) && (source != b.chain || height > b.number)
			return !m.live(b) || m.complete(b) || lost != nil && m.live(lost) || disputed ||
				against != nil && (!m.of(against).canonical || against.number < m.final(source))
		},
		event: func() { m.seeRefutation(b, cause) },
	}
}

// waitInVain says that a message names a block above the top of an abandoned chain.
func (h *harness) waitInVain(b *block, log int, top *block) observation {
	o := h.refutation(b, log, top, nil)
	o.record.(*safety.Refutation).Abandoned = true
	stale := o.stale
	o.stale = func() bool {
		c := h.model.chains[top.chain]
		return stale() || !c.abandoned || c.top.number > max(o.record.(*safety.Refutation).Against.Number, h.model.final(top.chain))
	}
	o.event = func() { h.model.seeRefutation(b, inherited) }
	return o
}

// observeSettlement reports settlement's heads, which must not contradict its finality.
func (h *harness) observeSettlement(head, finalized *block) observation {
	return h.observePartOfSettlement(head, finalized, false, 0)
}

// observePartOfSettlement may say that more is to come, and leaves out the batches of the chains with a bit in omitted.
func (h *harness) observePartOfSettlement(head, finalized *block, more bool, omitted uint64) observation {
	m, news := h.model, h.model.news
	base := fork(head, m.settlement)
	_, _, revision := h.state.SettlementHeads()
	record := &safety.Settlement{Revision: revision, Base: base.ref(), Finalized: finalized.ref(), More: more}
	for _, b := range head.path()[base.number+1:] {
		posted := safety.SettlementBlock{Hash: b.ref().Hash}
		for _, batch := range batchesOf(b, 0, len(m.chains)) {
			if omitted&(1<<batch.Chain) == 0 {
				posted.Batches = append(posted.Batches, batch)
			} else {
				posted.Omitted = append(posted.Omitted, batch.Chain)
			}
		}
		record.Blocks = append(record.Blocks, posted)
	}
	return observation{
		what:   fmt.Sprintf("settlement %s%v, finalized %s, more %v, omitted %b", head, head.batches, finalized, more, omitted),
		record: record,
		stale:  func() bool { return news != m.news || base.number < m.finalized.number },
		event:  func() { m.seeSettlement(head, finalized, more, omitted) },
	}
}

// firstUnread returns the first settlement block whose batches of a chain are missing, or nil.
func (h *harness) firstUnread(chain int) *block {
	for _, in := range h.model.settlement.path() {
		if h.model.of(in).unread&(1<<chain) != 0 {
			return in
		}
	}
	return nil
}

// observePosting brings the next batch that is missing of a chain.
func (h *harness) observePosting(chain int) observation {
	m, in, read := h.model, h.firstUnread(chain), h.model.chains[chain].read
	batches := batchesOf(in, chain, chain+1)
	return observation{
		what:   fmt.Sprintf("posting %v in %v", in.batchesOf(chain)[read], in),
		record: &safety.Postings{Chain: uint32(chain), In: in.ref(), Skipped: uint64(read), Batches: batches[read : read+1], More: read+1 < len(batches)},
		stale:  func() bool { return h.firstUnread(chain) != in || m.chains[chain].read != read },
		event:  func() { m.seePosting(chain, in) },
	}
}

func linksTo(blocks []*block) (links []safety.Link) {
	for _, b := range blocks {
		links = append(links, safety.Link{Chain: uint32(b.chain), Block: b.ref()})
	}
	return links
}

// observeTrial digests some rivals, as if they had displaced the published blocks.
// For a single one, it adds the blocks posted on top. For a ring, it adds the digests of the other blocks of their timestamp.
func (h *harness) observeTrial(rivals []*block, ring bool, observe func(*block) observation) observation {
	m, record := h.model, &safety.Trial{Rivals: linksTo(rivals)}
	actual := m.clone()
	m.overrule(rivals)
	var digests, refutations []observation
	onTop := func(b *block) bool { return len(rivals) == 1 && b.extends(rivals[0]) }
	others := slices.DeleteFunc(slices.Clone(h.blocks), func(b *block) bool {
		wanted := ring && b.time == rivals[0].time || onTop(b)
		return !wanted || !m.live(b) || m.complete(b) || slices.Contains(rivals, b)
	})
	for _, b := range slices.Concat(rivals, others) {
		switch o := observe(b); found := o.record.(type) {
		case *safety.Digest:
			record.Findings.Digests, digests = append(record.Findings.Digests, *found), append(digests, o)
		case *safety.Refutation:
			if slices.Contains(rivals, b) || onTop(b) {
				record.Findings.Refutations, refutations = append(record.Findings.Refutations, *found), append(refutations, o)
			}
		}
	}
	*m = *actual
	skipped := func(b *block) bool { return h.state.Explain(b.chain, b.ref()).Standing == api.InvalidBlock }
	return observation{
		what: fmt.Sprint("trial ", rivals), record: record,
		stale: func() bool { return slices.ContainsFunc(rivals, func(b *block) bool { return m.rival(b.chain) != b }) },
		event: func() { m.seeTrial(rivals, slices.Concat(digests, refutations), skipped) },
	}
}

// batchesOf returns a settlement block's batches of the chains from first up to limit.
func batchesOf(in *block, first, limit int) (batches []safety.Batch) {
	for _, blocks := range in.batches {
		batch := safety.Batch{Chain: uint32(blocks[0].chain), First: blocks[0].number, Parent: blocks[0].parent.ref().Hash}
		for _, b := range blocks {
			batch.Hashes = append(batch.Hashes, b.ref().Hash)
		}
		if first <= blocks[0].chain && blocks[0].chain < limit {
			batches = append(batches, batch)
		}
	}
	return batches
}

// observeNewChain adds the next chain, with what it has posted so far.
func (h *harness) observeNewChain(anchor *block) observation {
	m := h.model
	record := &safety.AddChain{ChainSpec: anchor.spec(), Through: m.settlement.ref()}
	for _, in := range m.settlement.path() {
		for _, batch := range batchesOf(in, anchor.chain, anchor.chain+1) {
			record.Posted = append(record.Posted, safety.Posting{Batch: batch, In: in.ref()})
		}
	}
	return observation{
		what: "add chain " + anchor.name, record: record,
		stale: func() bool { return m.of(anchor).seen || record.Through != m.settlement.ref() },
		event: func() {
			m.addChain(anchor)
			for _, in := range m.finalized.path() {
				m.of(in).late |= 1 << anchor.chain
			}
			m.news++
		},
	}
}
