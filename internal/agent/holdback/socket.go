package holdback

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"net/http"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/internal/base/jsondepth"
)

const (
	// maxMessageBytes is what go-ethereum allows a request over HTTP.
	maxMessageBytes = 5 << 20
	parseError      = `{"jsonrpc":"2.0","id":null,"error":{"code":-32700,"message":"want JSON that is not deeply nested"}}`
)

// serveSocket stands in for go-ethereum's WebSocket handler, which decodes a message however deeply it is nested.
func (p *Proxy) serveSocket(w http.ResponseWriter, r *http.Request) {
	socket, err := websocket.Accept(w, r, nil)
	if err != nil {
		return // Accept has said why.
	}
	stream := websocket.NetConn(r.Context(), socket, websocket.MessageText)
	socket.SetReadLimit(maxMessageBytes)
	p.server.ServeCodec(rpc.NewCodec(&shallowStream{Conn: stream, ctx: r.Context(), socket: socket}), 0)
}

// shallowStream reads as a socket's messages, one after another. It refuses those that no decoder should get.
type shallowStream struct {
	net.Conn
	ctx    context.Context
	socket *websocket.Conn
	unread bytes.Reader
}

func (s *shallowStream) Read(into []byte) (int, error) {
	for s.unread.Len() == 0 {
		_, message, err := s.socket.Read(s.ctx)
		if err != nil {
			return 0, err
		}
		if jsondepth.Check(message) == nil && json.Valid(message) {
			s.unread.Reset(append(message, '\n'))
		} else if _, err := s.Write([]byte(parseError)); err != nil {
			return 0, err
		}
	}
	return s.unread.Read(into)
}

// Close does not wait for the batcher, which may be paused.
func (s *shallowStream) Close() error { return s.socket.CloseNow() }
