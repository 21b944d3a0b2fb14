package verdict

import (
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

// Before the fourth rules are active, the agreed activation stays as it was added, however the nodes' differs.
func TestANodeBearsOutAnActivationWhereBothTimesSayTheSame(t *testing.T) {
	for _, c := range []struct {
		agreed, given, reached, timestamp uint64
		want                              bool
	}{
		{500, 500, 400, 400, true},
		{500, 500, 400, 401, false},
		{500, 500, 500, 9000, true},
		{500, 600, 700, 499, true},
		{500, 600, 700, 500, false},
		{0, 600, 700, 600 + ActivationSpanSeconds - 1, false},
		{0, 600, 700, 600 + ActivationSpanSeconds, true},
		{0, 600, 400, 9000, false},
		{600, 0, 700, 599, false},
		{500, safety.Undated, 400, 300, false},
	} {
		r := ForkReading{Time: c.given, Reached: c.reached, Asked: epoch}
		if got := r.bearsOut(c.agreed, c.timestamp); got != c.want {
			t.Errorf("%+v gave %t", c, got)
		}
	}
}
