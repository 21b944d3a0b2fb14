package obey

import (
	"encoding/json"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/test/optest"
)

// After a crash go-ethereum is on an earlier head, and still serves its old blocks by number until new ones reach them.
func TestAnOrderForABlockThatACrashedNodeHasLeftUndoesNoNewOne(t *testing.T) {
	r := newRig(t)
	r.execution.FallBack(0)
	must(t, r.rollup.MoveTo(r.execution.Head().Block()))
	_, err := r.rollup.Seal(999)
	must(t, err)
	fresh := r.execution.Head().Block()
	r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		asked := optest.Param[rpc.BlockNumber](c, 0)
		if c.Method == "eth_getBlockByNumber" && asked == 2 && r.execution.Head().Number < 2 {
			c.Method = "eth_getBlockByHash"
			c.Params[0], _ = json.Marshal(r.invalid.Hash)
		}
		return next(c)
	})
	r.passes()
	r.wantRunningOn(fresh)
}
