package client_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
)

func TestAnOverheardAdminTokenServesForNoOtherRequest(t *testing.T) {
	type overheard struct{ token, body string }
	heard := make(chan overheard, 1)
	listener := serveEach(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		heard <- overheard{r.Header.Get("Authorization"), string(body)}
		_, _ = io.WriteString(w, `{"result": []}`)
	})
	admin, err := client.NewAdmin(listener, rpctest.Secret)
	if err != nil {
		t.Fatal(err)
	}
	defer admin.Close()
	if err := admin.Call(t.Context(), new([]api.Halt), "belay_halts"); err != nil {
		t.Fatal(err)
	}
	sent, door := <-heard, startCluster(t, 1).validators[0].AdminURL
	for _, c := range []struct {
		method, path, body, upgrade string
		want                        int
	}{
		{http.MethodPost, "/", sent.body, "", http.StatusOK},
		{http.MethodPost, "/", `{"jsonrpc": "2.0", "id": 1, "method": "admin_resume", "params": [{"number": "0x1"}]}`, "", http.StatusUnauthorized},
		{http.MethodGet, "/backup", "", "", http.StatusUnauthorized},
		{http.MethodGet, "/", "", "websocket", http.StatusUnauthorized},
	} {
		request, err := http.NewRequestWithContext(t.Context(), c.method, door+c.path, strings.NewReader(c.body))
		if err != nil {
			t.Fatal(err)
		}
		request.Header, request.Close = http.Header{"Authorization": {sent.token}, "Upgrade": {c.upgrade}}, true
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if reply.Body.Close(); reply.StatusCode != c.want {
			t.Errorf("%+v got status %d", c, reply.StatusCode)
		}
	}
}
