//go:build twoworlds

package stories

import (
	"testing"
	"time"
)

func TestCascade_TwoWorldsASourceFrozeAsItRewoundAndHasBuiltTheSameLog(t *testing.T) {
	freezesAsItRewinds(t, 4*time.Second)
}

func TestCascade_TwoWorldsASourceFrozeForLongAsItRewoundAndHasBuiltTheSameLog(t *testing.T) {
	freezesAsItRewinds(t, 12*time.Second)
}

func freezesAsItRewinds(t *testing.T, lasts time.Duration) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = 2 * time.Second
	sequencer := v.start().sequencerOf(n.A)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	v.endpoints[n.A].Lag(n.A.Move(a1.Parent))
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	v.told("rollback A1: A0")
	b1 := n.B.Add(consume(n.A.Add(hello).Message(0)))
	v.outlasts(lasts, b1)
	v.endpoints[n.A].Lag(nil)
	v.shows("cross-unsafe", b1)
}
