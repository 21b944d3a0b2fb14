package console_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/meridian-network/belay/internal/rpc/console"
)

func TestARequestForRangesGetsTheWholeFile(t *testing.T) {
	for _, path := range []string{"/", "/static/main.js"} {
		request, reply := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set("Range", "bytes=0-0,2-2,4-4")
		if console.Handler(new(console.Timeline)).ServeHTTP(reply, request); reply.Code != http.StatusOK {
			t.Errorf("%s gives status %d", path, reply.Code)
		}
	}
}
