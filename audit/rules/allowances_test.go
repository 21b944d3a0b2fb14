package rules

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/audit/record"
)

// These allowances rest on what a validator says of itself, so each must end whatever that is.

func TestAValidatorHasOnlyTheTimeOfARecoveryToHearAnAbandonedChainReturn(t *testing.T) {
	e := &evidence{comebacks: []comeback{{record.FirstChain, 0, map[string]record.Time{"one": time.Hour}}}}
	for sent, allowed := range map[record.Time]bool{recoveryBound - 1: true, recoveryBound: false} {
		if got := e.beforeReturn(record.FirstChain, record.Call{Validator: "one", Sent: sent}) != record.Never; got != allowed {
			t.Errorf("at %v, that the abandon goes on is %t", sent, got)
		}
	}
}

func TestARetryForSeveralBlocksThatAreNotIndexedIsNotExcusedForEver(t *testing.T) {
	const restart = time.Second
	first := record.Moment{Heads: map[record.ChainID]common.Hash{}, Final: common.Hash{byte(record.Settlement % 256)}}
	for chain := record.Settlement; chain <= record.LastChain; chain++ {
		first.Heads[chain] = common.Hash{byte(chain)}
		first.Built = append(first.Built, record.Block{Chain: chain, Hash: first.Heads[chain], Logs: []record.Log{{}}})
	}
	e := gather(&record.Record{Moments: []record.Moment{first}, Starts: []record.Call{{Validator: "one", Sent: restart}}})
	both := record.Question{Messages: []record.Message{first.Built[1].Message(0), first.Built[2].Message(0)}}
	end := restart + rejoinBound + recoveryBound + settleTime
	for sent, excused := range map[record.Time]bool{end - 1: true, end: false} {
		if got := e.refetches(&record.Check{Call: record.Call{Validator: "one", Sent: sent}, Question: both, Reason: "not-indexed"}); got != excused {
			t.Errorf("at %v, that it is excused is %t", sent, got)
		}
	}
}
