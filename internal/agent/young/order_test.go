package young

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/test/eventually"
)

// numbered returns a transaction of one sender's. It names what another does, or with nil no message.
func numbered(nonce uint64, like *types.Transaction) *types.Transaction {
	fields := &types.DynamicFeeTx{ChainID: big.NewInt(chainID), Nonce: nonce, Gas: 100, GasFeeCap: big.NewInt(1)}
	if like != nil {
		fields.AccessList = like.AccessList()
	}
	key, _ := crypto.ToECDSA(common.Hash{2}.Bytes())
	return types.MustSignNewTx(key, types.LatestSignerForChainID(fields.ChainID), fields)
}

func TestTheNodeGetsASendersTransactionsInTheOrderOfTheirNonces(t *testing.T) {
	r := newRig(t)
	r.young(2, 3)
	inOrder := []*types.Transaction{numbered(0, consuming(3))}
	for nonce := range uint64(20) {
		inOrder = append(inOrder, numbered(1+nonce, consuming(2)))
	}
	inOrder = append(inOrder, numbered(21, consuming(1)), numbered(22, nil))
	stranger := consuming(1)
	r.sends(slices.Concat(inOrder[1:5], inOrder[:1], inOrder[5:])...)
	r.young(3)
	r.sends(stranger)
	r.wantPool(stranger)
	r.young()
	r.letsGoOfAll()
	r.wantPool(append([]*types.Transaction{stranger}, inOrder...)...)
	eventually.Holds(t, "no line is left", func() bool {
		r.queue.lines.mu.Lock()
		defer r.queue.lines.mu.Unlock()
		return len(r.queue.lines.bySender) == 0
	})
}

func TestAKeptTransactionThatIsReplacedHoldsUpNoLaterOne(t *testing.T) {
	r, replacement, later := newRig(t), numbered(0, nil), numbered(1, nil)
	r.young(2)
	r.sends(numbered(0, consuming(2)), later, replacement)
	eventually.Holds(t, "the node has the later one", func() (has bool) {
		r.with(func() { has = len(r.pool) == 2 })
		return has
	})
	r.wantPool(replacement, later)
}

func TestATransactionPassesNoKeptOneWhileBelayCannotBeAsked(t *testing.T) {
	r, first, second := newRig(t), numbered(0, consuming(2)), numbered(1, consuming(1))
	r.young(2)
	r.sends(first)
	r.queue.askWithin = 0
	r.sends(second)
	r.wantPool()
	r.young()
	r.letsGoOfAll()
	r.wantPool(first, second)
}

func TestATransactionThatCannotWaitBehindAKeptOneIsRefused(t *testing.T) {
	r := newRig(t)
	r.young(2)
	r.sends(numbered(0, consuming(2)))
	for size := int64(maxBytes); size > 0; size /= 2 {
		r.queue.room.TryAcquire(size)
	}
	if err := r.send(numbered(1, nil)); err == nil {
		t.Error("it is acknowledged")
	}
	r.wantPool()
}
