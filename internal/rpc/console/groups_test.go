package console_test

import (
	"fmt"
	"testing"

	"github.com/meridian-network/belay/api"
)

func TestTroublesThatBeginTogetherAreShownAsOne(t *testing.T) {
	s, server := serve(t, 120)
	s.change(func() {
		for i := range s.status.Chains {
			chain := &s.status.Chains[i]
			chain.Agree, chain.Silent = 2, true
			chain.Problems = []api.Problem{{Kind: api.ProblemSilent, Detail: "none of its nodes answers"}}
			for k := range 3 {
				chain.Nodes = append(chain.Nodes, api.NodeStatus{Name: fmt.Sprint("n", i, ":", 8545+k), State: api.NodeUnreachable})
			}
		}
		liar := &s.status.Chains[99].Nodes[1]
		liar.State, liar.Cause = api.NodeDissenting, api.NodeServedFalseData
	})
	p := open(t, server.URL)
	p.until(`all("[data-chain]").length === 120 && all("#diagnosis .trouble").length === 2`)
	p.screenshot("grouped")
	p.until(`/silent.*began on 120 chains.*one cause.*n99:8546.*broken into/s.test(text("#diagnosis"))`)
	p.until(`!text("#diagnosis").includes("abandon") && text("#summary").includes("2 troubles")`)
	p.until(`all("[data-chain]").every(lane => lane.innerText.includes("∅"))`)
	p.until(`/^Chain.*\n1000\s+n99:8546.*false data/.test(text("#unwell")) && text("#unwell").includes("352 more")`)
	p.until(`all("#diagnosis")[0].offsetHeight < 200 && all("#nodes")[0].offsetHeight < 500`)
}
