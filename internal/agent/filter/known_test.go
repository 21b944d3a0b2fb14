package filter

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/optest"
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

func TestAnotherFilterGetsThePoolsOwnMethod(t *testing.T) {
	if known.Bug(t, "beside-renames-the-call", `the pool is refused`) {
		return
	}
	other := optest.Serve(t, func(c optest.Call) (any, error) {
		if c.Method != "supervisor_checkAccessList" {
			return nil, optest.ErrNoMethod
		}
		return nil, nil
	})
	r := newRig(t, func(c *config.Agent) { c.Filter.Beside = other.URL })
	at := map[string]string{"timestamp": "0x64"}
	if err := optest.Dial(t, r.url).Call(nil, "supervisor_checkAccessList", entries, "cross-unsafe", at); err != nil {
		t.Errorf("the pool is refused: %v", err)
	}
}
