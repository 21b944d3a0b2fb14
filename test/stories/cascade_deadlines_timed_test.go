//go:build timed

package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// Settlement is dead. C1 is published before A drops A1, and its node shows it 0.9 s later.
func TestCascade_AConsumerFromJustBeforeARollbackWhileSettlementIsDead(t *testing.T) {
	for name, drop := range map[string]func(v *node, a1 *block){
		"a rival": func(v *node, a1 *block) {
			delay(v.endpoints[v.C], chaintest.Receipts, 900*time.Millisecond)
			replace(a1)
		},
		"an announcement": func(v *node, a1 *block) { replace(a1); v.announces(a1, a1) },
	} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			a1 := n.A.Add(hello)
			v.shows("cross-unsafe", a1)
			dead(v.endpoints[n.S])
			time.Sleep(3 * time.Second)
			v.endpoints[n.C].LagFor(900*time.Millisecond, n.C.Head())
			c1 := n.C.Add(consume(a1.Message(0)))
			drop(v, a1)
			v.invalidatesOnceSettlementIsBack(c1)
		})
	}
}

// One validator hears the chain, and others hear settlement.

func TestCascade_SplitHearingAndALateConsumer(t *testing.T) {
	p := newPaced(t, 3).run()
	a, b := p.source()
	p.split()
	p.validators[0].invalidatesInTime(b, p.rebuilds(a))
	var late *block
	p.do(func() { late = p.C.Add(consume(a.Message(0))) })
	p.validators[0].invalidatesInTime(late, time.Now())
}
