package chaintest

import (
	"maps"
	"net/http"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/test/testnet"
)

// RollupNode stands in for op-node: it serves a chain's sync status and its record of derivation, and no eth_ method.
// It can be held or tampered with like any endpoint.
type RollupNode struct {
	*Endpoint
	chain, settlement *Chain

	mu      sync.Mutex
	distort func(*SyncStatus)
	// from has the block of settlement that each block was derived from, or nil if the node only synced to it.
	from map[*Block]*Block
	// synced, unless nil, is the last block that it synced to.
	synced *Block
	// forks has the times in its rollup configuration.
	forks map[string]uint64
}

// SyncStatus is what a [RollupNode] reports. A nil block is given as zero, as by a node that is starting.
type SyncStatus struct {
	CurrentL1, HeadL1, FinalizedL1 *Block
	// Safe is below LocalSafe only under op-supernode.
	LocalSafe, Safe, Finalized *Block
}

// ServeRollupNode returns a new rollup node, which lasts as long as the test.
// It has derived all of settlement, and its safe head is that of [Chain.MakeSafe].
func (c *Chain) ServeRollupNode(t testing.TB, settlement *Chain) *RollupNode {
	n := &RollupNode{chain: c, settlement: settlement, from: map[*Block]*Block{}}
	n.ScheduleForks(map[string]uint64{"lagoon_time": 0})
	methods := newMethods(map[string]any{"optimism": optimism{n}, "superroot": superroot{n}})
	n.Endpoint = &Endpoint{own: c, methods: methods}
	n.Endpoint.chain.Store(c)
	c.mu.Lock()
	c.rollupNodes = append(c.rollupNodes, n)
	c.mu.Unlock()
	n.derive(n.view().Safe)
	n.server = testnet.NewServer(http.HandlerFunc(n.serve))
	n.URL = n.server.URL
	t.Cleanup(func() { n.Heal(); n.server.Close() })
	return n
}

// MakeSafe moves the safe head. With nil there is none. The chain's rollup nodes derive each block that has no batch on
// settlement's branch from settlement's head.
func (c *Chain) MakeSafe(b *Block) {
	c.mu.Lock()
	nodes := c.rollupNodes
	c.mu.Unlock()
	for _, n := range nodes {
		n.derive(b)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.safe = b
}

func (n *RollupNode) derive(top *Block) {
	n.mu.Lock()
	defer n.mu.Unlock()
	head := n.settlement.Head()
	for b := top; b != nil; b = b.Parent {
		if from, known := n.from[b]; known && (from == nil || head.holds(from)) {
			break
		} else if n.from[b] = head; b.Parent == nil {
			n.from[b] = head.at(0)
		}
	}
}

// SyncTo is an execution-layer sync. The node calls a block safe and finalized, and has no record of those that it had
// not derived. It goes on deriving on top of that block.
func (n *RollupNode) SyncTo(head *Block) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.synced = head
	for b := head; b != nil && n.from[b] == nil; b = b.Parent {
		n.from[b] = nil
	}
}

// DeriveAgain has the node forget its sync, and derive all that its chain has made safe.
func (n *RollupNode) DeriveAgain() {
	n.mu.Lock()
	n.synced = nil
	maps.DeleteFunc(n.from, func(_, from *Block) bool { return from == nil })
	n.mu.Unlock()
	for b := n.view().Safe; b != nil; b = b.Parent {
		n.derive(b)
	}
}

// ScheduleForks replaces the times in the node's rollup configuration. At first it has only a lagoon_time of 0.
func (n *RollupNode) ScheduleForks(times map[string]uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.forks = times
}

// Distort changes each status before it is sent. With nil the node tells the truth again.
func (n *RollupNode) Distort(change func(*SyncStatus)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.distort = change
}

// status needs n.mu.
func (n *RollupNode) status() SyncStatus {
	safe := n.view().Safe // It is read first, as a test posts a batch before it makes the blocks safe.
	n.settlement.mu.Lock()
	head, final := n.settlement.head, n.settlement.final
	n.settlement.mu.Unlock()
	if n.synced != nil && !safe.holds(n.synced) {
		safe = n.synced
	}
	status := SyncStatus{CurrentL1: head, HeadL1: head, FinalizedL1: final, LocalSafe: safe, Safe: safe, Finalized: safe}
	for b := safe; b != nil && b != n.synced && !final.holds(n.from[b]); b = b.Parent {
		status.Finalized = b.Parent
	}
	if n.distort != nil {
		n.distort(&status)
	}
	return status
}

// at returns the block's ancestor with a number, or the block itself if it is no higher.
func (b *Block) at(number uint64) *Block {
	for b.Number > number && b.Parent != nil {
		b = b.Parent
	}
	return b
}

func (b *Block) holds(other *Block) bool {
	return b != nil && other != nil && b.at(other.Number) == other
}

// superroot is that namespace.
type superroot struct{ node *RollupNode }

// AtTimestamp serves superroot_atTimestamp, for a dependency set whose other chains have derived nothing. A node that a
// test has made call some block safe says that it derived that block from settlement's head.
func (s superroot) AtTimestamp(timestamp hexutil.Uint64) map[string]any {
	n := s.node
	n.mu.Lock()
	defer n.mu.Unlock()
	status, derived := n.status(), map[string]any{}
	b := status.LocalSafe
	for b != nil && b.Time > uint64(timestamp) {
		b = b.Parent
	}
	from, known := n.from[b]
	if !known {
		from = status.HeadL1
	}
	if b != nil && from != nil {
		derived[n.chain.ID.String()] = map[string]any{
			"output": map[string]any{"blockHash": b.Hash}, "output_root": b.Hash, "required_l1": from.ref(),
		}
	}
	return map[string]any{"current_l1": status.CurrentL1.ref(), "optimistic_at_timestamp": derived, "data": nil}
}

// optimism is that namespace.
type optimism struct{ node *RollupNode }

// SyncStatus serves optimism_syncStatus.
func (o optimism) SyncStatus() map[string]any {
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	s := o.node.status()
	return map[string]any{
		"current_l1": s.CurrentL1.ref(), "head_l1": s.HeadL1.ref(),
		"unsafe_l2": o.node.chain.Head().ref(), "local_safe_l2": s.LocalSafe.ref(), "safe_l2": s.Safe.ref(),
		"finalized_l1": s.FinalizedL1.ref(), "finalized_l2": s.Finalized.ref(),
	}
}

// RollupConfig serves optimism_rollupConfig.
func (o optimism) RollupConfig() map[string]any {
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	described := map[string]any{
		"l1_chain_id": common.Hash(o.node.settlement.ID).Big(), "l2_chain_id": common.Hash(o.node.chain.ID).Big(),
	}
	for field, time := range o.node.forks {
		described[field] = time
	}
	return described
}

func (b *Block) ref() map[string]any {
	if b == nil {
		b = new(Block)
	}
	return map[string]any{"hash": b.Hash, "number": b.Number, "timestamp": b.Time}
}
