package holdback

import (
	"testing"

	"github.com/meridian-network/belay/test/known"
)

func TestABlockThatTheBatcherGotElsewhereIsNotCalledUnsent(t *testing.T) {
	if known.BugAlone(t, "false-sole-source", `is unsent: true`) {
		return
	}
	r := newRig(t)
	block := r.build(2)[1]
	r.url = r.config.Node
	(&opBatcher{rig: r}).wantThrough(block)
	r.wantUnsent(false, block)
}
