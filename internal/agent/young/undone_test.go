package young

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/api"
)

// ripenIn has some transactions kept, and then taken by a new block. It returns once the queue has seen that.
func (r *rig) ripenIn(hash common.Hash, transactions ...*types.Transaction) {
	r.t.Helper()
	r.with(func() { r.branch = append(r.branch, api.Block{Number: uint64(len(r.branch)), Hash: hash}) })
	r.young(2)
	r.sends(transactions...)
	r.young()
	r.letsGoOfAll()
}

func TestWhatAnUndoneBlockHadIsOfferedAgainUnlessTheNodeHasIt(t *testing.T) {
	stands, returned, lost, lostToo := numbered(0, consuming(2)), numbered(1, consuming(2)), numbered(2, nil), numbered(3, consuming(2))
	for name, rivals := range map[string][]api.Block{
		"the node goes back":      nil,
		"it builds another block": {{Number: 2, Hash: common.Hash{12}}},
		"it builds several":       {{Number: 2, Hash: common.Hash{12}}, {Number: 3, Hash: common.Hash{13}}, {Number: 4, Hash: common.Hash{14}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.ripenIn(common.Hash{2}, stands)
			r.ripenIn(common.Hash{3}, returned, lost)
			r.ripenIn(common.Hash{4}, lostToo)
			r.wantPool(stands, returned, lost, lostToo)

			r.with(func() {
				r.branch = append(r.branch[:2], rivals...)
				for had := range r.has {
					r.has[had] = had.nonce < 2
				}
			})
			r.reaches("they are offered again", &r.offers, 6)
			r.letsGoOfAll()
			r.wantPool(stands, returned, lost, lostToo, lost, lostToo)
		})
	}
}

func TestWhatBlocksHaveTakenIsBoundedAndTheLowestGoesFirst(t *testing.T) {
	r := newRig(t)
	r.with(func() { r.branch = []api.Block{{Hash: common.Hash{1}}, {Number: 1, Hash: common.Hash{2}}} })
	low, high := r.branch[0], r.branch[1]
	large := sent{encoded: make([]byte, 1<<20)}
	for range maxBytes / large.cost() {
		r.queue.remember(large, low)
	}
	r.queue.remember(large, high)
	all := &r.queue.included
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.heads) != 1 || all.heads[0].Block != high || all.cost != large.cost() {
		t.Errorf("%d heads are left, at a cost of %d", len(all.heads), all.cost)
	}
}

func TestATransactionThatItsSenderReplacedIsNotOfferedAgain(t *testing.T) {
	r, cancelled, payment, later := newRig(t), numbered(0, consuming(2)), numbered(0, nil), numbered(1, consuming(2))
	r.with(func() { r.isStalled = true })
	r.young(2)
	r.sends(cancelled, later)
	r.young()
	r.reaches("the node has both", &r.offers, 2)
	r.sends(payment)
	r.with(func() { r.isStalled = false })
	r.letsGoOfAll()

	r.with(func() { r.branch[0].Hash[0]++; clear(r.has) })
	r.looksAgain() // The later one is kept again, and waits for the nonce before it.
	r.wantPool(cancelled, later, payment)
	r.sends(payment)
	r.letsGoOfAll()
	r.wantPool(cancelled, later, payment, payment, later)
}
