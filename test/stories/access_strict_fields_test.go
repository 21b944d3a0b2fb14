package stories

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
)

func TestAccess_StrictCallsRefuseAFieldThatTheyWouldIgnoreAndDoNothing(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	sequencer := v.sequencerOf(n.A)
	fill := strings.NewReplacer("$A", `"`+n.A.ID.String()+`"`, "$B", `"`+n.B.ID.String()+`"`,
		"$hash", `"`+a1.Hash.Hex()+`"`, "$block", `"number":"0x1","hash":"`+a1.Hash.Hex()+`"`)
	for _, c := range []struct{ method, params, want string }{
		{"admin_voidBlock", `{"chainID":$A,"hash":$hash,"reason":"x","dry_run":true}`, `unknown field "dry_run"`},
		{"admin_voidBlock", `{"chainID":$A,"hash":$hash,"dryRun":true,"dryRun":false}`, `dryRun" is given twice`},
		{"admin_voidBlock", `{"chainID":$A,"hash":$hash,"dryRun":"yes"}`, `"dryRun": the value has the wrong type`},
		{"admin_voidBlock", `{"chainID":$A,"hash":$hash},{"dryRun":true}`, "the method takes 1"},
		{"admin_halt", `{"reason":"x","chain":$A}`, `unknown field "chain"`},
		{"admin_halt", `{"reason":"x","chainId":$A}`, `unknown field "chainId"`},
		{"admin_halt", `{"reason":"x","chainID":"0"}`, "no chain has the ID 0"},
		{"admin_halt", `{"reason":"x","source":$A,"to":$B}`, `unknown field "source"`},
		{"admin_halt", `{"reason":"x","chainID":$A,"to":$B}`, "not both"},
		{"admin_halt", `{"reason":"x","from":"0"}`, "no chain has the ID 0"},
		{"admin_setRoute", `{"from":$A,"too":$B,"minLevel":"finalized"}`, `unknown field "too"`},
		{"admin_setRoute", `{"from":$A,"minLevel":"safe"}`, "unknown level"},
		{"admin_setRoute", `{"from":$A}`, "needs a minLevel"},
		{"admin_halt", `{"reason":"x","dryRun":true}`, `unknown field "dryRun"`},
		{"admin_setFailsafeEnabled", `true,$A`, "the method takes 1"},
		{"admin_resume", `{"halt":"0x1","chainID":$A}`, `unknown field "chainID"`},
		{"admin_abandonChain", `{"chainID":$A,"force":true,"preview":true}`, `unknown field "preview"`},
		{"admin_readmitChain", `{"chainID":$A,"dryRun":true}`, `unknown field "dryRun"`},
		{"admin_confirmChains", `{"dryRun":true}`, `unknown field "dryRun"`},
		{"admin_addVoter", `{"name":"x","replace":"y"}`, `unknown field "replace"`},
		{"admin_addChain", `{"chainID":"7","anchor":{$block,"timestamp":"0x1"}}`, `unknown field "anchor/timestamp"`},
		{"admin_issueKey", `{"name":"x","hash":$hash}`, `unknown field "hash"`},
		{"admin_revokeKey", `{"name":"sequencer-A","chainID":$B}`, `unknown field "chainID"`},
		{"belay_announceRewind", `$A,{$block},{$block},{"number":"0x1","sent":true}`, `unknown field "sent"`},
		{"belay_announceRewind", `$A,{$block},{$block},{"unsent":true}`, "number"},
		{"belay_announceRewind", `$A,{$block},{"number":"0x2"},{"number":"0x1"}`, "needs a number and a hash"},
		{"belay_declareLinks", `$A,{"block":{$block},"links":[{"chain":$B,"block":{$block}}]}`, `"links/0/chain"`},
	} {
		var texts []json.RawMessage
		must(t, json.Unmarshal([]byte("["+fill.Replace(c.params)+"]"), &texts))
		var params []any
		for _, text := range texts {
			params = append(params, text)
		}
		call := sequencer.Call
		if strings.HasPrefix(c.method, "admin_") {
			call = v.admin.Call
		}
		err := call(t.Context(), nil, c.method, params...)
		refusal, ok := errors.AsType[*api.Error](err)
		if !ok || refusal.Code != api.CodeMalformed || !strings.Contains(refusal.Message, c.want) {
			t.Errorf("%s(%s) gave %v", c.method, c.params, err)
		}
	}
	gate, err := sequencer.Gate(t.Context(), n.A.ID)
	if err != nil || gate.Notice != 0 || len(gate.Halts) > 0 || gate.LastAnnouncement != 0 {
		t.Errorf("afterwards the gate is %+v, %v", gate, err)
	}
	if keys, err := v.admin.Keys(t.Context()); err != nil || len(keys) != 1 || keys[0].Revoked != nil {
		t.Errorf("afterwards the keys are %+v, %v", keys, err)
	}
	must(t, v.admin.RevokeKey(t.Context(), api.KeyRequest{Name: "sequencer-A", ChainID: n.A.ID}))
}
