package young

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/test/eventually"
)

func (r *rig) reaches(what string, count *int, least int) {
	r.t.Helper()
	eventually.Holds(r.t, what, func() (reached bool) {
		r.with(func() { reached = *count >= least })
		return reached
	})
}

// looksAgain waits until the queue has had several more chances to make an offer.
func (r *rig) looksAgain() {
	r.t.Helper()
	var before int
	r.with(func() { before = r.looks })
	r.reaches("the queue looks at the node again", &r.looks, before+5)
}

// narrowWindow leaves a number of slots.
func (r *rig) narrowWindow(slots int64) { r.queue.window.TryAcquire(windowSlots - slots) }

func TestWhatThePoolSilentlyDropsIsOfferedAgain(t *testing.T) {
	r := newRig(t)
	first, second, third := numbered(0, consuming(2)), numbered(1, consuming(2)), numbered(2, nil)
	r.with(func() { r.isStalled = true })
	r.young(2)
	r.sends(first, second, third)
	r.young()
	r.reaches("the node has all three", &r.offers, 3)
	r.looksAgain()
	r.wantPool(first, second, third)

	t.Log("the pool trims the sender's later ones")
	r.with(func() {
		for had := range r.has {
			r.has[had] = had.nonce == 0
		}
	})
	r.reaches("they are offered again", &r.offers, 5)
	r.with(func() { r.isStalled = false })
	r.letsGoOfAll()
	r.wantPool(first, second, third, second, third)
}

func TestOnlyAWindowOfWhatRipensTogetherIsInThePoolAtOnce(t *testing.T) {
	r := newRig(t)
	r.narrowWindow(3)
	r.with(func() { r.isStalled = true })
	r.young(2)
	var all []*types.Transaction
	for nonce := range uint64(8) {
		all = append(all, numbered(nonce, consuming(2)))
	}
	r.sends(all...)
	r.young()
	r.reaches("the window is full", &r.offers, 3)
	r.looksAgain()
	r.wantPool(all[:3]...)
	r.with(func() { r.isStalled = false })
	r.letsGoOfAll()
	r.wantPool(all...)
}

func TestATransactionThatNoBlockTakesLeavesTheWindowToOthers(t *testing.T) {
	r := newRig(t)
	r.queue.maxLease = 0
	r.narrowWindow(1)
	r.with(func() { r.isStalled = true })
	r.young(1, 2, 3)
	r.sends(consuming(1), consuming(2), consuming(3))
	r.young()
	r.reaches("the node has all three", &r.offers, 3)
}

func TestAFullPoolDropsNothingThatIsKept(t *testing.T) {
	for _, refusal := range []string{"txpool is full", "transaction underpriced"} {
		r, transaction := newRig(t), consuming(2)
		r.young(2)
		r.sends(transaction)
		r.with(func() { r.refusal = refusal })
		r.young()
		r.reaches("it is still offered", &r.offers, maxRefusals+2)
		r.with(func() { r.refusal = "" })
		r.letsGoOfAll()
		r.wantPool(transaction)
	}
}

func TestOneThatTheNodeKeepsRefusingIsDropped(t *testing.T) {
	r := newRig(t)
	r.young(2)
	r.sends(consuming(2))
	r.with(func() { r.refusal = "intrinsic gas too low" })
	r.young()
	r.letsGoOfAll()
	r.wantPool()
}

func TestWhatFollowsAGapIsKeptUntilThatIsFilled(t *testing.T) {
	r, first, second := newRig(t), numbered(0, nil), numbered(1, consuming(2))
	r.young(2)
	r.sends(second)
	r.young()
	r.looksAgain()
	r.wantPool()
	r.sends(first)
	r.letsGoOfAll()
	r.wantPool(first, second)
}

func TestAKeptTransactionMayReplaceOneInThePool(t *testing.T) {
	r := newRig(t)
	r.with(func() { r.isStalled = true })
	key, _ := crypto.ToECDSA(common.Hash{2}.Bytes())
	id := big.NewInt(chainID)
	cheap := types.MustSignNewTx(key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{ChainID: id, Gas: 100})
	dearer := numbered(0, consuming(2))
	r.young(2)
	r.sends(cheap, dearer)
	r.young()
	r.reaches("the node has both", &r.offers, 2)
	r.wantPool(cheap, dearer)
}
