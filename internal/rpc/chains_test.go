package rpc_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

func TestCallsTakeAChainsNameInPlaceOfItsID(t *testing.T) {
	var names []api.ChainName
	for k, name := range []string{"", "alpha", "beta", "twin", "twin", "0xFour"} {
		names = append(names, api.ChainName{ChainID: message.ChainIDFromUint64(900 + uint64(k)), Name: name})
	}
	backend := new(rpctest.Backend)
	options := rpc.Options{JWTSecret: rpctest.Secret, ChainNames: func() []api.ChainName { return names }}
	door := open(t, rpc.New(backend, options))
	ask := func(method, params, chain string) string {
		const call = `{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`
		return overHTTP(t, door.AdminURL, operator(t), fmt.Sprintf(call, method, fmt.Sprintf(params, chain)))
	}
	for method, params := range map[string]string{
		"belay_block": `%q,"0x5f"`, "belay_exposure": `%q,"0x5f"`, "belay_gate": `%q`, "belay_routes": `{"from":%q}`,
	} {
		got, want := ask(method, params, "Alpha"), ask(method, params, "901")
		if got != want || !strings.Contains(got, `"result"`) {
			t.Errorf("%s gives %s by name, and %s by ID", method, got, want)
		}
	}
	if got, want := ask("belay_gate", `%q`, "0xFour"), ask("belay_gate", `%q`, "905"); got != want {
		t.Errorf("a name that begins like a number gives %s, and its ID %s", got, want)
	}
	for name, why := range map[string]string{"gamma": "901 (alpha)", "": "nor the name", "twin": "give an ID"} {
		reply := ask("admin_halt", `{"chainID":%q}`, name)
		if !strings.Contains(reply, "-32602") || !strings.Contains(reply, why) {
			t.Errorf("a halt of %q gets %s", name, reply)
		}
	}
	ask("admin_halt", `{"chainID":%q}`, "alpha")
	if halts, _ := backend.Halts(t.Context()); len(halts) != 1 || halts[0].ChainID != names[1].ChainID {
		t.Errorf("the halts are %+v", halts)
	}
}
