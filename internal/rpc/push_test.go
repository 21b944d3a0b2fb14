package rpc

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestSubscribersThatStopReadingDelayTheOthersPushesLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stuck = keyedSubscriptions - 1
		all, began := make([]*subscriber, stuck+1), time.Now()
		for k := range all {
			all[k] = &subscriber{after: uint64(k)}
		}
		var pushed sync.WaitGroup
		pushed.Add(len(all))
		inOrder(all, func(s *subscriber) {
			defer pushed.Done()
			if s.after < stuck {
				time.Sleep(10 * time.Second)
			} else if took := time.Since(began); took > 10*pushPatience {
				t.Errorf("the last was pushed to after %v", took)
			}
		})
		pushed.Wait()
	})
}

// Each sequencer follows all three voters, and one of them comes to it within the first third of its pushes.
func TestEachVoterTellsOtherChainsFirst(t *testing.T) {
	const listed, voters = 12, 3
	var notice api.Notice
	all := []*subscriber{{}, {keyed: true}, {keyed: true, chain: &message.ChainID{0xff}}}
	last := []*subscriber{all[2], all[1], all[0]}
	for i := range byte(listed) {
		notice.Chains = append(notice.Chains, api.Fall{ChainID: message.ChainID{i}})
		all = append(all, &subscriber{keyed: true, chain: &message.ChainID{i}})
	}
	toldEarly := map[*subscriber]bool{}
	for index := range voters {
		order := byUrgency(all, prepareNotice(notice), Place{index, voters})
		if len(order) != len(all) || !slices.Equal(order[listed:], last) {
			t.Fatalf("voter %d does not end with a spared chain, an entry point and the public", index)
		}
		for _, s := range order[:listed/voters] {
			toldEarly[s] = true
		}
	}
	if len(toldEarly) != listed {
		t.Errorf("only %d chains of %d are told early", len(toldEarly), listed)
	}
}
