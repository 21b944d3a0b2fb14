package ethrpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/base/jsondepth"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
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

func TestADeeplyNestedReplyIsNotDecoded(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct {
			ID     uint64
			Method string
		}
		if json.NewDecoder(r.Body).Decode(&call) != nil {
			http.Error(w, "no WebSockets", http.StatusBadRequest)
			return
		}
		result := strings.Repeat("[", 9000) + strings.Repeat("]", 9000)
		if call.Method == "eth_chainId" {
			result = `"0x7"`
		}
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%d,"result":%s}`, call.ID, result)
	}))
	defer node.Close()
	chain := New(config.Chain{ID: message.ChainID{31: 7}, Nodes: []string{node.URL}}, slog.New(slog.DiscardHandler))
	defer chain.Close()
	for range 2 { // A poll's reply is checked only if it is new.
		if _, err := chain.Nodes().Nodes[0].Poll(t.Context(), time.Minute); !errors.Is(err, jsondepth.ErrTooDeep) {
			t.Errorf("a poll gives %.100v", err)
		}
	}
	if _, err := chain.Nodes().Nodes[0].Finalized(t.Context()); !errors.Is(err, jsondepth.ErrTooDeep) {
		t.Errorf("another call gives %.100v", err)
	}
}
