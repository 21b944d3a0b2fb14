package main

import (
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestWhatIfCountsACascadeAsStoppedOnlyByAnAgeAboveItsSpan(t *testing.T) {
	t.Parallel()
	a, b, c := message.ChainIDFromUint64(1), message.ChainIDFromUint64(2), message.ChainIDFromUint64(3)
	fall := func(chain message.ChainID, first, last uint64) api.Fall {
		return api.Fall{ChainID: chain, FirstReplaced: &api.Block{Number: first}, LastReplaced: &api.Block{Number: last}, MessagesLost: 10}
	}
	notice := func(cause api.Cause, fault uint64, falls ...api.Fall) api.Notice {
		return api.Notice{Cause: cause, Fault: api.ChainBlock{ChainID: a, Block: api.Block{Number: fault}}, Chains: falls}
	}
	notices := []api.Notice{
		notice(api.CauseRollback, 10, fall(a, 10, 14), fall(b, 11, 14)), // It spans 8 s.
		notice(api.CauseRollback, 10, fall(c, 15, 15)),                  // A late block of the same cascade.
		notice(api.CauseRollback, 20, fall(a, 20, 40)),                  // It reached nobody.
		notice(api.CauseInvalidMessage, 50, fall(a, 50, 50), fall(b, 50, 51)),
		notice(api.CauseVoided, 60, fall(a, 60, 60), fall(b, 61, 61)),
	}
	for to, want := range map[message.ChainID]whatIf{
		{}: {losses{3, 8, 40}, []ageOutcome{{8, 12, losses{1, 2, 10}}, {9, 13, losses{2, 7, 30}}}, 9, 1},
		c:  {losses{1, 1, 10}, []ageOutcome{{8, 12, losses{}}, {9, 13, losses{1, 1, 10}}}, 9, 0},
	} {
		p := &past{to: to, cascades: map[api.ChainBlock]*pastCascade{}, blockTimes: map[message.ChainID]float64{a: 2, b: 1}}
		for _, n := range notices {
			p.add(n)
		}
		if got := p.whatIf([]hexutil.Uint64{8, 9}); !reflect.DeepEqual(got, want) {
			t.Errorf("for chain %v it gives %+v, want %+v", to, got, want)
		}
	}
}
