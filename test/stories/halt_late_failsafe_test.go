package stories

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/known"
)

// givesUpBehindAProxy makes an admin's call through a proxy that stalls, and gives it up. The proxy passes it on at deliver.
func (v *node) givesUpBehindAProxy(method string, params ...any) (deliver func()) {
	held := make(chan *http.Request, 1)
	front := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		onward, _ := http.NewRequest(r.Method, "http://"+v.config.Listen.Admin, bytes.NewReader(body))
		onward.Header = r.Header.Clone()
		select {
		case held <- onward:
		default:
		}
		<-r.Context().Done()
	}))
	v.t.Cleanup(front.Close)
	secret, err := client.ReadSecret(v.config.JWTSecretFile)
	must(v.t, err)
	admin, err := client.NewAdmin([]string{front.URL}, secret)
	must(v.t, err)
	defer admin.Close()
	ctx, cancel := context.WithTimeout(v.t.Context(), time.Second)
	defer cancel()
	if admin.Call(ctx, nil, method, params...) == nil {
		v.t.Fatal("the stalled proxy answered")
	}
	return func() {
		response, err := http.DefaultClient.Do(<-held)
		must(v.t, err)
		must(v.t, response.Body.Close())
	}
}

func TestHalt_ALateFailsafeCallLiftsNoLaterHalt(t *testing.T) {
	open := known.Table{"failsafe": {Bug: "late-failsafe-call", Failure: `says valid cross-unsafe, and not retry halted`}}
	withAndWithout(t, "failsafe", func(t *testing.T, failsafe bool) {
		if open.Bug(t) {
			return
		}
		n, v := alone(t)
		a1 := n.A.Add(hello)
		v.shows("cross-unsafe", a1)
		drill := v.halt("a drill")
		method, param := "admin_resume", any(drill)
		if failsafe {
			method, param = "admin_setFailsafeEnabled", false
		}
		deliver := v.givesUpBehindAProxy(method, param)
		v.resume(drill)
		v.halt("an exploit")
		deliver()
		v.says(a1.Message(0), "retry halted")
	})
}
