package stories

import (
	"testing"
	"time"
)

// The low head waits for the rollup node's word. A rival needs none.
func TestDerived_ARivalIsReportedThoughALowHeadWaitsForTheRollupNode(t *testing.T) {
	n, v, op := withOpNode(t, chainA)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	refusesAll(op.Endpoint)
	n.A.Move(a1.Parent)
	v.outlasts(dipLasts+2*time.Second, b1)

	n.A.Add()
	v.invalidatesAtAll(b1)
}
