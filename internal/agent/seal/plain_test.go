package seal

import (
	"errors"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/optest"
)

func signedBy(sender byte, nonce uint64, list ...types.AccessTuple) hexutil.Bytes {
	key, id := crypto.ToECDSAUnsafe(common.Hash{31: sender}.Bytes()), big.NewInt(901)
	unsigned := &types.DynamicFeeTx{ChainID: id, Nonce: nonce, AccessList: list}
	encoded, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(id), unsigned).MarshalBinary()
	return encoded
}

func TestAMessageThatStaysInThePoolKeepsNoOtherTransactionOut(t *testing.T) {
	names := types.AccessTuple{Address: message.Inbox, StorageKeys: message.AccessList(messageOf(10).Claim())}
	earlier, later, anothers := signedBy(1, 0), signedBy(1, 2), signedBy(2, 0)
	r := newRig(t, time.Hour, earlier, signedBy(1, 1, names), later, anothers)
	r.belay.With(func(s *script) { s.Answer = invalid })
	r.wantSealed(earlier, anothers)

	t.Log("if those cannot do without the message, the chain still goes on")
	r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if attributes := optest.Param[*optest.Attributes](c, 1); attributes != nil && len(attributes.Transactions) > 1 {
			return nil, errors.New("insufficient funds")
		}
		return next(c)
	})
	r.wantSealed()
}

func TestABlockThatLosesItsMessagesKeepsNoRefunds(t *testing.T) {
	plain := signedBy(2, 0)
	r := newRig(t, time.Hour, signedBy(1, 0, types.AccessTuple{
		Address: message.Inbox, StorageKeys: message.AccessList(messageOf(10).Claim()),
	}), plain)
	pooled := append(r.execution.Pooled(), hexutil.Bytes{0x7d, 0xc0})
	r.execution.Pooled = func() []hexutil.Bytes { return pooled }
	r.belay.With(func(s *script) { s.Answer = invalid })
	r.wantSealed(plain)
}
