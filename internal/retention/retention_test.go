package retention

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/verdict"
)

func TestANodeWhosePollsAreLateIsNotTakenForGone(t *testing.T) {
	const pause = 250 * time.Millisecond
	for _, c := range []struct{ takes, goneAfter time.Duration }{
		{0, verdict.MaxLag}, {1200 * time.Millisecond, 3 * verdict.MaxLag}, {time.Minute, 3 * verdict.MaxLag},
	} {
		synctest.Test(t, func(t *testing.T) {
			askedAgo := func(age time.Duration) verdict.Reply {
				return verdict.Reply{Asked: time.Now().Add(-age), Answered: time.Now().Add(c.takes - age)}
			}
			if next := 2*c.takes + pause; next < c.goneAfter && !isLatest(askedAgo(next)) {
				t.Errorf("with polls of %v, it is gone before the next reply is due", c.takes)
			}
			if isLatest(askedAgo(c.goneAfter)) {
				t.Errorf("after a poll of %v and no other, it still serves %v later", c.takes, c.goneAfter)
			}
		})
	}
}
