package seal

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/optest"
)

// Belay is 100 ms away, and the block's messages take six round trips.
func TestALargeBlockKeepsItsMessagesThoughBelayIsFarAway(t *testing.T) {
	if known.Bug(t, "large-block-far-away", `the block has lost its valid messages`) {
		return
	}
	claims := make([]message.Claim, claimsPerCheck)
	pooled := make([]hexutil.Bytes, 6*4096/len(claims))
	for k := range pooled {
		for i := range claims {
			claims[i] = messageOf(uint64(k*len(claims) + i)).Claim()
		}
		pooled[k] = naming(message.AccessList(claims...))
	}
	r := newRig(t, time.Second, pooled...)
	r.belay.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if strings.HasPrefix(c.Method, "belay_check") {
			time.Sleep(100 * time.Millisecond)
		}
		return next(c)
	})
	_, err := r.sequencer.Seal(100)
	must(t, err)
	if got := len(r.execution.Head().Transactions) - 1; got != len(pooled) {
		t.Errorf("the block has lost its valid messages: it has %d transactions of %d", got, len(pooled))
	}
}
