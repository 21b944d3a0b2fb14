//go:build !race

// This story serves blocks of 32,769 logs. Under the race detector, the test's own node needs most of a minute for them.

package stories

import "testing"

func TestDigest_ACircleThatOnlyTheLastPieceOfADigestClosesIsFound(t *testing.T) {
	n, v := alone(heavy(t))
	a1, b1 := n.ring(1<<15+1, true)
	v.shows("invalid", a1, b1)
	v.told("cycle A1: A0 B0")
}
