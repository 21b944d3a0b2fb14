//go:build crashpoints

package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// A bit flips as A1's log is hashed, and the second reading is slow.
func TestCheck_ASpoiledFingerprintMakesNoRealLogInvalid(t *testing.T) {
	if known.Bug(t, "spoiled-fingerprint", `WRONG: log 0 .* is invalid`) {
		return
	}
	n := newNetwork(t)
	v := n.configure("validator-0").start(flipAt("log-hash:1"))
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	v.endpoints[n.A].Hold(chaintest.Receipts)
	v.neverSays(15*time.Second, "invalid", a1.Message(0), api.LocalUnsafe)
	v.endpoints[n.A].Heal()
}
