package verdict

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

var blockTimes = []time.Duration{250 * time.Millisecond, time.Second, 2 * time.Second, 2 * time.Second, 4 * time.Second, 6 * time.Second, 12 * time.Second}

// facts are what the model knows of a block.
type facts struct {
	// born is when it was first published or posted. It is zero for a block that a liar has made up.
	born time.Time
	// log is the hash of a chain's block's one log. A rival may have the same.
	log common.Hash
	// unserved is set while no node can give a posted block.
	published, batched, voided, unserved bool
	// turned is set if a reorganization of settlement has brought it.
	turned bool
	// A block of settlement has batches. After them, settled is the chain's settled head.
	batches []safety.Batch
	settled *treeBlock
}

// sound reports whether neither the block nor an ancestor has been voided.
func (b *treeBlock) sound() bool { return b == nil || !b.voided && b.parent.sound() }

// readable reports whether the block and its ancestors are served. Until they are, nobody can tell that a batch has it in its place.
func (b *treeBlock) readable() bool { return b == nil || !b.unserved && b.parent.readable() }

func (b *treeBlock) isSiblingOf(other *treeBlock) bool { return b != other && b.parent == other.parent }

// heads are the truth at one moment.
type heads struct{ published, settlement, final *treeBlock }

func (h heads) canonical() *treeBlock { return canonical(h.settlement.settled, h.published) }

// canonical returns the head of the settled blocks, and of what the chain has published on them.
func canonical(settled, published *treeBlock) *treeBlock {
	if published.holds(settled.Block()) {
		return published
	}
	return settled
}

// world is one chain, its consumers and settlement.
type world struct {
	heads
	blocks map[common.Hash]*treeBlock
	// pace and due have the block time, and the time of the next block, of the chain and of settlement.
	pace [2]time.Duration
	due  [2]time.Time
	// At strays, unless that is zero, the chain leaves its settled head.
	strays time.Time
	// left has the heads that each has dropped.
	left     [2][]*treeBlock
	inFlight []sentBatch
	// announced counts the chain's announcements.
	announced uint64
	// Until provoked, the world is keen to contradict a record that is held up.
	provoked  time.Time
	consumers [consumerChains]*consumer
}

type sentBatch struct {
	parent, last *treeBlock
	lands        time.Time
}

// consumer is a block of another chain, which consumes one message.
type consumer struct {
	*treeBlock
	chain uint32
	claim message.Claim
	// sourceLog is the hash of the log that it names.
	sourceLog common.Hash
	// notice is the latest as it was published.
	notice uint64
	// wrong is the cascade's clock when the message was last wrong, or nil.
	wrong *time.Duration
	// decided is when the truth last said whether it is right.
	decided time.Time
}

func (m *model) beginWorld() {
	m.blocks = map[common.Hash]*treeBlock{}
	m.published, m.settlement = m.make(nil), m.make(nil)
	m.published.born, m.settlement.born, m.settlement.settled, m.final = epoch, epoch, m.published, m.settlement
	m.pace = [2]time.Duration{oneOf(m, blockTimes...), oneOf(m, blockTimes...)}
}

// make returns a new block that nobody has seen yet.
func (m *model) make(parent *treeBlock) *treeBlock {
	b := m.child(parent, m.now)
	m.blocks[b.Hash], b.log = b, b.Hash
	return b
}

// every for the world, which is busier while it is provoked.
func (m *model) happens(span time.Duration) bool {
	return m.every(span) || m.now.Before(m.provoked) && m.every(span/10)
}

func (m *model) moveWorld() {
	m.moveChain()
	m.moveBatcher()
	m.moveSettlement()
	for k := range m.consumers {
		m.moveConsumer(k)
	}
}

func (m *model) moveChain() {
	settled, owed := m.settlement.settled, m.state.Chain(0).Owed()
	switch {
	case !m.strays.IsZero() && m.now.After(m.strays):
		m.strays = time.Time{}
		m.rewind(settled.below(1), m.final.settled)
	case m.happens(20 * time.Second):
		m.rewind(m.published.below(1+m.random.IntN(3)), oneOf(m, settled, settled, m.final.settled))
	case len(m.left[ofChain]) > 0 && m.happens(40*time.Second):
		if back := m.left[ofChain][len(m.left[ofChain])-1]; back.holds(m.final.settled.Block()) {
			m.publish("returns to", back)
		}
	case owed != nil && m.published.holds(owed.FirstReplaced) && m.every(3*time.Second):
		m.publish("obeys, and goes to", m.blocks[owed.RebuildOn.Hash])
	case !m.published.holds(settled.Block()) && m.every(10*time.Second):
		m.publish("follows settlement to", settled)
	case !m.now.Before(m.due[ofChain]):
		m.due[ofChain] = m.now.Add(m.pace[ofChain])
		m.publish("builds", m.build())
	case m.every(time.Minute) && !m.published.batched && m.state.Chain(0).IsLive(m.published.Block()) && m.published.parent != nil:
		m.trace("an operator voids %v", m.published)
		m.published.voided = true
		m.apply(&safety.Void{ChainID: m.state.Chain(0).ID(), Hash: m.published.Hash}, nil)
	}
}

// build returns the chain's next block. It may have the log and the timestamp of one that was dropped.
func (m *model) build() *treeBlock {
	b := m.make(m.published)
	if left := m.left[ofChain]; len(left) > 0 && m.chance(0.5) {
		if old := left[len(left)-1].at(b.Number); old.Number == b.Number && old.Time >= b.parent.Time {
			b.log, b.Time = old.log, old.Time
		}
	}
	return b
}

func (m *model) publish(how string, head *treeBlock) {
	m.trace("the chain %s %v", how, head)
	if !head.holds(m.published.Block()) {
		m.left[ofChain] = append(m.left[ofChain], m.published)
		if m.chance(0.08) {
			m.sources[ofChain].outage = m.now.Add(m.upTo(2 * MaxLag))
		}
	}
	for b := head; b != nil && !b.published; b = b.parent {
		m.bear(b)
		b.published, b.unserved = true, false
	}
	m.published = head
}

// bear notes that a block of the chain has been published or posted.
func (m *model) bear(b *treeBlock) {
	if b.born.IsZero() {
		b.born = m.now
		_ = m.filler.Share(logindex.Block{Chain: m.state.Chain(0).ID(), Number: b.Number, Hash: b.Hash, Parent: b.Parent, Time: b.Time}, &ethrpc.Logs{Hashes: []common.Hash{b.log}})
	}
}

// rewind takes the chain back to one block's height, but not below another's. Its next block comes at once, soon, or after a low head has counted.
func (m *model) rewind(to, floor *treeBlock) {
	last := m.published
	if to = last.at(max(to.Number, floor.Number)); to == last {
		return
	}
	m.publish("rewinds to", to)
	m.due[ofChain] = m.now.Add(oneOf(m, step, 100*time.Millisecond, m.pace[ofChain], 12*time.Second))
	if m.chance(0.25) {
		m.announced++
		oneOf(m, m.validators...).hear(&safety.Announce{Number: m.announced, First: last.at(to.Number + 1).Block(), Last: last.Block()})
	}
}

// moveBatcher sends the published blocks, or rivals of them. A batch may take some time to land.
func (m *model) moveBatcher() {
	settled := m.settlement.settled
	batch := sentBatch{parent: settled, last: m.published.below(m.random.IntN(3))}
	switch {
	case m.happens(40 * time.Second):
		batch.last = settled
		for range 1 + m.random.IntN(2) {
			batch.last = m.make(batch.last)
			batch.last.unserved = m.chance(0.3)
		}
	case !m.happens(5*time.Second) || !batch.last.holds(settled.Block()) || batch.last == settled || !batch.last.sound():
		return
	}
	for b := batch.last; b != settled; b = b.parent {
		b.batched = true
	}
	batch.lands = m.now.Add(oneOf(m, 0, m.upTo(6*time.Second)))
	m.inFlight = append(m.inFlight, batch)
}

func (m *model) moveSettlement() {
	reorganizes := m.settlement != m.final && m.happens(30*time.Second)
	if !reorganizes && m.now.Before(m.due[ofSettlement]) {
		if next := m.settlement.at(m.final.Number + 1); m.now.Sub(next.born) > 5*time.Second && m.every(max(m.pace[ofSettlement], 4*time.Second)) {
			m.final = m.settlement.at(max(next.Number, m.settlement.below(8).Number))
			m.trace("settlement finalizes %v", m.final)
		}
		return
	}
	parent := m.settlement
	if reorganizes {
		m.left[ofSettlement] = append(m.left[ofSettlement], parent)
		parent = parent.at(max(m.final.Number, parent.below(1+m.random.IntN(3)).Number))
	}
	m.settlement, m.due[ofSettlement] = m.make(parent), m.now.Add(m.pace[ofSettlement])
	m.settlement.born, m.settlement.settled, m.settlement.turned = m.now, parent.settled, reorganizes
	m.inFlight = slices.DeleteFunc(m.inFlight, m.land)
	m.trace("settlement builds %v on %v, and has settled %v", m.settlement, parent, m.settlement.settled)
	if m.settlement.settled != parent.settled && m.chance(0.15) {
		m.hideSettlement()
	}
}

// hideSettlement has every node of settlement die or freeze, just before or after it gets a batch. The chain then leaves the batch's last block.
func (m *model) hideSettlement() {
	m.strays = m.now.Add(MaxLag + m.upTo(2*time.Second))
	m.sources[ofSettlement].outage = m.now.Add(m.upTo(MaxLag))
}

// land puts a batch in settlement's newest block, if it is due. It counts only if it extends the settled head.
func (m *model) land(sent sentBatch) bool {
	if m.now.Before(sent.lands) {
		return false
	}
	batch := safety.Batch{First: sent.parent.Number + 1, Parent: sent.parent.Hash}
	for n := batch.First; n <= sent.last.Number; n++ {
		batch.Hashes = append(batch.Hashes, sent.last.at(n).Hash)
		m.bear(sent.last.at(n))
	}
	if m.settlement.batches = append(m.settlement.batches, batch); sent.parent == m.settlement.settled {
		m.settlement.settled = sent.last
	}
	return true
}

// moveConsumer has one block at a time on each consumer's chain. Those chains' own nodes are not modelled.
func (m *model) moveConsumer(k int) {
	c, source := m.consumers[k], m.state.Chain(0)
	if c != nil {
		// One whose source is not built makes way for others. Any other stays until its clock ends.
		if m.now.Sub(later(c.born, c.decided)) > 30*time.Second || c.claim.BlockNumber < source.Height(api.Finalized) {
			m.apply(c.digest(), nil)
		}
		if own := m.state.Chain(int(c.chain)); !own.IsLive(c.Block()) || own.At(c.Number).Complete {
			m.consumers[k] = nil
		}
		return
	}
	if !m.happens(2 * time.Second) {
		return
	}
	from, left := m.published.below(m.random.IntN(2)), m.left[ofChain]
	if len(left) > 0 && m.chance(0.3) {
		from = left[len(left)-1]
	}
	own := m.state.Chain(1 + k)
	base := own.At(own.Height(api.LocalUnsafe)).Block
	c = &consumer{treeBlock: m.child(nil, m.now), chain: uint32(1 + k), sourceLog: oneOf(m, from.log, from.log, from.log, common.Hash{1})}
	c.Number, c.Parent, c.born, c.notice = base.Number+1, base.Hash, m.now, m.state.LatestNotice()
	c.claim.Position = message.Position{ChainID: source.ID(), BlockNumber: from.Number, Timestamp: from.Time}
	c.claim.Checksum = c.claim.Position.Checksum(c.sourceLog)
	if from.Number > source.Height(api.Finalized) {
		m.trace("%v consumes from %v; forged: %t", c, from, c.sourceLog != from.log)
		m.consumers[k] = c
		m.apply(&safety.Head{Chain: c.chain, Revision: own.Revision(), Base: base, Headers: []safety.Header{{Hash: c.Hash, Time: c.Time}}}, nil)
	}
}

// digest has no link. What falls with a source is the core's affair, and its own model's.
func (c *consumer) digest() *safety.Digest {
	return &safety.Digest{Chain: c.chain, Block: c.Block(), Parent: c.Parent, Time: c.Time}
}

// has reports whether a block has the log that the consumer names.
func (c *consumer) foundIn(b *treeBlock) bool {
	return b.Number == c.claim.BlockNumber && b.Time == c.claim.Timestamp && b.log == c.sourceLog
}
