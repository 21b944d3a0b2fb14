package main

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
)

func TestThePersonOnCallCanOnlyHaltAndSecretsRotateWithNoRestart(t *testing.T) {
	t.Parallel()
	path := newNetwork(t).shortFile(t)
	with := func(args string) []string { return append(strings.Fields(args), "--config", path) }
	copyOf := func(name string) string {
		secret, err := os.ReadFile(filepath.Join(filepath.Dir(path), name))
		must(t, err)
		file := filepath.Join(t.TempDir(), name)
		must(t, os.WriteFile(file, secret, 0o600))
		return " --jwt-secret " + file
	}
	served := background(t, with("serve")...)
	outcome{0, "ACT AT"}.eventuallyOf(t, with("acts")...)
	outcome{exitFailed, "want one of [read halt"}.of(t, with("admins add on-call --role halter")...)
	outcome{0, "has the role halt"}.of(t, with("admins add on-call --role halt")...)
	onCall, first := copyOf("admin-on-call.hex"), copyOf("jwt.hex")
	outcome{0, "on-call halt"}.eventuallyOf(t, with("admins"+onCall)...)

	halt := begin(t, with("halt --reason theft --by the-cfo"+onCall)...)
	outcome{exitFailed, "needs the role operate"}.of(t, with("resume "+halt.String()+onCall)...)
	outcome{0, "belay_"}.of(t, with("keys issue gateway --by ada --reason launch")...)
	outcome{0, `on-call "the-cfo" "theft" halt, giving halt ` + halt.String()}.of(t, with("acts"+onCall)...)
	outcome{0, `admin "ada" "launch" issueKey {"name":"gateway"}`}.of(t, with("acts --last 1")...)

	outcome{0, "has a new secret"}.of(t, with("admins rotate admin")...)
	outcome{0, "refuses on-call"}.of(t, with("admins remove on-call")...)
	for _, old := range []string{first, onCall} {
		outcome{exitFailed, "credentials refused"}.eventuallyOf(t, with("admins"+old)...)
	}
	outcome{0, "is lifted"}.of(t, with("resume "+halt.String())...)
	if said := served.said.String(); !strings.Contains(said, "method=admin_halt credential=on-call by=the-cfo reason=theft") {
		t.Errorf("the log lacks the halt:\n%s", said)
	}
}

func TestAddingACredentialSaysWhetherItsSecretIsNew(t *testing.T) {
	t.Parallel()
	c := newCluster(t, load(t, newNetwork(t).shortFile(t)).Network, 3)
	c.start(c.voters...)
	add := []string{"admins", "add", "on-call", "--role", "halt"}
	outcome{0, "All is well"}.eventuallyOf(t, c.at("v0", "status")...)
	outcome{0, "with a NEW secret"}.of(t, c.at("v0", add...)...)
	outcome{exitFailed, "has a credential on-call already"}.eventuallyOf(t, c.at("v1", add...)...)
	if !absent(c.file("v1", "admin-on-call.hex")) {
		t.Error("a secret that opens nothing is left")
	}

	secret, err := os.ReadFile(c.file("v0", "admin-on-call.hex"))
	must(t, err)
	must(t, os.WriteFile(c.file("v1", "admin-on-call.hex"), secret, 0o600))
	outcome{0, "with the secret that was already in"}.of(t, c.at("v1", add...)...)
}

func TestASecretThatWasRotatedDoesNotComeBackWithANewVoter(t *testing.T) {
	c := newCluster(t, load(t, newNetwork(t).shortFile(t)).Network, 1)
	first := filepath.Join(t.TempDir(), "first.hex")
	secret, err := os.ReadFile(c.file("v0", "jwt.hex"))
	must(t, errors.Join(err, os.WriteFile(first, secret, 0o600)))
	c.start("v0")
	outcome{0, "All is well"}.eventuallyOf(t, c.at("v0", "status")...)
	outcome{0, "has a new secret"}.of(t, c.at("v0", "admins", "rotate", "admin")...)
	outcome{0, "belay members add fresh"}.of(t, "init", "member", c.dir, "fresh", c.host, "--voter")
	c.start("fresh")
	outcome{0, "fresh is a voter"}.eventuallyOf(t, c.at("v0", "members", "add", "fresh")...)
	outcome{exitFailed, "credentials refused"}.of(t, c.at("fresh", "admins", "--jwt-secret", first)...)
	outcome{0, "admin admin"}.eventuallyOf(t, c.at("fresh", "admins")...)
}

// A rotation that took effect, and was interrupted before its reply, leaves its secret in a second file.
func TestARotationAfterAnInterruptedOneMakesANewSecret(t *testing.T) {
	c := newCluster(t, load(t, newNetwork(t).shortFile(t)).Network, 1)
	leaked := filepath.Join(t.TempDir(), "leaked.hex")
	secret, err := os.ReadFile(c.file("v0", "jwt.hex"))
	must(t, errors.Join(err, os.WriteFile(leaked, secret, 0o600), os.WriteFile(c.file("v0", "jwt.hex.new"), secret, 0o600)))
	c.start("v0")
	outcome{0, "All is well"}.eventuallyOf(t, c.at("v0", "status")...)
	outcome{0, "has a new secret"}.of(t, c.at("v0", "admins", "rotate", "admin")...)
	outcome{exitFailed, "credentials refused"}.of(t, c.at("v0", "admins", "--jwt-secret", leaked)...)
	outcome{0, "admin admin"}.of(t, c.at("v0", "admins")...)
}

func TestAWrongKeyShowsInTheReplyAndTheMetrics(t *testing.T) {
	t.Parallel()
	path := newNetwork(t).shortFile(t)
	background(t, "serve", "--config", path)
	outcome{0, " NAME ROLE PEER APPLIED STATE VERSION"}.eventuallyOf(t, "members", "--config", path)
	listen := load(t, path).Listen
	for address, flagged := range map[string]string{listen.RPC: "true", listen.Admin: ""} {
		call := strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"belay_node"}`)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address, call)
		must(t, err)
		request.Header.Set("Authorization", "Bearer belay_WRONG")
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		if response.Body.Close(); response.Header.Get(api.WrongKeyHeader) != flagged {
			t.Errorf("the reply has %v", response.Header)
		}
	}
	wantMetrics(t, path,
		`belay_wrong_credentials_total{listener="public"} 1`, `belay_wrong_credentials_total{listener="admin"} 1`)
}

func TestAReaderWithNoAdminSecretIsNotMadeAVoter(t *testing.T) {
	c := newCluster(t, load(t, newNetwork(t).shortFile(t)).Network, 1)
	outcome{0, "belay serve"}.of(t, "init", "member", c.dir, "reader", c.host)
	c.start("v0", "reader")
	outcome{exitFailed, "reader has no admin secret"}.eventuallyOf(t, c.at("v0", "members", "add", "reader")...)
}

// Earlier releases made a cluster's takeover secret from its admin secret.
func TestAnAdminSecretThatIsAlsoTheTakeoverSecretIsNotRotated(t *testing.T) {
	t.Parallel()
	path := newNetwork(t).shortFile(t)
	cfg := load(t, path)
	for _, file := range []string{cfg.JWTSecretFile, cfg.TakeoverSecretFile} {
		must(t, os.WriteFile(file, []byte(strings.Repeat("5e", 32)), 0o600))
	}
	validator := launch(t, "serve", "--config", path)
	outcome{exitFailed, "takeover secret"}.eventuallyOf(t, "admins", "rotate", "admin", "--config", path)
	must(t, validator.Process.Signal(os.Interrupt))
	validator.wait()
	outcome{0, "replace the takeover secret"}.of(t, "doctor", "--config", path)
	must(t, os.WriteFile(cfg.TakeoverSecretFile, []byte(strings.Repeat("7a", 32)), 0o600))
	background(t, "serve", "--config", path)
	outcome{0, "has a new secret"}.eventuallyOf(t, "admins", "rotate", "admin", "--config", path)
}
