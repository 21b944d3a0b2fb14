package rpc_test

import (
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/rpc/rpctest"
)

func TestStrictCallsRefuseAFieldBesideTheirParams(t *testing.T) {
	backend := new(rpctest.Backend)
	door := open(t, rpctest.NewServer(backend))
	for _, rest := range []string{`"params":[{}],"chainID":"901"`, `"params":[{"chainID":"901"}],"params":[{}]`} {
		reply := overHTTP(t, door.AdminURL, operator(t), `{"jsonrpc":"2.0","id":1,"method":"admin_halt",`+rest+`}`)
		if halts, _ := backend.Halts(t.Context()); !strings.Contains(reply, "-32602") || len(halts) > 0 {
			t.Errorf("%s got %s, and left %d halts", rest, reply, len(halts))
		}
	}
}
