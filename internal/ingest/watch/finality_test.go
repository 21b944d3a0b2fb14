package watch

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/verdict"
)

func TestANodesWordOnFinalityDoesNotOutlastItsSilence(t *testing.T) {
	p, asked := new(poller), time.Unix(1, 0)
	p.finalized.Store(&finalTag{asked: asked})
	if p.freshTag(asked.Add(finalityPace)) == nil {
		t.Error("a tag lapses before the next is due")
	}
	if p.freshTag(asked.Add(verdict.MaxLag)) != nil {
		t.Error("a tag still counts after a second")
	}
}
