package seal

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/test/optest"
)

func TestASequencerThatARebuildBarsCanOnlyDerive(t *testing.T) {
	r := newRig(t, time.Hour)
	r.guard.MayChoose = func(_ common.Hash, builds bool) error {
		if builds {
			return errors.New("another sequencer is active")
		}
		return nil
	}
	if _, err := r.sequencer.Seal(100); err == nil || r.execution.Head().Number > 0 {
		t.Errorf("it has sealed, with the error %v", err)
	}
	choice := engine.Forkchoice{Head: r.execution.Head().Hash}
	must(t, optest.Dial(t, r.url).Call(nil, "engine_forkchoiceUpdatedV3", choice, optest.Attributes{NoTxPool: true}))
}
