package upstream

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/optest"
)

func TestAProxysPageShowsNoKey(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, "could not handle POST "+r.URL.Path, http.StatusBadGateway)
	}))
	defer proxy.Close()
	if err := New(proxy.URL+"/v2/s3cr3tK3y0123").Ask(t.Context(), nil, "eth_chainId"); strings.Contains(err.Error(), "s3cr3t") {
		t.Errorf("the error shows the key: %v", err)
	}
}

func TestAProgramsOwnErrorKeepsItsCodeAndShowsNoKey(t *testing.T) {
	program := optest.Serve(t, func(optest.Call) (any, error) {
		return nil, &api.Error{Code: -32099, Message: "s3cr3tK3y0123 is spent"}
	})
	err := New(program.URL+"/v2/s3cr3tK3y0123").Call(t.Context(), nil, "eth_chainId")
	if own, itsOwn := errors.AsType[rpc.Error](err); !itsOwn || own.ErrorCode() != -32099 || own.Error() != "... is spent" {
		t.Errorf("the error is %#v", err)
	}
}
