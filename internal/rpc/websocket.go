package rpc

import (
	"bufio"
	"bytes"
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
	"github.com/meridian-network/belay/api/checkstream"
	"github.com/meridian-network/belay/internal/admit"
)

// session is one WebSocket. Its requests are answered concurrently.
type session struct {
	server *Server
	caller sender
	conn   *websocket.Conn
	// streams is set if the client asked for [api.StreamProtocol].
	streams bool
	// sends is the kind of its messages: binary on a check stream, and otherwise text.
	sends websocket.MessageType
	// ctx ends with the session, and then conn is closed.
	ctx context.Context
	end context.CancelFunc
	// These end the session. They run while a message is being read, or written.
	slowRead, slowWrite *time.Timer
	// running counts the goroutines of its requests and subscriptions.
	running sync.WaitGroup

	mu            sync.Mutex
	subscriptions map[string]subscription
}

// unwatched is the context of each read and write. The library would set up a watch of any other for each of them.
var unwatched = context.Background()

func stoppedTimer(ring func()) *time.Timer {
	timer := time.AfterFunc(time.Hour, ring)
	timer.Stop()
	return timer
}

// hijackWebSocket takes a connection from fasthttp, and serves it as net/http would.
func (s *Server) hijackWebSocket(request *fasthttp.RequestCtx, from sender) {
	var r http.Request
	if err := fasthttpadaptor.ConvertRequest(request, &r, true); err != nil {
		s.turnAway(request, from, http.StatusBadRequest, err.Error())
		return
	}
	from.token = bytes.Clone(from.token)
	if account, _ := s.accountOf(from); !from.conn.Serve(account) {
		request.SetConnectionClose()
		return
	}
	request.HijackSetNoResponse(true)
	request.Hijack(func(conn net.Conn) {
		// fasthttp's wrapper ignores Close, which is how a session ends a stuck write.
		if wrapper, ok := conn.(interface{ UnsafeConn() net.Conn }); ok {
			conn = wrapper.UnsafeConn()
		}
		s.serveWebSocket(&handshake{Conn: &yielding{conn, bufio.NewReader(conn), from.conn}, header: http.Header{}}, &r, from)
	})
}

// framesBytes is how much of a WebSocket's frames is read between two chances to yield.
// One record of TLS can hold 2,700 pings, and each is answered with a write.
const framesBytes = 256

// yielding lets other clients go first between reads, even those that do not reach the socket.
type yielding struct {
	net.Conn
	in     *bufio.Reader
	socket *admit.Conn
}

func (y *yielding) Read(p []byte) (int, error) {
	if !y.socket.Yield() {
		return 0, net.ErrClosed
	}
	return y.in.Read(p)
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
	return h.Conn, bufio.NewReadWriter(bufio.NewReaderSize(h.Conn, framesBytes), bufio.NewWriter(h.Conn)), nil
}

func (s *Server) serveWebSocket(w http.ResponseWriter, r *http.Request, from sender) {
	s.sessions.Add(1)
	defer s.sessions.Add(-1)
	defer admit.Pause(from.conn.Context())
	conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{
		InsecureSkipVerify: true, // The origin has been checked already.
		Subprotocols:       []string{checkstream.Protocol, api.StreamProtocol},
	})
	if err != nil {
		return
	}
	c := &session{server: s, conn: conn, streams: conn.Subprotocol() == api.StreamProtocol, subscriptions: map[string]subscription{}}
	c.ctx, c.end = context.WithCancel(from.conn.Context())
	c.slowRead, c.slowWrite = stoppedTimer(c.end), stoppedTimer(c.end)
	context.AfterFunc(c.ctx, func() { _ = conn.CloseNow() })
	from.session = c
	c.caller = from
	if from.proof != nil {
		c.running.Go(c.endWithCredential)
	}
	if conn.Subprotocol() == checkstream.Protocol {
		c.sends = websocket.MessageBinary
		conn.SetReadLimit(checkstream.MaxFrameBytes)
		c.serveChecks()
	} else {
		c.sends = websocket.MessageText
		conn.SetReadLimit(-1) // An exchange has its own, and says why.
		c.serve()
	}
	admit.Pause(from.conn.Context())
	c.end()
	_ = conn.CloseNow()
	c.running.Wait()
}

// serve reads requests until the connection fails or breaks a limit.
func (c *session) serve() {
	unanswered := make(chan struct{}, maxSessionRequests)
	for {
		select {
		case unanswered <- struct{}{}:
		default:
			admit.Pause(c.ctx)
			unanswered <- struct{}{}
		}
		_, body, err := c.conn.Reader(unwatched)
		if err != nil {
			return
		}
		x := c.server.newExchange(c.caller)
		x.unanswered = unanswered
		c.slowRead.Reset(c.server.transferTimeout)
		status := x.readBody(body)
		c.slowRead.Stop()
		if status != http.StatusOK {
			c.write(c.ctx, x.reply)
			x.release()
			return
		}
		c.running.Go(func() { c.answer(x) })
	}
}

func (c *session) answer(x *exchange) {
	defer x.release()
	var turn admit.Turn
	defer turn.End()
	ctx := turn.In(c.ctx)
	if !turn.Take(ctx, x.account) || !x.answer(ctx) {
		c.end() // An error could not tell the client which of its requests was refused.
	} else if len(x.reply) > 0 {
		c.write(ctx, x.reply)
	}
	for _, start := range x.afterReply {
		c.running.Go(start)
	}
}

// write sends the parts as one message, in the turn that ctx has. It ends the session if the client does not take it in time.
func (c *session) write(ctx context.Context, parts ...[]byte) bool {
	err := c.caller.conn.Send(ctx, func() error {
		if err := c.ctx.Err(); err != nil {
			return err
		}
		c.slowWrite.Reset(c.server.transferTimeout)
		defer c.slowWrite.Stop()
		return writeMessage(c.conn, c.sends, parts)
	})
	if err != nil {
		c.end()
	}
	return err == nil
}

func writeMessage(conn *websocket.Conn, kind websocket.MessageType, parts [][]byte) error {
	if len(parts) == 1 {
		return conn.Write(unwatched, kind, parts[0])
	}
	w, err := conn.Writer(unwatched, kind)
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
