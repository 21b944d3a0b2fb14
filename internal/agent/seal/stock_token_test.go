package seal

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/test/optest"
)

// A stock client of the Engine API signs a token for each call, and dates it in whole seconds. So most of these calls
// undo a head with a token of that head's own second.
func TestAStockCallerMayUndoItsOwnHeadAtOnce(t *testing.T) {
	r := newRig(t, time.Hour)
	genesis := r.execution.Head().Block()
	one, rival := r.sealDirectly(genesis), r.sealDirectly(genesis)
	r.execution.FallBack(0)
	stock := optest.Dial(t, r.url, engine.Authenticate([32]byte{1}))
	for range 20 {
		for _, head := range []api.Block{one, rival} {
			must(t, stock.Call(nil, "engine_forkchoiceUpdatedV3", engine.Forkchoice{Head: head.Hash}, nil))
			r.wantHead(head)
		}
	}
}
