package safety_test

import (
	"cmp"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

func (h *history) anyChain() int { return h.pick(len(h.tips)) }

// anyBlock returns one of the last blocks that a chain built, on any branch.
func (h *history) anyBlock(chain int) *block {
	blocks := slices.DeleteFunc(slices.Clone(h.blocks), func(b *block) bool { return b.chain != chain || b.real() != b })
	return blocks[len(blocks)-1-h.pick(min(len(blocks), 6))]
}

// below returns b, or an ancestor less than depth below it.
func (h *history) below(b *block, depth int) *block {
	return b.ancestor(b.number - min(b.number, uint64(h.pick(depth))))
}

// newBlock builds a block that consumes recent logs, and now and then a lost or forged one.
func (h *history) newBlock(parent *block) *block {
	b := h.build(parent.chain, parent, max(1, parent.time+uint64(h.pick(3))))
	if rival := h.byName[b.name[:len(b.name)-1]]; rival != nil && rival.number == b.number && rival.time >= parent.time && h.oneIn(3) {
		b.time, b.original, b.logs = rival.time, rival.original, make([]*consumed, len(rival.logs))
		return b
	}
	b.logs = make([]*consumed, 1+h.pick(3))
	for log := range b.logs {
		from := h.below(h.tips[h.anyChain()], 2)
		if h.oneIn(12) {
			from = h.anyBlock(from.chain)
		}
		for from.time > b.time {
			from = from.parent
		}
		if len(from.logs) > 0 && !h.oneIn(3) && from != b {
			b.logs[log] = &consumed{from: from, log: h.pick(len(from.logs)), forged: h.oneIn(30)}
		}
	}
	return b
}

func (h *history) show(tip *block) {
	h.moveTo(tip)
	h.follow(tip, h.send)
}

func (h *history) grow() {
	b := h.newBlock(h.tips[h.anyChain()])
	h.show(b)
	h.digestIfUndecided(b)
}

func (h *history) ring() {
	for _, b := range h.buildRing(func(tip *block) *block { return tip }) {
		h.show(b)
		h.digestIfUndecided(b)
	}
}

// buildRing builds blocks of one timestamp that consume from each other, in any order of logs.
// Some rings are longer than there are chains, and so have two blocks of one chain.
func (h *history) buildRing(parent func(tip *block) *block) []*block {
	first, size := h.anyChain(), 1+h.pick(len(h.tips)+2)
	var time uint64
	for _, tip := range h.tips {
		time = max(time, tip.time+1)
	}
	members := make([]*block, size)
	for k := range members {
		tip := parent(h.tips[(first+k)%len(h.tips)])
		if k >= len(h.tips) {
			tip = members[k-len(h.tips)]
		}
		members[k] = h.build(tip.chain, tip, time)
		members[k].logs = make([]*consumed, 2+h.pick(3))
	}
	sound := h.oneIn(2)
	for k, b := range members {
		for log := range b.logs {
			from := members[(k+1+h.pick(2))%size]
			switch {
			case sound && log > 0:
				b.logs[log] = &consumed{from: from, log: h.pick(min(log, len(from.logs)))}
			case !sound && h.oneIn(2):
				b.logs[log] = &consumed{from: from, log: h.pick(len(from.logs))}
			}
		}
	}
	return members
}

func (h *history) look() { h.show(h.tips[h.anyChain()]) }

func (h *history) rewind() {
	tip := h.below(h.tips[h.anyChain()], 4)
	for range h.pick(3) {
		tip = h.newBlock(tip)
	}
	h.show(tip)
}

// announceRewind has a sequencer drop some blocks, of which its replicas may have yet to show the last.
func (h *history) announceRewind() {
	last := h.tips[h.anyChain()]
	for range h.pick(3) {
		last = h.newBlock(last)
	}
	first := h.below(last, 4)
	if first.parent == nil {
		return
	}
	h.count("announcement of unseen blocks", !h.model.of(first).seen)
	h.moveTo(last)
	var consumer *block
	if !h.model.of(last).seen && h.oneIn(2) {
		consumer = h.declareUnseen(h.below(last, 2))
	}
	h.moveTo(first.parent)
	if h.oneIn(2) {
		h.send(h.observeUnsent(dropped{first: first, last: last}))
		h.count("block fell with an announced source that was unseen", consumer != nil && h.model.of(consumer).invalid)
	} else {
		h.send(h.observeAnnouncement(dropped{first: first, last: last}))
	}
	if h.oneIn(2) {
		h.show(h.below(last, 2))
	}
	h.moveTo(first.parent)
}

// takeBack has a chain go back to some of the blocks that it announced, and build on them. Their fall may be on its way.
func (h *history) takeBack() {
	if !h.oneIn(3) {
		h.obey()
		first := h.newBlock(h.tips[h.anyChain()])
		last := h.newBlock(h.newBlock(first))
		h.show(last)
		h.moveTo(first.parent)
		h.send(h.observeAnnouncement(dropped{first: first, last: last}))
	}
	for i := range h.tips {
		for _, was := range h.model.mayFall(i) {
			if h.oneIn(2) {
				h.held = append(h.held, h.observeUnposted(was))
			}
			child := h.newBlock(h.below(was.last, 2))
			h.moveTo(child)
			h.show(child)
			h.count("announcement built upon", !h.model.waits(was) && h.model.live(child))
			h.count("announcement waits though it was taken back", h.model.waits(was) && h.model.live(child))
		}
	}
}

// comeBack has a chain leave its blocks and come back, while the record of that is held up.
func (h *history) comeBack() {
	tip := h.tips[h.anyChain()]
	rival := h.newBlock(h.below(tip, 4))
	h.moveTo(rival)
	h.held = append(h.held, h.observeChain(rival))
	h.moveTo(tip)
	h.sendTwice(h.observeRetraction(tip.chain))
	h.release()
	h.release()
}

func (h *history) abandon() {
	chain := h.anyChain()
	h.abandoned[chain] = true
	h.send(h.observeSilence(chain, h.oneIn(3), h.oneIn(16)))
}

// abandonAndLoseBatch has settlement drop its newest batches, just after a chain is abandoned.
func (h *history) abandonAndLoseBatch() {
	h.post()
	h.abandon()
	if h.settlement != h.finalized {
		h.settlement = h.build(settlementChain, h.settlement.parent, 0)
		h.showSettlement()
	}
}

func (h *history) void() {
	b := h.anyBlock(h.anyChain())
	if h.model.unconfirmed && h.oneIn(2) {
		b = h.newBlock(h.tips[b.chain])
		h.moveTo(b)
	}
	if b.parent != nil {
		h.voided[b] = true
		h.sendTwice(h.observeVoid(b))
	}
}

// operate ends what an operator began, or now and then says that the state was restored.
func (h *history) operate() {
	for i, c := range h.model.chains {
		if c.abandoned != nil && (c.abandoned.forced || h.oneIn(8)) {
			h.sendTwice(h.observeReadmit(i))
		}
	}
	if !h.neverRestored && h.oneIn(6) && h.send(h.observeRestored()) {
		[]func(){h.void, h.void, h.addChain, h.grow, h.abandon}[h.pick(5)]()
	}
	if h.model.unconfirmed {
		h.sendTwice(h.observeConfirmation())
	}
}

// declareUnseen has another chain publish a block that declares a source, which Belay may never see.
func (h *history) declareUnseen(source *block) *block {
	b := h.newBlock(h.tips[(source.chain+1)%len(h.tips)])
	b.nextNotice = h.state.LatestNotice() + 1
	if o, ok := h.observeAhead(b, source); ok {
		h.send(o)
	}
	if h.oneIn(2) {
		h.show(b)
	} else {
		h.moveTo(b)
	}
	return b
}

// declare has a chain publish a block, and say what it consumes from. That is often false.
func (h *history) declare() {
	b := h.newBlock(h.tips[h.anyChain()])
	if h.oneIn(2) {
		next := h.state.LatestNotice() + 1
		b.nextNotice = next - min(next, uint64(h.pick(4)))
	}
	var sources []*block
	for i, tip := range h.tips {
		switch h.pick(4) {
		case 0, 1:
			sources = append(sources, h.below(tip, 2))
		case 2:
			sources = append(sources, h.anyBlock(i))
		}
	}
	if o, ok := h.observeAhead(b, sources...); ok && h.oneIn(2) {
		h.send(o)
	}
	h.show(b)
	if o, ok := h.observeAhead(b, sources...); ok && h.oneIn(4) {
		h.send(o)
	}
	if o, ok := h.observeDeclaration(b, sources...); ok {
		h.send(o)
	}
	h.compareSettled(b, sources...)
}

// jumpToAConclusion sends a record whether or not the state calls for it.
func (h *history) jumpToAConclusion() {
	b := h.anyBlock(h.anyChain())
	h.moveTo(b)
	switch top := h.model.chains[b.chain].top; h.pick(4) {
	case 0:
		h.send(h.observeHead(b))
	case 1:
		h.send(h.observeOffBranch(b))
	case 2:
		h.send(h.observeConflict(b.chain))
	case 3:
		if !h.truthful {
			h.send(h.observeRollback(h.below(top, 4)))
		}
	}
}

// leaveAndReturn has a chain drop its newest blocks, and come back to them under a new one.
func (h *history) leaveAndReturn() {
	tip := h.tips[h.anyChain()]
	h.show(h.below(tip, 4))
	if h.oneIn(2) {
		h.emitAgain()
	}
	h.show(h.newBlock(tip))
}

// postWhatFellAfterItsRollback has a chain drop a consumer, another then drop its source, and both post them all the same.
func (h *history) postWhatFellAfterItsRollback() {
	source := h.build(0, h.tips[0], max(h.tips[0].time, h.tips[1].time)+1)
	consumer := h.build(1, h.tips[1], source.time)
	source.logs, consumer.logs = []*consumed{nil}, []*consumed{{from: source}}
	h.show(source)
	h.show(consumer)
	h.catchUp()
	h.show(consumer.parent)
	h.show(source.parent)
	h.settlement = h.build(settlementChain, h.settlement, 0)
	h.addBatch(consumer)
	h.showSettlement()
	h.settlement = h.build(settlementChain, h.settlement, 0)
	h.addBatch(source)
}

// emitAgain has a chain replace its head with a block that has the same logs.
func (h *history) emitAgain() {
	if tip := h.tips[h.anyChain()]; tip.parent != nil {
		b := h.build(tip.chain, tip.parent, tip.time)
		b.original, b.logs = tip.original, make([]*consumed, len(tip.logs))
		h.show(b)
	}
}

// runSmoothly is a spell in which all goes well, and so blocks are finalized.
func (h *history) runSmoothly() {
	h.obey()
	for _, tip := range h.tips {
		h.show(h.newBlock(tip))
	}
	h.catchUp()
	h.post()
	h.finalized = h.settlement
	h.showSettlement()
	h.resolve()
	h.catchUp()
}

func (h *history) goBack() { h.show(h.anyBlock(h.anyChain())) }

func (h *history) obey() {
	for _, c := range h.model.chains {
		if c.owed != nil && h.tips[c.top.chain].extends(c.owed.first) {
			h.show(c.owed.on.real())
		}
	}
}

func (h *history) digestIfUndecided(b *block) {
	if !h.model.readable(b) {
		return
	}
	partial := h.oneIn(5)
	h.lacksLogs = partial && h.oneIn(2)
	o := h.observeLogs(b, func(*consumed) bool { return partial && h.oneIn(2) })
	digest, isDigest := o.record.(*safety.Digest)
	h.count("partial digest", isDigest && len(digest.Waits) > 0 && len(digest.Links) > 0)
	h.send(o)
}

func (h *history) digestOne() { h.digestIfUndecided(h.below(h.model.chains[h.anyChain()].top, 3)) }

func (h *history) catchUp() {
	for _, levels := range h.model.before {
		for _, b := range levels[api.LocalUnsafe].path() {
			h.digestIfUndecided(b)
		}
	}
}

// showSettlement now and then reports only a part: not the newest blocks, or not every chain's batches.
func (h *history) showSettlement() {
	through, omitted := h.settlement.number, uint64(0)
	if h.oneIn(6) {
		through = h.below(h.settlement, 3).number
	}
	if h.oneIn(10) {
		omitted = 1 << h.anyChain()
	}
	h.send(h.observePartOfSettlement(h.settlement, through, h.finalized, omitted))
}

// resolve takes one step with each chain's batches: it reads one that is missing, finds a misplaced block, or lets one displace blocks.
func (h *history) resolve() {
	for i := range h.tips {
		if h.firstUnread(i) != nil {
			h.sendTwice(h.observePosting(i))
		}
		conflict := h.model.chains[i].conflict
		if posted := cmp.Or(conflict, h.model.settled(i)); posted.real() != posted && !h.oneIn(4) {
			h.sendTwice(h.observeMisplaced(posted.ancestor(posted.real().number + 1)))
		} else if conflict != nil && !h.oneIn(4) {
			h.send(h.observeConflict(i))
		}
		if first := h.model.lostItsBatch(i); first != nil {
			h.count("an abandoned chain's lost batch fell", h.send(h.observeLostBatch(first)))
		}
		if waiting := h.model.mayFall(i); len(waiting) > 0 {
			h.count("an announcement that waited was taken", h.send(h.observeUnposted(waiting[h.pick(len(waiting))])))
		}
	}
}

// addBatch posts the blocks above the settled head. If end is on another branch, the batch should be ignored.
func (h *history) addBatch(end *block) {
	settled := h.model.take(end.chain, h.settlement).head
	if h.oneIn(8) {
		settled = h.below(settled, 3)
	}
	if first := fork(settled, end).number + 1; first <= end.number {
		h.settlement.batches = append(h.settlement.batches, end.path()[first:])
	}
}

func (h *history) post() {
	h.settlement = h.build(settlementChain, h.settlement, 0)
	for _, tip := range h.tips {
		if !h.oneIn(4) {
			h.addBatch(h.below(tip, 2))
		}
	}
	if h.oneIn(8) {
		h.finalized = h.settlement // The batches are final at first sight.
	}
	h.showSettlement()
}

// postOthers posts blocks that their chains have left, or never published.
func (h *history) postOthers() {
	h.settlement = h.build(settlementChain, h.settlement, 0)
	for range 1 + h.pick(2) {
		end := h.anyBlock(h.anyChain())
		if !h.oneIn(3) {
			end = h.newBlock(h.below(h.tips[end.chain], 3))
		}
		h.addBatch(end)
	}
	h.showSettlement()
}

// postMisplaced posts a block in a place that its header does not fit, and perhaps again, or with another on top.
func (h *history) postMisplaced() {
	h.settlement = h.build(settlementChain, h.settlement, 0)
	end := h.newBlock(h.below(h.tips[h.anyChain()], 3))
	end.misplaced = true
	for range 1 + h.pick(2) {
		h.addBatch(end)
		end = h.newBlock(end)
	}
	h.showSettlement()
}

// postRing posts siblings of the chains' heads, which consume from each other.
func (h *history) postRing() {
	for _, tip := range h.tips {
		if h.oneIn(2) {
			h.show(h.build(tip.chain, tip, tip.time+1))
		}
	}
	h.catchUp()
	h.settlement = h.build(settlementChain, h.settlement, 0)
	for _, b := range h.buildRing(func(tip *block) *block { return tip.ancestor(max(1, tip.number) - 1) }) {
		h.addBatch(b)
	}
	h.showSettlement()
	h.resolve()
}

func (h *history) reorganize() {
	if base := h.below(h.settlement, 4); base.extends(h.finalized) {
		h.settlement = base
	}
	[]func(){h.showSettlement, h.post, h.postOthers}[h.pick(3)]()
}

// finalize raises finality, or else hears from a settlement node that is behind.
func (h *history) finalize() {
	b := h.below(h.settlement, 3)
	if h.oneIn(8) {
		h.send(h.observeSettlement(b, h.finalized.ancestor(b.number)))
		return
	}
	if b.extends(h.finalized) {
		h.finalized = b
	}
	h.showSettlement()
}
