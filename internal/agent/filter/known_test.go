package filter

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/meridian-network/belay/test/known"
)

func TestTheFailsafeOutlastsRepliesThatAreLost(t *testing.T) {
	if known.Bug(t, "failsafe-reply-lost", `the pool never sees the failsafe`) {
		return
	}
	r := newRig(t)
	r.admit()
	r.belay.With(func(s *script) { s.Notify(fall(source, 10)) })
	poll := httptest.NewRequest(http.MethodPost, "/",
		strings.NewReader(`{"jsonrpc": "2.0", "id": 1, "method": "admin_getFailsafeEnabled"}`))
	poll.Header.Set("Content-Type", "application/json")
	if r.filter.ServeHTTP(httptest.NewRecorder(), poll); !r.raised() {
		t.Error("the pool never sees the failsafe")
	}
}
