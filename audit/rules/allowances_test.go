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

// rewinding gives a record in which a chain goes back to its anchor at 1 s, and builds a rival at 21 s. Settlement builds each second.
func rewinding(chain record.ChainID) *evidence {
	began := time.Unix(1_800_000_000, 0)
	r := &record.Record{Began: began, End: 30 * time.Second}
	heads, anchors := map[record.ChainID]record.Block{}, map[record.ChainID]record.Block{}
	for second := range 30 {
		m := record.Moment{At: time.Duration(second) * time.Second, Heads: map[record.ChainID]common.Hash{}}
		build := func(id record.ChainID, number uint64, parent common.Hash) {
			hash := common.Hash{byte(id), byte(number), byte(second)}
			heads[id] = record.Block{Chain: id, Number: number, Hash: hash, Parent: parent, Time: uint64(began.Add(m.At).Unix())}
			m.Built = append(m.Built, heads[id])
		}
		for id := record.Settlement; id <= record.LastChain; id++ {
			if second == 0 {
				build(id, 0, common.Hash{})
				anchors[id] = heads[id]
			}
			if id == record.Settlement || id == chain && (second == 0 || second == 21) {
				build(id, heads[id].Number+1, heads[id].Hash)
			} else if id == chain && second == 1 {
				heads[id] = anchors[id]
			}
			m.Heads[id] = heads[id].Hash
		}
		m.Final = anchors[record.Settlement].Hash
		r.Moments = append(r.Moments, m)
	}
	return gather(r)
}

func TestALowHeadIsAllowedOnlyTheWaitThatItsChainNeeds(t *testing.T) {
	const marked, unmarked = record.FirstChain, record.LastChain
	for chain, want := range map[record.ChainID]record.Time{marked: 13 * time.Second, unmarked: 31 * time.Second} {
		e := rewinding(chain)
		if due := e.debt(e.Views[0].Published[chain], e.Views[1]).due; due != want {
			t.Errorf("the notice of chain %d is due at %v, and not %v", chain, due, want)
		}
	}
}
