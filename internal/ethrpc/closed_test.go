package ethrpc

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/internal/config"
)

// smallSocket is a WebSocket to a node. It ends a reply that is too big with the close 1009, after some of its bytes.
func smallSocket(t *testing.T, nodeURL string, sentBytes int) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		socket, err := websocket.Accept(w, r, nil)
		if err != nil {
			return
		}
		defer socket.Close(websocket.StatusMessageTooBig, "")
		socket.SetReadLimit(-1)
		for {
			_, request, err := socket.Read(t.Context())
			if err != nil {
				return
			}
			response, err := http.Post(nodeURL, "application/json", bytes.NewReader(request))
			if err != nil {
				return
			}
			reply, _ := io.ReadAll(response.Body)
			response.Body.Close()
			if bytes.Contains(request, []byte("Receipts")) || bytes.Count(request, []byte("Receipt")) > 100 {
				break
			}
			_ = socket.Write(t.Context(), websocket.MessageText, reply)
		}
		if part, err := socket.Writer(t.Context(), websocket.MessageText); err == nil && sentBytes > 0 {
			_, _ = part.Write(bytes.Repeat([]byte(" "), sentBytes))
		}
	}))
	t.Cleanup(server.Close)
	return "ws://" + server.Listener.Addr().String()
}

func TestACloseAsTooBigIsARefusal(t *testing.T) {
	for name, sentBytes := range map[string]int{"before the reply": 0, "in mid-reply": 10_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := behindSmallProxy(t, 1000)
			spec := config.Chain{ID: b.chain.Nodes().Config.ID, Nodes: []string{smallSocket(t, b.server.URL, sentBytes)}}
			chain := New(spec, slog.New(slog.DiscardHandler))
			defer chain.Close()
			var err error
			for range 10 { // Each refusal of a batch ends one read.
				if _, err = chain.Logs(t.Context(), b.header); err == nil {
					return
				}
			}
			t.Errorf("the receipts are never read: %v", err)
		})
	}
}
