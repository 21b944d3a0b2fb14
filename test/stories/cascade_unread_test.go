package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// B1's receipts take as long as they do on validators that are starved of processor time.
func TestCascade_AConsumerFallsInTimeThoughItIsSlowToBeRead(t *testing.T) {
	if known.Bug(t, "unread-consumer", `LATE: B1 is invalid only after`) {
		return
	}
	n, v := alone(t)
	v.endpoints[n.B].Hold(chaintest.Receipts)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", a1)

	replace(a1)
	n.keepProducing(n.A, 500*time.Millisecond)
	v.showsInTime(cascadeTime, "invalid", b1, "its reading", func() {
		v.withholds(b1.Message(0))
		v.endpoints[n.B].Heal()
	})
}
