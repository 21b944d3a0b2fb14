package obey

import (
	"testing"

	"github.com/meridian-network/belay/test/known"
)

func TestAChainLeavesAnInvalidBlockThatIsPosted(t *testing.T) {
	if known.Bug(t, "posted-and-invalid", `the chain stays on its invalid block`) {
		return
	}
	r := newRig(t)
	must(t, r.rollup.Derive(r.invalid.Block()))
	if r.passes(); r.execution.Head().Hash == r.oldHead.Hash {
		t.Error("the chain stays on its invalid block")
	}
}
