package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// B declares a link, with no nextNotice, well before its node shows the block. The node serves no receipts.
func TestDeclarationThatCameEarlyInvalidatesItsBlock(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	refusesAll(v.endpoints[n.B])
	b1 := n.B.Add(consume(a1.Message(0)))
	v.declares(b1, a1)
	time.Sleep(4 * time.Second)
	v.endpoints[n.B].Hold(chaintest.Calls("Receipts"))
	v.shows("needs receipts B1", b1)
	time.Sleep(2 * time.Second)
	replace(a1)
	v.shows("rolled-back", a1)
	v.fallsSoon(b1)
}
