package seal

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/optest"
)

func TestABlocksPassLapsesAfterABlockTime(t *testing.T) {
	if known.Bug(t, "published-after-a-halt", `a message was published after the halt`) {
		return
	}
	const blockTime = 6 * time.Second
	r := newRig(t, blockTime, consumer)
	r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if c.Method == "engine_newPayloadV4" {
			r.belay.With(func(s *script) { s.Gate.Halts = []api.Halt{{}} })
			time.Sleep(blockTime)
		}
		return next(c)
	})
	if _, _ = r.sequencer.Seal(100); len(r.execution.Head().Transactions) > 1 {
		t.Error("a message was published after the halt")
	}
}

func TestAMessageThatStaysInThePoolKeepsNoOtherTransactionOut(t *testing.T) {
	if known.Bug(t, "one-message-empties-all", `no block has the payment`) {
		return
	}
	r := newRig(t, time.Hour, hexutil.Bytes{2, 'u'}, consumer)
	r.belay.With(func(s *script) { s.Answer = invalid })
	for range troubleAfterEmptied {
		sealed, err := r.sequencer.Seal(100)
		if must(t, err); len(sealed.Transactions) > 1 {
			return
		}
	}
	t.Error("no block has the payment")
}
