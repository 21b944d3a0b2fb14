package ethrpc

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/config"
)

func TestANodeGetsTheHeadersInItsURLAndNoErrorShowsThem(t *testing.T) {
	n := newNode(t)
	guard := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if token := r.Header.Get("Authorization"); token != "Bearer a+b/c==" || r.Header.Get("X-Team") != "a&b" {
			http.Error(w, "unknown token "+strings.TrimPrefix(token, "Bearer "), http.StatusUnauthorized)
			return
		}
		n.ServeHTTP(w, r)
	}))
	t.Cleanup(guard.Close)
	for _, scheme := range []string{"http", "ws"} {
		withToken := func(token string) *Node {
			url := strings.Replace(guard.URL, "http", scheme, 1) + "#authorization=Bearer " + token + "&X-Team=a%26b"
			c := New(config.Chain{ID: testChainID, Nodes: []string{url}}, slog.New(slog.DiscardHandler))
			t.Cleanup(c.Close)
			return c.Nodes().Nodes[0]
		}
		right, wrong := withToken("a+b/c=="), withToken("A/SECRET/TOKEN")
		if _, err := right.HeaderAt(t.Context(), 0); err != nil {
			t.Errorf("%s: %v", scheme, err)
		}
		_, err := wrong.HeaderAt(t.Context(), 0)
		if err == nil || !strings.Contains(err.Error(), "unknown token") || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s: with a wrong token: %v", scheme, err)
		}
		if right.ID() != wrong.ID() {
			t.Errorf("%s: a new token makes it another node", scheme)
		}
	}
}
