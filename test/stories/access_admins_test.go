package stories

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
)

var onCallSecret = config.Secret(strings.Repeat("0c", 32))

func withOnCall(v *node) {
	v.config.Admins = []config.Admin{{Name: "on-call", Role: api.RoleHalt, Secret: onCallSecret}}
}

func (v *node) adminWith(secret config.Secret) *client.Admin {
	admin, err := newAdmin([]string{"http://" + v.config.Listen.Admin}, secret.Bytes())
	must(v.t, err)
	v.t.Cleanup(admin.Close)
	return admin
}

// acts returns the newest of them, oldest first.
func (v *node) acts() (acts []api.RecordedAct) {
	waitFor(v.t, "the record of acts", func() bool {
		var err error
		acts, err = v.admin.Acts(v.t.Context(), 0)
		return err == nil
	})
	slices.Reverse(acts)
	return acts
}

func (v *node) warnsOf(kind api.TroubleKind) {
	v.t.Helper()
	waitFor(v.t, "the trouble "+string(kind), func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool { return t.Kind == kind })
	})
}

func TestAccess_EachActIsRecordedWithItsCredentialAndOutlastsCrashesAndARestore(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	withOnCall(voters[0])
	withOnCall(voters[1])
	start(voters...)
	halt, err := voters[0].adminWith(onCallSecret).Halt(t.Context(), api.HaltRequest{By: "the-cfo", Reason: "a theft"})
	must(t, err)
	begun := voters[1].status().Halt
	if begun.By != "on-call (the-cfo)" {
		t.Errorf("the halt is by %q", begun.By)
	}
	voters[1].resume(api.ResumeRequest{Halt: begun.Number, Reason: "mended"})
	waitFor(t, "a revocation", func() bool {
		return voters[2].admin.Call(t.Context(), nil, "admin_revokeMember", "thief", api.Attribution{Reason: "stolen"}) == nil
	})
	killAll(voters...)
	start(voters...)
	backup, heir := filepath.Join(t.TempDir(), "backup"), n.elsewhere()
	voters[0].saveBackup(backup)
	killAll(voters...)
	heir.takeOver(backup)

	var got []string
	for _, a := range heir.start().acts() {
		if !a.Unfinished {
			got = append(got, fmt.Sprint([]string{a.Method, a.Credential, a.By, a.Reason, a.Detail, a.Validator}, uint64(a.Halt)))
		}
	}
	want := []string{
		fmt.Sprint("[admin_halt on-call the-cfo a theft  validator-0] ", halt),
		fmt.Sprintf(`[admin_resume admin  mended {"halt":"%#x"} validator-1] 0`, halt),
		`[admin_revokeMember admin  stolen "thief" validator-2] 0`,
		"[restore  a story   validator-0] 0",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
	waitFor(t, "the public's view of them", func() bool {
		public, err := heir.client.Acts(t.Context(), 0)
		if text := fmt.Sprint(public); strings.Contains(text, "stolen") || strings.Contains(text, "thief") {
			t.Fatalf("the public sees %s", text)
		}
		return err == nil && len(public) >= len(want)
	})
}

func TestAccess_ACredentialThatIsRemovedLosesItsOpenWebSocketToo(t *testing.T) {
	_, v := alone(t, withOnCall)
	socket := v.adminSocket(onCallSecret)
	isLetIn := func() bool {
		_ = socket.Write(t.Context(), websocket.MessageText, []byte(`{"jsonrpc":"2.0","id":1,"method":"admin_admins"}`))
		_, reply, _ := socket.Read(t.Context()) // There is none once the socket has been closed.
		return strings.Contains(string(reply), `"result"`)
	}

	// An edit that does not load removes nobody, and the operator must learn that.
	must(t, os.WriteFile(v.configPath, []byte("admins: ["), 0o600))
	v.warnsOf(api.TroubleConfigIgnored)
	if !isLetIn() {
		t.Fatal("the credential is refused")
	}
	v.config.Admins[0] = config.Admin{Name: "on-call", Role: api.RoleHalt, SecretFile: "deleted.hex"}
	v.writeConfig()
	waitFor(t, "the credential to be refused", func() bool { return !isLetIn() })
	v.warnsOf(api.TroubleCredential)
}

func TestAccess_ACredentialThatCannotResumeCannotPileUpHalts(t *testing.T) {
	_, v := alone(t, withOnCall)
	onCall := v.adminWith(onCallSecret)
	halt := func(key int) error {
		_, err := onCall.Halt(t.Context(), api.HaltRequest{Key: strconv.Itoa(key), After: new(hexutil.Uint64)})
		return err
	}
	for key := range 128 {
		must(t, halt(key))
	}
	wantCode(t, halt(128), api.CodeRefused)
	must(t, halt(127))
	v.halt("by another")
}

func TestAccess_AVoterThatHasYetToLearnTheKeysCallsNoneWrong(t *testing.T) {
	v := newNetwork(t).found(3)[0]
	v.launch()
	waitFor(t, "an answer", func() bool {
		call := strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"belay_node"}`)
		response, err := http.Post("http://gateway:belay_KEY@"+v.config.Listen.RPC, "application/json", call)
		if err != nil {
			return false
		}
		if response.Header.Get(api.WrongKeyHeader) != "" {
			t.Error("it calls the key wrong")
		}
		return response.Body.Close() == nil
	})
}
