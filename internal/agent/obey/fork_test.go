package obey

import (
	"encoding/json"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/optest"
)

// answers changes a server's replies to one method, and fails the test at any call that changes something.
func (r *rig) answers(server *optest.Server, method string, change func(any) any) {
	r.forbidChanges()
	server.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if changesSomething(c.Method) {
			r.t.Errorf("the agent called %s", c.Method)
		}
		result, err := next(c)
		if c.Method == method {
			result = change(result)
		}
		return result, err
	})
}

func TestAnUnknownForkStopsNothing(t *testing.T) {
	r := newRig(t)
	r.answers(r.execution.Server, "eth_getBlockByHash", func(result any) any {
		fields := asObject(t, result.(*types.Header))
		fields["nextForksRoot"], fields["requestsHash"] = common.Hash{1}, nil // The hash covers a field with a new name.
		return fields
	})
	r.heldUpBy("a fork that this agent does not know")
}

func TestANodeThatLacksItsForksMethodsStopsNothing(t *testing.T) {
	r := newRig(t)
	r.answers(r.execution.Server, "engine_exchangeCapabilities", func(any) any {
		return []string{"engine_forkchoiceUpdatedV3", "engine_newPayloadV9"}
	})
	r.heldUpBy("does not serve engine_newPayloadV4")
}

func TestAForkThatOnlyTheNodeShowsLeavesTheChainRunning(t *testing.T) {
	for _, method := range []string{"engine_getPayloadV5", "engine_newPayloadV4"} {
		r := newRig(t)
		r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
			if c.Method == method {
				return nil, &api.Error{Code: -38005, Message: "Unsupported fork"}
			}
			return next(c)
		})
		r.heldUpBy("a fork that this agent does not know")
		r.passes()
		r.execution.Intercept(nil)
		r.wantRunningOn(r.oldHead.Block())
	}
}

func asObject(t *testing.T, value any) (fields map[string]any) {
	text, err := json.Marshal(value)
	must(t, err)
	must(t, json.Unmarshal(text, &fields))
	return fields
}
