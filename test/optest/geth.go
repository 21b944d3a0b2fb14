package optest

import (
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
)

// ServeBeforeGeth gives an unmodified go-ethereum node the two things that it lacks of op-reth: a [Pool], and the
// attributes transactions and noTxPool. go-ethereum builds, executes and keeps every block. Other calls pass through.
func ServeBeforeGeth(t testing.TB, engine, node *rpc.Client, pool *Pool) *Server {
	var count atomic.Uint64
	var built sync.Map
	return Serve(t, func(c Call) (any, error) {
		var result json.RawMessage
		switch attributes := Param[*Attributes](c, 1); {
		case c.Method == "engine_getPayloadV4" || c.Method == "engine_getPayloadV5":
			envelope, _ := built.Load(Param[string](c, 0))
			return envelope, nil
		case c.Method == "engine_forkchoiceUpdatedV3" && attributes != nil:
			choice, id := Param[forkchoice](c, 0), fmt.Sprintf("0x%016x", count.Add(1))
			if err := engine.Call(nil, c.Method, choice, nil); err != nil {
				return nil, err
			}
			transactions := append([]hexutil.Bytes{}, attributes.with(pool.Pending)...)
			err := node.Call(&result, "testing_buildBlockV1", choice.Head, attributes, transactions, nil)
			built.Store(id, result)
			return map[string]any{"payloadStatus": valid, "payloadId": id}, err
		}
		var params []any
		for _, param := range c.Params {
			params = append(params, param)
		}
		err := engine.Call(&result, c.Method, params...)
		return result, err
	})
}
