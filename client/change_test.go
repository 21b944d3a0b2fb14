package client_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/test/loopback"
)

func failsWith(status, code int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"jsonrpc": "2.0", "id": 0, "error": {"code": %d, "message": "no"}}`, code)
	}
}

// firstThen answers one request in one way, and the rest in another.
func firstThen(first, then http.HandlerFunc) http.HandlerFunc {
	var asked atomic.Bool
	return func(w http.ResponseWriter, r *http.Request) {
		if asked.Swap(true) {
			then(w, r)
		} else {
			first(w, r)
		}
	}
}

// serveEach returns a URL for each handler. Nothing listens at that of a nil one.
func serveEach(t *testing.T, handlers ...http.HandlerFunc) (urls []string) {
	for _, handler := range handlers {
		if handler == nil {
			urls = append(urls, "http://"+loopback.Host(t)+":9651")
			continue
		}
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return urls
}

func TestAChangeIsCalledRefusedOnlyIfEveryCopyWas(t *testing.T) {
	takes := func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"result": "0x7"}`) }
	hangsUp := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	refuses, unsure := failsWith(http.StatusOK, api.CodeRefused), failsWith(http.StatusOK, api.CodeRetry)
	stranger := failsWith(http.StatusUnauthorized, 0)
	for name, c := range map[string]struct {
		want       string
		validators []http.HandlerFunc
	}{
		"a reader comes first":         {"done", []http.HandlerFunc{refuses, takes}},
		"a reader, and an election":    {"done", []http.HandlerFunc{refuses, nil, firstThen(unsure, takes)}},
		"all refuse, or are dead":      {"refused", []http.HandlerFunc{nil, refuses, stranger}},
		"one reply is lost":            {"unknown", []http.HandlerFunc{refuses, hangsUp, refuses}},
		"a second copy is refused":     {"unknown", []http.HandlerFunc{firstThen(unsure, refuses)}},
		"the others have a new secret": {"unknown", []http.HandlerFunc{hangsUp, stranger, stranger}},
		"a gateway has its own code":   {"unknown", []http.HandlerFunc{failsWith(http.StatusOK, -32000), refuses, refuses}},
	} {
		t.Run(name, func(t *testing.T) {
			admin, err := client.NewAdmin(serveEach(t, c.validators...), rpctest.Secret)
			must(t, err)
			defer admin.Close()
			got := "done"
			if _, err = admin.Halt(t.Context(), api.HaltRequest{}); client.IsRefusal(err) {
				got = "refused"
			} else if err != nil {
				got = "unknown"
			}
			if got != c.want {
				t.Errorf("the halt is %s, want %s: %v", got, c.want, err)
			}
		})
	}
}

// The first validator is restarting: its first connection fails, and it has the second copy as the other refuses.
func TestACopyThatIsUnderWayAsMostRefuseIsHeardOut(t *testing.T) {
	refuses := failsWith(http.StatusOK, api.CodeRefused)
	underWay, arrive := context.WithCancel(t.Context())
	defer arrive()
	restarting := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		arrive()
		time.Sleep(200 * time.Millisecond)
		refuses(w, r)
	}))
	var up atomic.Bool
	restarting.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if !up.Swap(true) {
			return nil, http.ErrServerClosed
		}
		return restarting.TLS, nil
	}}
	restarting.StartTLS()
	defer restarting.Close()
	other := serveEach(t, func(w http.ResponseWriter, r *http.Request) { <-underWay.Done(); refuses(w, r) })
	trust := restarting.Client().Transport.(*http.Transport).TLSClientConfig
	admin, err := client.NewAdminTLS([]string{restarting.URL, other[0]}, rpctest.Secret, trust)
	must(t, err)
	defer admin.Close()
	if _, err = admin.Halt(t.Context(), api.HaltRequest{}); !client.IsRefusal(err) {
		t.Errorf("both have refused, but the halt gives: %v", err)
	}
}

func TestAGatewaysOwnErrorStopsNoFailover(t *testing.T) {
	cluster := startCluster(t, 1)
	for _, gateway := range serveEach(t,
		failsWith(http.StatusServiceUnavailable, -32000), failsWith(http.StatusServiceUnavailable, api.CodeRefused),
		failsWith(http.StatusOK, -32005),
	) {
		belay, err := client.New([]string{gateway, cluster.urls[0]}, client.Options{Timeout: time.Minute})
		must(t, err)
		cluster.validators[0].delay.Store(int64(300 * time.Millisecond))
		if d := belay.BeforeSeal(context.Background(), client.Draft{ChainID: rpctest.Chain}); d.Action != client.Seal {
			t.Errorf("got %v: %v", d.Action, d.Err)
		}
		belay.Close()
	}
}
