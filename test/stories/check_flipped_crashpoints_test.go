//go:build crashpoints

package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// A bit flips as A1's log is hashed, and the second reading is slow.
func TestCheck_ASpoiledFingerprintMakesNoRealLogInvalid(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0").start(flipAt("log-hash:1"))
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	v.endpoints[n.A].Hold(chaintest.Receipts)
	v.neverSays(15*time.Second, "invalid", a1.Message(0), api.LocalUnsafe)
	v.endpoints[n.A].Heal()
	v.logs(mismatchAlarm)
}

// The first voter spoils one hashing of every block, so the others must read its blocks.
func TestCheck_AValidatorThatSpoilsEveryBlockMakesNoRealLogInvalid(t *testing.T) {
	n, faulty, _ := withFaultyVoter(t, "log-hash")
	waitFor(t, "an alarm", func() bool {
		b := n.A.Add(hello)
		faulty.shows("cross-unsafe", b)
		faulty.neverSays(lookPace, "invalid", b.Message(0), api.LocalUnsafe)
		return strings.Contains(faulty.said.String(), mismatchAlarm)
	})
}

// A1 is below the anchor, so only the index has its timestamp. A bit of that flips at every reading.
func TestCheck_ASpoiledTimestampMakesNoRealLogInvalid(t *testing.T) {
	n := newNetwork(t)
	a1 := n.A.Add(hello)
	n.A.Add(hello)
	v := n.configure("validator-0").start(flipAt("timestamp"))
	v.neverSays(3*time.Second, "invalid", a1.Message(0), api.LocalUnsafe)
}

// The only voter hears no other validator, and errs in the same way at every hashing of the log.
func TestCheck_AFingerprintThatIsSpoiledTwiceAlikeMakesNoRealLogInvalid(t *testing.T) {
	if known.Bug(t, "spoiled-fingerprint", `WRONG: log 0 .* is invalid`) {
		return
	}
	n := newNetwork(t)
	v := n.configure("validator-0").start(flipAt("log-hash"))
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	v.neverSays(15*time.Second, "invalid", a1.Message(0), api.LocalUnsafe)
}
