package verdict

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

var histories = flag.Int("histories", 60, "histories for each number of nodes in TestTheRuleAgreesWithANaiveModel")

// This file holds the rule, with the real core behind it, against a model that keeps every reply of
// every node and knows the truth. One chain grows and rolls back, while its nodes fail in every way.

const (
	tick           = 10 * time.Millisecond
	modelBlockTime = 2 * time.Second
	modelPollPace  = 100 * time.Millisecond
	// healthyLag is the most that a healthy node trails here.
	healthyLag = 600 * time.Millisecond
	// reactionTime is how long after its nodes the validator must have followed a chain.
	reactionTime = MaxLag + 4*modelPollPace
)

var epoch = time.Unix(1_700_000_000, 0)

type treeBlock struct {
	ethrpc.Header
	parent *treeBlock
	madeUp bool
}

func (b *treeBlock) holds(other api.Block) bool {
	for b.Number > other.Number {
		b = b.parent
	}
	return b.Block() == other
}

func (b *treeBlock) below(blocks int) *treeBlock {
	for ; blocks > 0 && b.parent != nil; blocks-- {
		b = b.parent
	}
	return b
}

// tree makes blocks with distinct hashes.
type tree struct{ made uint64 }

func (t *tree) child(parent *treeBlock, at time.Time) *treeBlock {
	t.made++
	b := &treeBlock{parent: parent, Header: ethrpc.Header{Time: uint64(at.Unix())}}
	binary.BigEndian.PutUint64(b.Hash[:], t.made)
	if parent != nil {
		b.Number, b.Parent, b.madeUp, b.Time = parent.Number+1, parent.Hash, parent.madeUp, max(b.Time, parent.Time)
	}
	return b
}

func found(t *testing.T, genesis *treeBlock) *safety.State {
	state, err := new(safety.State).Apply(&safety.Network{
		Settlement: safety.ChainSpec{ID: message.ChainIDFromUint64(900), Anchor: api.Block{Hash: common.Hash{31: 1}}},
		Chains:     []safety.ChainSpec{{ID: message.ChainIDFromUint64(1), Anchor: genesis.Block(), AnchorTime: genesis.Time}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return state
}

// read gives the reading after a node answers, at once, with a head.
func read(last *Reading, head *treeBlock, agreed Agreed, at time.Time) *Reading {
	reply := Reply{Tip: head.Block(), Asked: at, Answered: at}
	for b, fresh, ok := head, []ethrpc.Header(nil), false; !ok; b = b.parent {
		fresh = append(fresh, b.Header)
		reply.Branch, ok = last.Graft(fresh, len(fresh)-1, agreed)
	}
	return last.Next(reply, agreed)
}

// quietSettlement has one node, which has just shown the agreed head.
func quietSettlement(state *safety.State, now time.Time) Settlement {
	agreed := AgreedSettlement(state)
	reading := new(Reading).Next(Reply{Branch: agreed.upTo(agreed.Top), Tip: agreed.At(agreed.Top), Asked: now, Answered: now}, agreed)
	return Settlement{Nodes: &Nodes{Agree: 1, Readings: []*Reading{reading}}, Agreed: agreed}
}

type fault string

const (
	healthy   fault = "healthy"
	dead      fault = "dead"
	frozen    fault = "frozen"
	restarted fault = "restarted behind"
	forked    fault = "on a made-up branch"
	lower     fault = "three blocks lower"
)

type timedHead struct {
	at   time.Time
	head *treeBlock
}

type modelNode struct {
	lag time.Duration
	fault
	until time.Time
	// unwell is when it last had a fault.
	unwell time.Time
	head   *treeBlock
	// replies has all that it has told the validator since that started, and changes each change of its head, ever.
	replies, changes []timedHead
	// shown has each block that it has shown.
	shown map[api.Block]bool
}

type model struct {
	*testing.T
	tree
	random *rand.Rand
	now    time.Time
	// truth has each head that the chain has had.
	truth     []timedHead
	nextBlock time.Time
	nodes     []*modelNode
	started   time.Time

	state *safety.State
	view  Nodes
	gate  Gate
	paths map[string]int
}

func newModel(t *testing.T, nodes int, seed uint64, paths map[string]int) *model {
	m := &model{T: t, random: rand.New(rand.NewPCG(seed, uint64(nodes))), now: epoch, paths: paths}
	genesis := m.child(nil, epoch)
	m.truth, m.state = []timedHead{{epoch, genesis}}, found(t, genesis)
	m.view = Nodes{Agree: nodes/2 + 1, BlockTime: modelBlockTime, Sequencer: m.chance(0.6), Readings: make([]*Reading, nodes)}
	for k := range nodes {
		n := &modelNode{fault: healthy, head: genesis, shown: map[api.Block]bool{}, changes: []timedHead{{epoch, genesis}}}
		if k > 0 || !m.view.Sequencer {
			n.lag = m.upTo(healthyLag)
		}
		m.nodes = append(m.nodes, n)
	}
	m.restartValidator()
	return m
}

func (m *model) chance(p float64) bool { return m.random.Float64() < p }

// every is true about once in a span of time.
func (m *model) every(span time.Duration) bool { return m.chance(float64(tick) / float64(span)) }

func (m *model) upTo(span time.Duration) time.Duration {
	return time.Duration(m.random.Int64N(int64(span)))
}

func (m *model) agreed() Agreed { return AgreedChain(m.state.Chain(0)) }

func (m *model) restartValidator() {
	m.started, m.gate = m.now, Gate{}
	m.view.Resume(m.agreed())
	for _, n := range m.nodes {
		n.replies = nil
	}
}

func (m *model) truthAt(at time.Time) *treeBlock {
	for _, h := range slices.Backward(m.truth) {
		if !h.at.After(at) {
			return h.head
		}
	}
	return m.truth[0].head
}

func (m *model) moveChain() {
	head := m.truthAt(m.now)
	switch {
	case m.every(25 * time.Second):
		m.truth = append(m.truth, timedHead{m.now, head.below(1 + m.random.IntN(3))})
		m.nextBlock = m.now.Add([]time.Duration{tick, 100 * time.Millisecond, 12 * time.Second}[m.random.IntN(3)])
	case !m.now.Before(m.nextBlock):
		m.truth = append(m.truth, timedHead{m.now, m.child(head, m.now)})
		m.nextBlock = m.now.Add(modelBlockTime)
	}
}

func (m *model) count(nodes func(*modelNode) bool) (count int) {
	for _, n := range m.nodes {
		if nodes(n) {
			count++
		}
	}
	return count
}

func (m *model) harm(n *modelNode) {
	if n.fault != healthy {
		if n.unwell = m.now; m.now.After(n.until) {
			n.fault = healthy
		}
		return
	}
	if !m.every(30 * time.Second) {
		return
	}
	f := []fault{dead, frozen, restarted, forked, lower}[m.random.IntN(5)]
	// The promises hold only while fewer than Agree lie.
	if (f == forked || f == lower) && m.count(func(n *modelNode) bool { return m.now.Sub(n.unwell) < 2*MaxLag })+1 >= m.view.Agree {
		return
	}
	if m.count(func(n *modelNode) bool { return n.fault == forked || n.fault == lower }) > 0 && f == restarted {
		return
	}
	n.fault, n.until, n.unwell = f, m.now.Add(m.upTo(15*time.Second)), m.now
	switch f {
	case restarted:
		n.head = n.head.below(1 + m.random.IntN(20))
	case forked:
		n.head = m.child(n.head.below(2), m.now)
		n.head.madeUp = true
	}
}

func (m *model) moveNode(k int, n *modelNode) {
	switch truth := m.truthAt(m.now.Add(-n.lag)); n.fault {
	case healthy:
		// A replica follows only new blocks.
		if k == 0 || truth.Number > n.head.Number || !n.head.holds(truth.Block()) {
			n.head = truth
		}
	case restarted:
		if m.every(time.Second) && truth.holds(n.head.Block()) && truth != n.head {
			n.head = truth.below(int(truth.Number - n.head.Number - 1))
		}
	case forked:
		if m.every(time.Second) {
			n.head = m.child(n.head, m.now)
		}
	case lower:
		n.head = truth.below(3)
	}
	if n.head != n.changes[len(n.changes)-1].head {
		n.changes = append(n.changes, timedHead{m.now, n.head})
	}
}

func (m *model) poll(k int, n *modelNode) {
	if n.fault == dead || m.now.Sub(epoch)%modelPollPace != time.Duration(k)*tick {
		return
	}
	m.view.Readings[k] = read(m.view.Readings[k], n.head, m.agreed(), m.now)
	n.replies = append(n.replies, timedHead{m.now, n.head})
	for b := n.head; b != nil && !n.shown[b.Block()]; b = b.parent {
		n.shown[b.Block()] = true
	}
}

// holds says naively whether a node may count for a block: it has just shown it, and its head
// has really changed lately. A change is seen only at the next poll, so a node may count for MaxLag after it froze.
func (m *model) holds(n *modelNode, b api.Block) bool {
	if len(n.replies) == 0 {
		return false
	}
	last := n.replies[len(n.replies)-1]
	changed := n.changes[0].at
	for _, change := range n.changes {
		if !change.at.After(last.at) {
			changed = change.at
		}
	}
	return m.now.Sub(last.at) <= MaxLag && m.now.Sub(changed) < frozenAfterBlocks*modelBlockTime+MaxLag && last.head.holds(b)
}

// stayedBelow says naively whether a node has been under a block that it had shown, without rising, for long enough.
func (m *model) stayedBelow(n *modelNode, b api.Block) bool {
	height := uint64(0)
	for _, reply := range slices.Backward(n.replies) {
		if reply.head.Number >= b.Number || reply.head.Number < height {
			return false
		}
		if height = reply.head.Number; m.now.Sub(reply.at) >= dipLasts {
			return n.shown[b]
		}
	}
	return false
}

func (m *model) report() {
	record := m.gate.Chain(m.state, 0, &m.view, quietSettlement(m.state, m.now), m.now).Record
	if record == nil {
		return
	}
	after, err := m.state.Apply(record)
	if fall, fell := record.(*safety.Fall); fell && err == nil {
		m.checkFall(fall.First)
	}
	m.state = after
}

// checkFall demands that the chain really left a block, or else that the one exception applies.
func (m *model) checkFall(b api.Block) {
	below := func(n *modelNode) bool { return m.stayedBelow(n, b) }
	switch {
	case m.view.Sequencer && below(m.nodes[0]), !m.view.Sequencer && m.count(below) >= m.view.Agree:
		m.paths["a head that stayed low"]++
	case !m.truthAt(m.now).holds(b):
		m.paths["a rival"]++
	default:
		m.Fatalf("%v has fallen, but its chain has not left it", b)
	}
}

func (m *model) checkAnswers() {
	agreed := m.agreed()
	w := Window{Since: m.now.Add(-MaxLag), Now: m.now, ForAnswer: true}
	through, any := m.view.StandsThrough(agreed, w)
	for number := agreed.Top; number+4 > agreed.Top && number > 0; number-- {
		b := agreed.At(number)
		stands := m.view.Stands(b, w)
		if stands != (any && number <= through) {
			m.Fatalf("%v stands: %t, but the branch stands through %d (%t)", b, stands, through, any)
		}
		if stands && m.count(func(n *modelNode) bool { return m.holds(n, b) }) < m.view.Agree {
			m.Fatalf("%v stands, though too few nodes hold it", b)
		}
		m.paths[map[bool]string{true: "stands", false: "in doubt"}[stands]]++
	}
	for _, n := range m.nodes {
		if n.head.madeUp && agreed.Has(n.head.Block()) {
			m.Fatalf("the made-up %v is agreed", n.head.Block())
		}
	}
}

// checkProgress demands that while enough nodes are healthy, the others delay nothing.
func (m *model) checkProgress() {
	settled := m.now.Add(-healthyLag - reactionTime)
	last := m.truth[len(m.truth)-1]
	healthy := m.count(func(n *modelNode) bool { return n.unwell.Before(last.at) })
	grew := len(m.truth) > 1 && last.head.parent == m.truth[len(m.truth)-2].head
	if m.now.Add(tick) != m.nextBlock || last.at.After(settled.Add(tick)) || m.started.After(last.at) || healthy < m.view.Agree || !grew {
		return
	}
	if agreed := m.agreed(); agreed.At(agreed.Top) != last.head.Block() || !m.view.Stands(last.head.Block(), Lately(m.now)) {
		m.Fatalf("%d nodes are healthy and the chain is at %v, but %v is agreed, or in doubt", healthy, last.head.Block(), agreed.At(agreed.Top))
	}
	m.paths[fmt.Sprint("followed with all nodes healthy: ", healthy == len(m.nodes))]++
}

func (m *model) run(span time.Duration) {
	for ; m.now.Sub(epoch) < span; m.now = m.now.Add(tick) {
		m.moveChain()
		if m.every(time.Minute) {
			m.restartValidator()
		}
		for k, n := range m.nodes {
			m.harm(n)
			m.moveNode(k, n)
			m.poll(k, n)
		}
		m.report()
		m.checkAnswers()
		m.checkProgress()
	}
}

func TestTheRuleAgreesWithANaiveModel(t *testing.T) {
	for _, nodes := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			paths := map[string]int{}
			for seed := range uint64(*histories) {
				if !t.Run(fmt.Sprint(seed), func(t *testing.T) { newModel(t, nodes, seed, paths).run(time.Minute) }) {
					return
				}
			}
			t.Log(paths)
			for _, path := range []string{"stands", "in doubt", "a rival", "a head that stayed low", "followed with all nodes healthy: true"} {
				if paths[path] == 0 {
					t.Errorf("no history reached %q", path)
				}
			}
		})
	}
}
