package chain

import (
	"cmp"
	"context"
	"encoding/json"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
)

const (
	deriveEvery = 25 * time.Millisecond
	// keptDerivations is how far back a frozen or lagging node can go. There is about one for each block of settlement.
	keptDerivations = 4096
)

// derivation is what a derived chain's node had worked out from settlement by some moment.
type derivation struct {
	at                              time.Time
	settlement, finalizedSettlement feed.Block
	safe, finalized                 *Block
}

// Derive keeps a derived chain's safe head up to date until ctx ends, as an op-node would. It takes in each block of
// settlement lag after it came. For any other chain it returns at once.
func (n *Node) Derive(ctx context.Context, settlement func() *feed.Follower, lag time.Duration) error {
	if !n.isDerived() {
		return nil
	}
	checkpoint := Checkpoint{Block: n.At(n.pace.Anchor).Hash}
	var lastHead, lastSettlement common.Hash
	for sleep.For(ctx, deriveEvery) {
		branch, head := settlement().Branch(), n.Head()
		unchanged := head.Hash == lastHead && branch.Head().Hash == lastSettlement
		if unchanged || time.Since(branch.Head().Seen) < lag {
			continue
		}
		lastHead, lastSettlement = head.Hash, branch.Head().Hash
		d := derivation{at: time.Now(), settlement: *branch.Head(), safe: n.settle(&checkpoint, branch, nil, n.noteBatch)}
		d.finalized = n.Fork(checkpoint.Block)
		d.finalizedSettlement = *branch.Through(n.plan.SettlementFinalized(d.settlement.Number)).Head()
		if err := n.derived(d); err != nil {
			return err
		}
	}
	return nil
}

// noteBatch keeps the block of settlement that some blocks are derived from.
func (n *Node) noteBatch(blocks []common.Hash, in feed.Block) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.derivedFrom == nil {
		n.derivedFrom = map[common.Hash]blockRef{}
	}
	for _, hash := range blocks {
		n.derivedFrom[hash] = refOf(in)
	}
}

func (n *Node) isDerived() bool {
	return n.pace.ID != n.plan.Settlement.ID && n.plan.Workload.IsDerived(n.pace.Index)
}

func (n *Node) derived(d derivation) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if last := n.derivedBy(d.at); last.safe == d.safe && last.settlement.Hash == d.settlement.Hash {
		return nil
	}
	n.derivations = append(n.derivations[max(0, len(n.derivations)+1-keptDerivations):], d)
	return n.refresh()
}

// derivedBy returns the last derivation by some moment. A node forgets them in a restart, and until its first it has
// only the anchor. Like the next two, it needs n.mu.
func (n *Node) derivedBy(t time.Time) derivation {
	if i := sort.Search(len(n.derivations), func(i int) bool { return n.derivations[i].at.After(t) }); i > 0 {
		return n.derivations[i-1]
	}
	return derivation{safe: n.at(n.pace.Anchor), finalized: n.at(n.pace.Anchor)}
}

// showSafe follows the head that the node shows, and tells the history of a new safe one.
func (n *Node) showSafe(want look) {
	d := n.derivedBy(want.derivedBy)
	d.safe, d.finalized = n.shownPartOf(d.safe), n.shownPartOf(d.finalized)
	if want.allFinal {
		d.safe, d.finalized = want.head, want.head
	}
	if d.safe != n.view.derivation.safe {
		n.appearance.history.Write(&history.Safe{At: history.Now(), Node: string(n.appearance.name), Block: d.safe.Ref()})
	}
	n.view.derivation, n.view.finalized = d, d.finalized.Number
}

// shownPartOf returns the highest block that the shown branch shares with a block's own.
func (n *Node) shownPartOf(b *Block) *Block {
	for n.view.at(b.Number) != b {
		b = n.stored(b.Parent)
	}
	return b
}

func (n *Node) shownDerivation() (d derivation, head *Block) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.view.derivation, n.view.head()
}

// blockRef is a block as op-node names it.
type blockRef struct {
	Hash      common.Hash `json:"hash"`
	Number    uint64      `json:"number"`
	Timestamp uint64      `json:"timestamp"`
}

func refOf(b feed.Block) blockRef { return blockRef{b.Hash, b.Number, b.Timestamp} }

// syncStatus serves optimism_syncStatus. A block that the node does not know yet is all zeros, as in op-node.
func (n *Node) syncStatus(context.Context, []json.RawMessage) (piece, error) {
	d, head := n.shownDerivation()
	return asPiece(json.Marshal(map[string]blockRef{
		"current_l1": refOf(d.settlement), "head_l1": refOf(d.settlement), "finalized_l1": refOf(d.finalizedSettlement),
		"unsafe_l2": refOf(head.Block), "local_safe_l2": refOf(d.safe.Block), "safe_l2": refOf(d.safe.Block),
		"finalized_l2": refOf(d.finalized.Block),
	}))
}

// rollupConfig serves optimism_rollupConfig. Interop is active from the start.
func (n *Node) rollupConfig(context.Context, []json.RawMessage) (piece, error) {
	return asPiece(json.Marshal(map[string]any{
		"l1_chain_id": common.Hash(n.plan.Settlement.ID).Big(), "l2_chain_id": common.Hash(n.pace.ID).Big(), "lagoon_time": 0,
	}))
}

// superRoot serves superroot_atTimestamp, with the last safe block that is no later. It verifies nothing. Of a block
// that it calls safe with no batch, a node says that it needs the last block of settlement that it has read.
func (n *Node) superRoot(_ context.Context, timestamp hexutil.Uint64) (map[string]any, error) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	d, derived := n.view.derivation, map[string]any{}
	later := sort.Search(int(d.safe.Number+1), func(number int) bool {
		b := n.view.at(uint64(number))
		return b != nil && b.Timestamp > uint64(timestamp)
	})
	if b := n.view.at(uint64(later) - 1); b != nil {
		derived[n.pace.ID.String()] = map[string]any{
			"output": map[string]any{"blockHash": b.Hash}, "output_root": b.Hash,
			"required_l1": cmp.Or(n.derivedFrom[b.Hash], refOf(d.settlement)),
		}
	}
	return map[string]any{"current_l1": refOf(d.settlement), "optimistic_at_timestamp": derived, "data": nil}, nil
}
