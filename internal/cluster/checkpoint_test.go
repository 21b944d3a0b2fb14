package cluster

import "testing"

func TestWhenACheckpointIsDue(t *testing.T) {
	const mb = 1 << 20
	stalled := saved{appliedBytes: 5000 * mb, bytes: 1000 * mb, blocks: 1_000_000}
	for _, c := range []struct {
		name          string
		last          saved
		grown, blocks int64
		due           bool
	}{
		{"the first, early", saved{}, mb - 1, 10, false},
		{"the first", saved{}, mb, 10, true},
		{"in a stall, early", stalled, 1999 * mb, 2_000_000, false},
		{"in a stall", stalled, 2000 * mb, 2_000_000, true},
		{"finality has returned, early", stalled, mb, 1000, false},
		{"finality has returned", stalled, 2 * mb, 1000, true},
	} {
		if got := c.last.outgrown(c.last.appliedBytes+c.grown, c.blocks); got != c.due {
			t.Errorf("%s: due is %v", c.name, got)
		}
	}
}
