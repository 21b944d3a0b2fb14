package check

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

func (e *Event) hasHappened() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.happened
}

func TestNobodysHeldChecksLengthenASequencersPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w pauses
		var public *Event
		for range 50_000 {
			public = w.join(common.Hash{}, nil)
		}
		sequencers := w.join(common.Hash{1}, nil)
		time.Sleep(minPause)
		if synctest.Wait(); !sequencers.hasHappened() || public.hasHappened() {
			t.Error("the pauses do not go by each one's own checks")
		}
		time.Sleep(50_000 * pausePerCheck)
		if synctest.Wait(); !public.hasHappened() || len(w.current) > 0 {
			t.Error("the public's pause does not end")
		}
	})
}
