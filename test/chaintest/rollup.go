package chaintest

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

// RollupNode stands in for op-node: it serves a chain's sync status, and no eth_ method. It can be held or tampered
// with like any endpoint.
type RollupNode struct {
	*Endpoint
	chain, settlement *Chain

	mu      sync.Mutex
	distort func(*SyncStatus)
}

// SyncStatus is what a [RollupNode] reports. A nil block is given as zero, as by a node that is starting.
type SyncStatus struct {
	CurrentL1, HeadL1 *Block
	// Safe is below LocalSafe only under op-supernode.
	LocalSafe, Safe *Block
	// These are nil unless a test sets them.
	FinalizedL1, Finalized *Block
}

// ServeRollupNode returns a new rollup node, which lasts as long as the test.
// It has derived all of settlement, and its safe head is that of [Chain.MakeSafe].
func (c *Chain) ServeRollupNode(t testing.TB, settlement *Chain) *RollupNode {
	n := &RollupNode{chain: c, settlement: settlement}
	n.Endpoint = &Endpoint{own: c, methods: newMethods(map[string]any{"optimism": optimism{n}})}
	n.Endpoint.chain.Store(c)
	n.server = httptest.NewServer(http.HandlerFunc(n.serve))
	n.URL = n.server.URL
	t.Cleanup(func() { n.Heal(); n.server.Close() })
	return n
}

// Distort changes each status before it is sent. With nil the node tells the truth again.
func (n *RollupNode) Distort(change func(*SyncStatus)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.distort = change
}

func (n *RollupNode) status() SyncStatus {
	n.mu.Lock()
	defer n.mu.Unlock()
	safe := n.view().Safe // It is read first, as a test posts a batch before it makes the blocks safe.
	status := SyncStatus{CurrentL1: n.settlement.Head(), HeadL1: n.settlement.Head(), LocalSafe: safe, Safe: safe}
	if n.distort != nil {
		n.distort(&status)
	}
	return status
}

// optimism is that namespace.
type optimism struct{ node *RollupNode }

// SyncStatus serves optimism_syncStatus.
func (o optimism) SyncStatus() map[string]any {
	s := o.node.status()
	return map[string]any{
		"current_l1": s.CurrentL1.ref(), "head_l1": s.HeadL1.ref(),
		"unsafe_l2": o.node.chain.Head().ref(), "local_safe_l2": s.LocalSafe.ref(), "safe_l2": s.Safe.ref(),
		"finalized_l1": s.FinalizedL1.ref(), "finalized_l2": s.Finalized.ref(),
	}
}

// RollupConfig serves optimism_rollupConfig.
func (o optimism) RollupConfig() map[string]any {
	return map[string]any{
		"l1_chain_id": common.Hash(o.node.settlement.ID).Big(), "l2_chain_id": common.Hash(o.node.chain.ID).Big(),
	}
}

func (b *Block) ref() map[string]any {
	if b == nil {
		b = new(Block)
	}
	return map[string]any{"hash": b.Hash, "number": b.Number, "timestamp": b.Time}
}
