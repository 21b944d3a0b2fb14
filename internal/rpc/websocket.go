package rpc

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/meridian-network/belay/api"
)

// session is one WebSocket. Its requests are answered concurrently.
type session struct {
	server *Server
	conn   *websocket.Conn
	// streams is set if the client asked for [api.StreamProtocol].
	streams bool
	// ctx ends with the session. Ending it during a read or a write closes conn.
	ctx context.Context
	end context.CancelFunc
	// running counts the goroutines of its requests and subscriptions.
	running sync.WaitGroup

	mu            sync.Mutex
	subscriptions map[string]context.CancelFunc
}

// hijackWebSocket takes a connection from fasthttp, and serves it as net/http would.
func (s *Server) hijackWebSocket(request *fasthttp.RequestCtx) {
	var r http.Request
	if err := fasthttpadaptor.ConvertRequest(request, &r, true); err != nil {
		request.Error(err.Error(), http.StatusBadRequest)
		return
	}
	request.HijackSetNoResponse(true)
	request.Hijack(func(conn net.Conn) {
		// fasthttp's wrapper ignores Close, which is how a session ends a stuck write.
		if wrapper, ok := conn.(interface{ UnsafeConn() net.Conn }); ok {
			conn = wrapper.UnsafeConn()
		}
		s.serveWebSocket(&handshake{Conn: conn, header: http.Header{}}, &r, "")
	})
}

// handshake is as much of an [http.ResponseWriter] as a WebSocket's handshake needs.
type handshake struct {
	net.Conn
	header http.Header
}

func (h *handshake) Header() http.Header { return h.header }

func (h *handshake) WriteHeader(status int) {
	w := bufio.NewWriter(h.Conn)
	_, _ = fmt.Fprintf(w, "HTTP/1.1 %d %s\r\n", status, http.StatusText(status))
	_ = h.header.Write(w)
	_, _ = w.WriteString("\r\n")
	_ = w.Flush() // The next read or write fails too.
}

func (h *handshake) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return h.Conn, bufio.NewReadWriter(bufio.NewReader(h.Conn), bufio.NewWriter(h.Conn)), nil
}

func (s *Server) serveWebSocket(w http.ResponseWriter, r *http.Request, admin string) {
	if !s.limits.sessions.take(1) {
		http.Error(w, errOverloaded.Message, http.StatusServiceUnavailable)
		return
	}
	defer s.limits.sessions.give(1)
	// Any origin may connect: there are no cookies for another site to ride on.
	conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true, Subprotocols: []string{api.StreamProtocol}})
	if err != nil {
		return
	}
	conn.SetReadLimit(-1) // An exchange has its own, and says why.
	c := &session{server: s, conn: conn, streams: conn.Subprotocol() != "", subscriptions: map[string]context.CancelFunc{}}
	c.ctx, c.end = context.WithCancel(s.serving)
	c.serve(caller{admin, bearer([]byte(r.Header.Get("Authorization"))), c})
	c.end()
	_ = conn.CloseNow()
	c.running.Wait()
}

// serve reads requests until the connection fails or breaks a limit.
func (c *session) serve(from caller) {
	unanswered := make(chan struct{}, maxSessionRequests)
	for {
		unanswered <- struct{}{}
		_, body, err := c.conn.Reader(c.ctx)
		if err != nil {
			return
		}
		x := c.server.newExchange(from)
		x.unanswered = unanswered
		slow := time.AfterFunc(c.server.limits.transferTimeout, c.end)
		status := x.readBody(body)
		slow.Stop()
		if status != http.StatusOK {
			c.write(x.reply)
			x.release()
			return
		}
		c.running.Go(func() {
			defer x.release()
			if x.answer(c.ctx); len(x.reply) > 0 {
				c.write(x.reply)
			}
			for _, start := range x.afterReply {
				c.running.Go(start)
			}
		})
	}
}

// write sends the parts as one message. It ends the session if the client does not take it in time.
func (c *session) write(parts ...[]byte) bool {
	ctx, cancel := context.WithTimeout(c.ctx, c.server.limits.transferTimeout)
	defer cancel()
	err := writeMessage(ctx, c.conn, parts)
	if err != nil {
		c.end()
	}
	return err == nil
}

func writeMessage(ctx context.Context, conn *websocket.Conn, parts [][]byte) error {
	if len(parts) == 1 {
		return conn.Write(ctx, websocket.MessageText, parts[0])
	}
	w, err := conn.Writer(ctx, websocket.MessageText)
	if err != nil {
		return err
	}
	for _, part := range parts {
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return w.Close()
}
