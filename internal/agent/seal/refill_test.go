package seal

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/optest"
)

// cannotExecute makes the node refuse any list that has one of some transactions, as go-ethereum words it.
func (r *rig) cannotExecute(failing ...hexutil.Bytes) {
	r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if attributes := optest.Param[*optest.Attributes](c, 1); attributes != nil {
			for _, one := range attributes.Transactions {
				if slices.ContainsFunc(failing, func(f hexutil.Bytes) bool { return slices.Equal(f, one) }) {
					return nil, &api.Error{Code: -32000, Message: fmt.Sprintf("nonce too low: address %v, tx: 0", senderOf(one))}
				}
			}
		}
		return next(c)
	})
}

func TestATransactionThatFailsKeepsNoEarlierOneOut(t *testing.T) {
	names := types.AccessTuple{Address: message.Inbox, StorageKeys: message.AccessList(messageOf(10).Claim())}
	pooled := []hexutil.Bytes{signedBy(100, 0, names)}
	for sender := range byte(20) {
		pooled = append(pooled, signedBy(1+sender, 0))
	}
	pooled = append(pooled, signedBy(1, 1), signedBy(21, 0))
	r := newRig(t, time.Hour, pooled...)
	r.belay.With(func(s *script) { s.Answer = invalid })

	r.cannotExecute(pooled[2])
	r.wantSealed(slices.Concat(pooled[1:2], pooled[3:])...)

	t.Log("its sender's earlier one stays")
	r.cannotExecute(pooled[21])
	r.wantSealed(slices.Concat(pooled[1:21], pooled[22:])...)

	t.Log("with many, the block has what comes before them")
	r.cannotExecute(pooled[5:]...)
	r.wantSealed(pooled[1:5]...)
}

func TestAListThatIsTooLargeForAProxyIsCutByItsBytes(t *testing.T) {
	names := types.AccessTuple{Address: message.Inbox, StorageKeys: message.AccessList(messageOf(10).Claim())}
	padding := types.AccessTuple{StorageKeys: make([]common.Hash, 100)}
	pooled := []hexutil.Bytes{signedBy(1, 0, names), signedBy(2, 0, padding), signedBy(3, 0, padding), signedBy(4, 0)}
	execution := optest.NewExecution(t)
	target, err := url.Parse(execution.URL)
	must(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > 10_000 {
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	r := newRigAt(t, execution, proxy.URL, time.Hour, pooled...)
	r.belay.With(func(s *script) { s.Answer = invalid })
	r.wantSealed(pooled[1])
}

// The node's block has room for only the young message. Its pool also has a payment.
func TestABlocksWorthOfYoungMessagesKeepsNoTransactionOutOfAnOPStackBlock(t *testing.T) {
	if known.Bug(t, "stuck-in-an-op-pool", "the block has") {
		return
	}
	r, encoded, payment := newRig(t, time.Hour, consumer), signedBy(1, 0), new(types.Transaction)
	must(t, payment.UnmarshalBinary(encoded))
	r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if c.Method == "txpool_content" {
			return map[string]any{"pending": map[string]any{senderOf(encoded).Hex(): map[int]any{0: payment}}}, nil
		}
		return next(c)
	})
	r.belay.With(func(s *script) { s.Young = []uint64{11} })
	r.wantSealed(encoded)
}
