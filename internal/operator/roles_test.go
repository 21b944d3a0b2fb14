package operator

import (
	"encoding/json"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
)

// withRole opens a front door that has every method and no cluster, and returns a client that has some role there.
func withRole(t *testing.T, role api.AdminRole) (*rpc.Server, *client.Admin) {
	server, secret := rpctest.NewServer(new(rpctest.Backend)), [32]byte{7}
	server.HandleOperations(new(Operator))
	server.SetCredentials(rpc.MainCredential(rpctest.Secret), rpc.Credential{Name: "ada", Role: role, Secret: secret})
	door := rpctest.Open(server)
	t.Cleanup(func() { door.Stop() })
	admin, err := client.NewAdmin([]string{door.AdminURL}, secret)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(admin.Close)
	return server, admin
}

func codeOf(err error) int {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.Code
	}
	return 0
}

func TestEachRoleMayCallOnlyItsOwnMethods(t *testing.T) {
	var want []string
	for k, more := range []string{"admins finalizedTime keys lostChains settings", "halt haltRoute setFailsafeEnabled", "resume setRoute setRebuildRecord"} {
		role := api.AdminRoles[k]
		server, admin := withRole(t, role)
		var got []string
		for method, adminOnly := range server.Methods() {
			// No method takes these parameters, so one that is let in does nothing.
			if adminOnly && codeOf(admin.Call(t.Context(), nil, method, 1, 2, 3)) != api.CodeUnauthorized {
				got = append(got, strings.TrimPrefix(method, "admin_"))
			}
		}
		want = append(want, strings.Fields(more)...)
		slices.Sort(want)
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("the role %s may call %v, want %v", role, got, want)
		}
		if err := admin.Backup(t.Context(), io.Discard); err == nil || !strings.Contains(err.Error(), "the role admin") {
			t.Errorf("a backup by the role %s gives %v", role, err)
		}
		err := admin.Call(t.Context(), nil, "admin_setFailsafeEnabled", false)
		if refused := codeOf(err) == api.CodeUnauthorized; refused != (role != api.RoleOperate) {
			t.Errorf("turning the failsafe off with the role %s gives %v", role, err)
		}
	}
}

func TestNoWrongParameterShowsAGoType(t *testing.T) {
	_, admin := withRole(t, api.RoleAdmin)
	goWords := regexp.MustCompile(`unmarshal|Go |\b(api|rpc|common|hexutil|message|json|strconv|uint256)\.|int\d|float`)
	for method, shapes := range map[string][]string{
		"belay_block": {`[_,"0x1"]`, `["1",_]`}, "belay_transaction": {`["1",_]`}, "belay_notices": {`[_]`},
		"belay_gate": {`["1",_]`}, "belay_undone": {`["0x1",_]`}, "belay_acts": {`[_]`}, "admin_skipVoters": {`[[_,1]]`},
		"admin_setFailsafeEnabled": {`[_]`}, "admin_resume": {`[_]`, `[{"halt":_}]`},
		"admin_voidBlock":            {`[{"chainID":_}]`, `[{"hash":_}]`, `[{"dryRun":_}]`},
		"supervisor_checkAccessList": {`[_,"safe",{}]`, `[[_],"safe",{}]`, `[[],_,{}]`, `[[],"safe",{"timestamp":_}]`},
		"belay_check": {
			`[_]`, `[{"wait":_}]`, `[{"minLevel":_}]`, `[{"messages":[_]}]`, `[{"messages":[{"payloadHash":_}]}]`,
			`[{"messages":[{"identifier":_}]}]`, `[{"messages":[{"identifier":{"origin":_}}]}]`,
			`[{"messages":[{"identifier":{"chainID":_}}]}]`,
		},
	} {
		for _, shape := range shapes {
			for _, value := range []string{`901`, `-1.5`, `"zz"`, `"0x0012"`, `[1]`, `{"a":1}`} {
				var raw []json.RawMessage
				_ = json.Unmarshal([]byte(strings.Replace(shape, "_", value, 1)), &raw)
				var params []any
				for _, param := range raw {
					params = append(params, param)
				}
				err := admin.Call(t.Context(), nil, method, params...)
				if codeOf(err) != api.CodeMalformed || goWords.MatchString(err.Error()) {
					t.Errorf("%s%s gives %v", method, raw, err)
				}
			}
		}
	}
	if err := admin.Call(t.Context(), nil, "belay_block", 901, "0x1"); !strings.Contains(err.Error(), "give a string") {
		t.Errorf("got %v", err)
	}
}
