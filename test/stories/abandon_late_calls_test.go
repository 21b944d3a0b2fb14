package stories

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/testnet"
)

// behindARepeatingProxy returns an operator whose calls pass through a proxy. repeat sends the oldest call of a method again.
func (v *node) behindARepeatingProxy(method string) (admin *client.Admin, repeat func()) {
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: v.config.Listen.Admin})
	copies := make(chan *http.Request, 1)
	front := testnet.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if bytes.Contains(body, []byte(method)) {
			again := r.Clone(v.t.Context())
			again.Body = io.NopCloser(bytes.NewReader(body))
			copies <- again
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		forward.ServeHTTP(w, r)
	}))
	v.t.Cleanup(front.Close)
	secret, err := client.ReadSecret(v.config.JWTSecretFile)
	must(v.t, err)
	admin, err = newAdmin([]string{front.URL}, secret)
	must(v.t, err)
	v.t.Cleanup(admin.Close)
	return admin, func() { forward.ServeHTTP(httptest.NewRecorder(), <-copies) }
}

func TestAbandon_ALateCopyOfAnAbandonDoesNotUndoItsReadmit(t *testing.T) {
	n, v := alone(t)
	v.shows("cross-unsafe", n.A.Add(hello))
	admin, repeat := v.behindARepeatingProxy("admin_abandonChain")
	_, err := admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "a drill", Force: true})
	must(t, err)
	must(t, v.admin.ReadmitChain(t.Context(), api.ReadmitRequest{ChainID: n.A.ID}))
	if repeat(); v.status().Chains[0].Abandoned {
		t.Error("the chain is abandoned again")
	}
}

func TestAbandon_ALateCopyOfAReadmitEndsNoLaterAbandon(t *testing.T) {
	n, v := alone(t)
	v.shows("cross-unsafe", n.A.Add(hello))
	admin, repeat := v.behindARepeatingProxy("admin_readmitChain")
	abandon := func() {
		_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "a story", Force: true})
		must(t, err)
	}
	abandon()
	must(t, admin.ReadmitChain(t.Context(), api.ReadmitRequest{ChainID: n.A.ID}))
	abandon()
	if repeat(); !v.status().Chains[0].Abandoned {
		t.Error("the later abandon has ended")
	}
}
