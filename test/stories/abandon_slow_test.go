package stories

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// withoutCopiesOfA finalizes a block of A. The first voter then gets A's receipts, but no header with which
// to make a copy. It alone hears B, so any forgery there falls to it. The others' nodes of A hold some calls.
func withoutCopiesOfA(t *testing.T, held chaintest.Calls) (v *node, source *block) {
	n, voters := threeVoters(t)
	t.Cleanup(n.keepProducing(n.S, time.Second))
	source = n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(source)))
	for _, one := range voters {
		one.shows("finalized", source)
	}
	voters[0].endpoints[n.A].Hold(chaintest.Calls("ByHash"))
	for _, other := range voters[1:] {
		other.endpoints[n.A].Hold(held)
		refusesAll(other.endpoints[n.B])
	}
	return voters[0], source
}

func TestAForgeryOfAnAbandonedChainWaitsWhileOnlyOneValidatorIsServed(t *testing.T) {
	v, source := withoutCopiesOfA(t, chaintest.Everything)
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: v.A.ID, Reason: "slow", Force: true})
	must(t, err)
	v.waitsForAVoid(v.B.Add(consume(forged(source.Message(0)))))
}

func TestAPeerWhosePollsAreLateStillAsksItsOwnNodesForASecondReading(t *testing.T) {
	v, source := withoutCopiesOfA(t, chaintest.Heads)
	time.Sleep(2 * time.Second)
	v.shows("invalid", v.B.Add(consume(forged(source.Message(0)))))
}

// A's node answers every poll at once. Only its receipts are slow.
func TestAForgeryFallsInTimeThoughItsSourceIsSlowToBeReadAgain(t *testing.T) {
	if known.Bug(t, "C-slow-source", `the forgery has not fallen after 10 s`) {
		return
	}
	n, v := alone(t)
	source := n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(source)))
	v.shows("finalized", source)
	v.endpoints[n.A].Tamper(chaintest.Receipts, func(reply string) string { time.Sleep(11 * time.Second); return reply })
	forgery := n.B.Add(consume(forged(source.Message(0))))
	time.Sleep(10 * time.Second)
	if v.standing(forgery) != "invalid" {
		t.Error("the forgery has not fallen after 10 s")
	}
}

// Each call reads two blocks of its chain, and the next must go on from the second.
func TestTwoChainsThatAreAddedAtOnceAfterARetirementBothGetOn(t *testing.T) {
	n, v := alone(t)
	n.S.Finalize(n.S.Add(post(grow(n.B, 8)...), post(grow(n.C, 8)...)))
	v.shows("finalized", n.B.Head(), n.C.Head())
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "closed", Force: true, Retire: true})
	must(t, err)
	var requests []api.ChainRequest
	for _, c := range []*chain{chaintest.New("D", 4, genesisTime), chaintest.New("E", 5, genesisTime+1)} {
		for range 5 {
			c.Add(hello)
		}
		through := c.Serve(t)
		through.Tamper(chaintest.Receipts, func(reply string) string { time.Sleep(1100 * time.Millisecond); return reply })
		requests = append(requests, api.ChainRequest{
			ChainID: c.ID, Endpoints: []string{through.URL}, Anchor: c.Head().Block, AnchorTimestamp: hexutil.Uint64(c.Head().Time),
		})
	}
	for _, reached := range []int{4, 3} {
		var calls sync.WaitGroup
		for _, request := range requests {
			calls.Go(func() {
				err := v.admin.Call(t.Context(), nil, "admin_addChain", request)
				if failure, _ := errors.AsType[*api.Error](err); failure == nil || !strings.HasSuffix(failure.Message, fmt.Sprint("its block ", reached)) {
					t.Errorf("chain %v was to be read down to block %d, and the reply is: %v", request.ChainID, reached, err)
				}
			})
		}
		calls.Wait()
	}
}
