//go:build crashpoints

package stories

import (
	"strings"

	"github.com/meridian-network/belay/internal/base/crashpoint"
)

const mismatchAlarm = "two readings of a block differ"

func flipAt(place string) string { return crashpoint.FlipVariable + "=" + place }

// raisesAlarmAbout waits until the validator has found that two readings differ. A block must not become invalid meanwhile.
func (v *node) raisesAlarmAbout(b *block) {
	v.t.Helper()
	waitFor(v.t, "an alarm", func() bool {
		v.outlasts(lookPace, b)
		return strings.Contains(v.said.String(), mismatchAlarm)
	})
}
