package stories

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
)

// A key is stolen, and the thief takes all the subscriptions that it can. The operator issues another under the same name.
func TestARevokedKeyHoldsNothingOfItsSuccessors(t *testing.T) {
	n, v := alone(t)
	issue := func() string {
		key, err := v.admin.IssueKey(t.Context(), api.KeyRequest{Name: "sequencer", ChainID: n.A.ID})
		must(t, err)
		return key.Key
	}
	var sockets []*websocket.Conn
	subscribes := func(key string) bool {
		const call = `{"jsonrpc":"2.0","id":1,"method":"belay_subscribe","params":["notices","0x0"]}`
		options := &websocket.DialOptions{HTTPHeader: http.Header{"Authorization": {"Bearer " + key}}}
		socket, _, err := websocket.Dial(t.Context(), "ws://"+v.config.Listen.RPC, options) //nolint:bodyclose // Dial closes it.
		must(t, err)
		t.Cleanup(func() { _ = socket.CloseNow() })
		sockets = append(sockets, socket)
		must(t, socket.Write(t.Context(), websocket.MessageText, []byte("["+strings.Repeat(call+",", 7)+call+"]")))
		_, reply, err := socket.Read(t.Context())
		must(t, err)
		return bytes.Contains(reply, []byte(`"result"`))
	}
	for stolen := issue(); len(sockets) < 2000 && subscribes(stolen); {
	}
	thiefs := sockets
	must(t, v.admin.RevokeKey(t.Context(), api.KeyRequest{Name: "sequencer"}))
	if !subscribes(issue()) {
		t.Fatalf("the new key cannot subscribe to notices: %d sockets of the revoked one still hold its share", len(thiefs))
	}
	closing, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for _, socket := range thiefs {
		if _, _, err := socket.Read(closing); err == nil || closing.Err() != nil {
			t.Fatal("a socket of the revoked key is still open")
		}
	}
}
