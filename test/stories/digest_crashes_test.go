//go:build crashpoints

package stories

import (
	"testing"

	"github.com/meridian-network/belay/test/chaintest"
)

func TestDigest_ACrashMidDigestPromotesNothing(t *testing.T) {
	n := newNetwork(t)
	voter := n.found(1)[0].start()
	doomed := n.configure("reader").start(crashAt("mid-digest"))

	// Only the reader can fetch the block, so it dies having shared the logs and reported nothing.
	voter.endpoints[n.B].Tamper(chaintest.Receipts, half)
	b1 := n.B.Add(hello, consume(forged(n.A.Head().Foresee(0, hello))))
	doomed.crashes()
	n.A.Add(hello)
	voter.keeps("needs receipts B1", b1)
	voter.withholds(b1.Message(0))

	voter.endpoints[n.B].Heal()
	voter.told("invalid-message B1: B0")
}
