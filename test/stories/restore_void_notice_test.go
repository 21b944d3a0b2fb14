package stories

import (
	"testing"

	"github.com/meridian-network/belay/api"
)

// B1 was posted after the backup, and fell. The restore voids it, and that gives a notice like any other.
func TestTheNoticeOfABlockThatARestoreVoidsHasATimeAndNamesTheBlock(t *testing.T) {
	n, v := alone(t)
	restore := v.backUp()
	a1, b1 := n.pair()
	n.S.Add(post(b1))
	v.shows("cross-unsafe", b1)
	replace(a1)
	v.shows("invalid", b1)
	rebuilt := replace(b1)
	n.S.Finalize(n.S.Add(post(rebuilt)))
	v.shows("finalized", rebuilt)

	restore(b1)
	var notices []api.Notice
	waitFor(t, "the void's notice", func() bool {
		notices, _ = v.client.Notices(t.Context(), uint64(v.status().OldestNotice)-1)
		return len(notices) > 0
	})
	if notices[0].Time.IsZero() {
		t.Errorf("the notice has no time: %+v", notices[0])
	}
	if notices[0].Fault.Block != b1.Block {
		t.Errorf("the notice blames %v, and not %v", notices[0].Fault.Block, b1.Block)
	}
}
