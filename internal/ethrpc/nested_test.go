package ethrpc

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
)

func TestTheBodyOfAnHTTPErrorIsNotDecodedIfItIsDeeplyNested(t *testing.T) {
	for depth, want := range map[int]int{3: -32005, 9000: http.StatusBadGateway} {
		body := `{"error":{"code":-32005},"more":` + strings.Repeat("[", depth) + strings.Repeat("]", depth) + "}"
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, body, http.StatusBadGateway)
		}))
		chain := New(config.Chain{Nodes: []string{node.URL}}, slog.New(slog.DiscardHandler))
		_, err := chain.Nodes().Nodes[0].Poll(t.Context(), time.Minute)
		if refused, ok := errors.AsType[*refusal](err); !ok || refused.Code != want {
			t.Errorf("at depth %d the error is %.100v", depth, err)
		}
		chain.Close()
		node.Close()
	}
}
