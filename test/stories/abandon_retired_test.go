package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
)

func TestAbandon_ARetiredChainsNewLogsAreNeverValid(t *testing.T) {
	if known.Bug(t, "retired-chain-posts", `WRONG: log 0 .* is valid`) {
		return
	}
	n, v := alone(t)
	v.shows("finalized", n.finalize(1, hello)...)
	waitFor(t, "the retirement", func() bool { return v.retireByForce(n.A) == nil })
	v.neverSays(15*time.Second, "valid", n.finalize(1, hello)[0].Message(0), api.LocalUnsafe)
}
