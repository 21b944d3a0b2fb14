package stories

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/admintoken"
	"github.com/meridian-network/belay/client"
)

func TestAccess_AnOverheardRequestBringsBackNoRevokedKey(t *testing.T) {
	_, v := alone(t)
	v.status()
	const call = `{"jsonrpc":"2.0","id":1,"method":"admin_issueKey","params":[{"name":"sequencer"}]}`
	secret, err := client.ReadSecret(v.config.JWTSecretFile)
	must(t, err)
	claims := jwt.MapClaims{"iat": time.Now().Unix(), "body": admintoken.BodyClaim([]byte(call))}
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(secret[:])
	must(t, err)
	makesAKey := func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+v.config.Listen.Admin, strings.NewReader(call))
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		must(t, response.Body.Close())
		keys, err := v.admin.Keys(t.Context())
		must(t, err)
		return slices.ContainsFunc(keys, func(k api.Key) bool { return k.Revoked == nil })
	}
	if !makesAKey() {
		t.Fatal("the first request has made no key")
	}
	v.revokeKey("sequencer")
	if makesAKey() {
		t.Error("the repeated request has made a key")
	}
	for range 2 { // The client's own requests are alike too, and come within a second.
		_, err = v.admin.IssueKey(t.Context(), api.KeyRequest{Name: "sequencer"})
		must(t, err)
		v.revokeKey("sequencer")
	}
}
