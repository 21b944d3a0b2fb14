package holdback

import (
	"testing"

	"github.com/meridian-network/belay/test/known"
)

func TestARivalIsHeldJustAfterARestart(t *testing.T) {
	if known.BugAlone(t, "hold-lapses", `the batcher gets a new rival at once`) {
		return
	}
	r := newRig(t)
	sent := r.build(2)[1]
	r.pass(hold)
	(&opBatcher{rig: r}).wantThrough(sent)
	r.stop()
	r.start()
	if rival := r.move(sent.Parent.Child()); r.load(rival.Number) == rival.Hash {
		t.Error("the batcher gets a new rival at once")
	}
}

func TestARivalIsHeldThoughNoBlockHasLastedForAMinute(t *testing.T) {
	if known.BugAlone(t, "hold-lapses", `the batcher gets a new rival at once`) {
		return
	}
	r := newRig(t)
	base := r.chain.Head()
	for range 4 * openAfter / hold {
		if rival := r.move(base.Child()); r.load(rival.Number) == rival.Hash {
			t.Fatal("the batcher gets a new rival at once")
		}
		r.pass(hold / 2)
	}
}
