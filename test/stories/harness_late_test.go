package stories

import (
	"fmt"
	"testing"
	"time"
)

// These serve the marked stories of what comes late.

// recoveryTime is what the promise allows after a fault's end.
const recoveryTime = 20 * time.Second

// comesInTime demands something within a limit. If that passes, it brings about what Belay is known to wait for, and
// says LATE only if that ends the wait. So a story that is stuck for another reason does not fit its mark.
func comesInTime(t testing.TB, limit time.Duration, what string, done func() bool, awaited string, bring func()) {
	t.Helper()
	for began := time.Now(); time.Since(began) < limit; time.Sleep(5 * lookPace) {
		if done() {
			return
		}
	}
	bring()
	waitFor(t, "what was late", done)
	t.Errorf("LATE: %s only after %s, and not within %v", what, awaited, limit)
}

// showsInTime is that for a block's standing.
func (v *node) showsInTime(limit time.Duration, want string, b *block, awaited string, bring func()) {
	v.t.Helper()
	comesInTime(v.t, limit, fmt.Sprintf("%v is %s", b, want), func() bool { return v.standing(b) == want }, awaited, bring)
}
