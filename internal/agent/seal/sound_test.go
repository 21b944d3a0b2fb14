package seal

import (
	"crypto/ecdsa"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/optest"
)

func newSender(t *testing.T) *ecdsa.PrivateKey {
	key, err := crypto.GenerateKey()
	must(t, err)
	return key
}

func sentBy(sender *ecdsa.PrivateKey, entries []common.Hash) hexutil.Bytes {
	id := big.NewInt(901)
	unsigned := &types.DynamicFeeTx{ChainID: id, AccessList: types.AccessList{{Address: message.Inbox, StorageKeys: entries}}}
	encoded, _ := types.MustSignNewTx(sender, types.LatestSignerForChainID(id), unsigned).MarshalBinary()
	return encoded
}

// answersOf gives an answer to each check that names a message.
func (r *rig) answersOf(m message.Message, answer api.Answer) {
	r.belay.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if c.Method == "belay_check" {
			if claims, _ := message.ParseAccessList(optest.Param[api.Check](c, 0).AccessList); slices.Contains(claims, m.Claim()) {
				return answer, nil
			}
		}
		return next(c)
	})
}

func TestAMessageThatThePoolCannotDropHoldsUpNoOther(t *testing.T) {
	listOf := func(block uint64) []common.Hash { return message.AccessList(messageOf(block).Claim()) }
	for name, c := range map[string]struct {
		entries []common.Hash
		answer  api.Answer
	}{
		"undone":     {listOf(10), invalid},
		"halted":     {listOf(10), api.Answer{Verdict: api.Retry, Reason: api.ReasonHalted}},
		"unreadable": {[]common.Hash{{9}}, invalid},
	} {
		t.Run(name, func(t *testing.T) {
			sender := newSender(t)
			stuck, behindIt, sound := sentBy(sender, c.entries), sentBy(sender, listOf(8)), sentBy(newSender(t), listOf(9))
			r := newRig(t, time.Hour, stuck, behindIt, sound)
			r.answersOf(messageOf(10), c.answer)
			if r.wantSealed(sound); r.guard.emptied.Load() != 0 {
				t.Error("the block counts as emptied")
			}
		})
	}
}

func TestWhatIsLeftBesideAnInvalidMessageIsStillChecked(t *testing.T) {
	stuck := sentBy(newSender(t), message.AccessList(messageOf(10).Claim()))
	r := newRig(t, time.Hour, stuck, sentBy(newSender(t), message.AccessList(messageOf(9).Claim())))
	r.belay.With(func(s *script) { s.Gate.Halts = []api.Halt{{From: source, To: chain}} })
	r.answersOf(messageOf(10), invalid)
	r.wantSealed()
}
