package check

import (
	"time"

	"github.com/meridian-network/belay/internal/verdict"
)

// postedAllowance is how old the readings may be which show that nothing further is posted.
const postedAllowance = time.Second

// KnowsAllPosted reports whether chain i's agreed posted head is the highest that settlement's nodes have lately
// shown, and a derived chain's own nodes too. Otherwise it is only a lower bound.
func (e *Evidence) KnowsAllPosted(i int) bool {
	recorded := func() bool { return e.settlement().IsRecorded(e.window(postedAllowance)) }
	if e.State.SettlementStale() || !e.readLately.get(recorded) {
		return false
	}
	c, nodes := e.State.Chain(i), e.Readings.Nodes(i)
	if !c.Derived() {
		return true
	}
	if nodes == nil || nodes.Safe == nil {
		return false
	}
	concurring := 0
	for _, r := range nodes.Safe.Readings {
		if r.Posted == c.At(c.Posted()).Block && verdict.Age(r.Asked, e.Arrived) < postedAllowance {
			concurring++
		}
	}
	return concurring >= nodes.Safe.Agree
}
