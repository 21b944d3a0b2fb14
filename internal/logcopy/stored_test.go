package logcopy

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

func TestAStoreThatTakesItsFirstTailIsNotDown(t *testing.T) {
	if known.Bug(t, "store-misjudged-at-a-start", `still counts as down`) {
		return
	}
	var w Writer
	for _, ago := range []time.Duration{9 * time.Second, 2 * time.Second} {
		w.renewed.note(time.Now().Add(-ago), syscall.ECONNREFUSED)
	}
	if w.tailed.note(time.Now(), nil); w.storeIsDown() {
		t.Error("it still counts as down, so a halt would be acknowledged unstored")
	}
}

func TestAStoreThatLeavesItsFirstWholeLogUnansweredIsDown(t *testing.T) {
	if known.Bug(t, "store-misjudged-at-a-start", `does not count as down`) {
		return
	}
	var w Writer
	if w.renewed.note(time.Now().Add(-requestTimeout), context.DeadlineExceeded); !w.storeIsDown() {
		t.Error("it does not count as down, so a halt's reply would wait")
	}
}
