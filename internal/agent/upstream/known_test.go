package upstream

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/meridian-network/belay/test/known"
)

func TestAProxysPageShowsNoKey(t *testing.T) {
	if known.Bug(t, "key-in-agents-trouble", `the error shows the key`) {
		return
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, "could not handle POST "+r.URL.Path, http.StatusBadGateway)
	}))
	defer proxy.Close()
	if err := New(proxy.URL+"/v2/s3cr3tK3y0123").Ask(t.Context(), nil, "eth_chainId"); strings.Contains(err.Error(), "s3cr3t") {
		t.Errorf("the error shows the key: %v", err)
	}
}
