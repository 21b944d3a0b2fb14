package rpc

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/meridian-network/belay/internal/admit"
)

// A stock pool sends the same request again and again, with another check in it. Once fasthttp has served a key's single
// check on a connection, the next ones take a shortcut: they are answered while fasthttp waits for its next request.
//
//	fasthttp ──Read──▶ publicConn ──Read──▶ TLS ──▶ admit.Conn
//	                     │    ▲
//	                     ▼    │ reply
//	                    singles
//
// Anything else that is read goes to fasthttp untouched, once the last reply has been written. So the shortcut refuses
// nothing, and has no errors of its own. See journal/single-calls.md.

const (
	// deadlinePace is how often the shortcut moves a connection's deadlines, which costs as much as reading a check.
	deadlinePace = 100 * time.Millisecond
	// bodyFollows is how long it waits for a body that was not sent with its header.
	bodyFollows = 100 * time.Millisecond
)

// publicConn is a connection to a public listener. Only its reader uses the fields, but for those of the call.
type publicConn struct {
	net.Conn
	server   *Server
	admitted *admit.Conn

	// key is nil unless the last request was its single check, for host.
	key  *keyholder
	host []byte
	// isIdle is set while fasthttp is between requests.
	isIdle bool
	// head is empty, or the last header that took the shortcut. It announces bodyBytes.
	head        []byte
	bodyBytes   int
	readMovedAt time.Time

	// busy has a token while a call is unanswered. Whoever has that owns the rest.
	busy         chan struct{}
	call         single
	id           []byte
	dialect      dialect
	writeMovedAt time.Time
}

// securedConn lets fasthttp time the handshake.
type securedConn struct{ *publicConn }

func (c securedConn) Handshake() error { return c.Conn.(*tls.Conn).Handshake() }

func (c securedConn) ConnectionState() tls.ConnectionState {
	return c.Conn.(*tls.Conn).ConnectionState()
}

// publicListener gives connections that [publicOf] takes.
type publicListener struct {
	net.Listener
	server *Server
}

func (l publicListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &publicConn{Conn: conn, server: l.server, admitted: admit.ConnOf(conn), busy: make(chan struct{}, 1)}
	c.call.replyOn = c
	if _, secured := conn.(*tls.Conn); secured {
		return securedConn{c}, nil
	}
	return c, nil
}

func publicOf(conn net.Conn) *publicConn {
	if secured, is := conn.(securedConn); is {
		return secured.publicConn
	}
	return conn.(*publicConn)
}

func noteState(conn net.Conn, state fasthttp.ConnState) {
	if state == fasthttp.StateIdle || state == fasthttp.StateActive { // Other states are told from other goroutines.
		publicOf(conn).isIdle = state == fasthttp.StateIdle
	}
}

// expect opens the shortcut after a single check. On a proxy's connection, the next request may be anyone's.
func (c *publicConn) expect(key *keyholder, host []byte) {
	if !c.admitted.ViaProxy() {
		c.key, c.host, c.head = key, append(c.host[:0], host...), c.head[:0]
	}
}

// Read returns the first bytes that are not one whole single check.
func (c *publicConn) Read(p []byte) (n int, err error) {
	if c.key == nil || !c.isIdle {
		return c.Conn.Read(p)
	}
	for {
		n, err = c.Conn.Read(p)
		c.awaitReply()
		if err != nil || !c.knowsHead(p[:n]) {
			break
		}
		if n = c.completeBody(p, n); n != len(c.head)+c.bodyBytes || !c.take(p[len(c.head):n]) {
			break
		}
	}
	<-c.busy
	return n, err
}

// awaitReply takes the token. That waits only if the client has not waited for its last reply, or has only just got it.
func (c *publicConn) awaitReply() {
	select {
	case c.busy <- struct{}{}:
	default:
		defer admit.Pause(c.admitted.Context()).Resume()
		c.busy <- struct{}{}
	}
}

// Close lets a reply leave first. fasthttp takes the connection for idle, and so closes it as soon as it shuts down.
func (c *publicConn) Close() error {
	select {
	case c.busy <- struct{}{}:
		defer func() { <-c.busy }()
	case <-time.After(shutdownGrace):
	}
	return c.Conn.Close()
}

// headParser is pooled, as a connection needs one only when its header changes.
type headParser struct {
	header fasthttp.RequestHeader
	text   bytes.Reader
	in     bufio.Reader
}

var headParsers = sync.Pool{New: func() any { return &headParser{in: *bufio.NewReaderSize(nil, smallBytes)} }}

// knowsHead reports whether a request begins with a header that would be served just as the last one was.
func (c *publicConn) knowsHead(request []byte) bool {
	if len(c.head) > 0 && bytes.HasPrefix(request, c.head) {
		return true
	}
	parser := headParsers.Get().(*headParser)
	defer headParsers.Put(parser)
	defer parser.text.Reset(nil)
	parser.text.Reset(request)
	parser.in.Reset(&parser.text)
	h := &parser.header
	if h.Read(&parser.in) != nil || !isPlainPost(h) {
		return false
	}
	if !bytes.Equal(h.Host(), c.host) || !bytes.Equal(tokenOf(h.Peek(fasthttp.HeaderAuthorization)), c.key.token) {
		return false
	}
	unread := parser.in.Buffered() + parser.text.Len()
	c.head, c.bodyBytes = append(c.head[:0], request[:len(request)-unread]...), h.ContentLength()
	return true
}

// isPlainPost reports whether a header asks for nothing but an answer to its body.
func isPlainPost(h *fasthttp.RequestHeader) bool {
	asksMore := h.ConnectionClose() || h.Peek(fasthttp.HeaderOrigin) != nil || h.Peek(fasthttp.HeaderExpect) != nil
	return h.IsPost() && string(h.RequestURI()) == "/" && h.IsHTTP11() && h.ContentLength() > 0 && !asksMore
}

// completeBody reads the rest of a request of which p has n bytes, if that fits and comes soon. It returns how many p has then.
func (c *publicConn) completeBody(p []byte, n int) int {
	if c.bodyBytes > len(p)-len(c.head) || n >= len(c.head)+c.bodyBytes {
		return n
	}
	c.readMovedAt = time.Time{}
	_ = c.SetReadDeadline(time.Now().Add(bodyFollows))
	more, _ := io.ReadFull(c.Conn, p[n:len(c.head)+c.bodyBytes]) // fasthttp will meet any error that lasts.
	return n + more
}

var scanners = sync.Pool{New: newEmptyExchange}

// take has a body answered, if it is a single check and the key is still in force. The call then has the token.
func (c *publicConn) take(body []byte) bool {
	if _, inForce := c.server.backend.Key(c.key.token); !inForce || !c.admitted.Serve(c.key.account) || !c.scan(body) {
		return false
	}
	now := time.Now()
	if now.Sub(c.readMovedAt) > deadlinePace {
		c.readMovedAt = now
		_ = c.SetReadDeadline(now.Add(idleTimeout)) // It fails only if the connection is closed.
	}
	c.admitted.Answered()
	c.call.arrived = now
	c.key.singles.add(&c.call)
	return true
}

// scan fills in the call. That must not refer to the body, which the next read overwrites.
func (c *publicConn) scan(body []byte) bool {
	x := scanners.Get().(*exchange)
	defer func() { x.body = nil; x.forgetCalls(); scanners.Put(x) }()
	if x.body = body; !x.scan() || x.batch || !x.isLoneCheck() {
		return false
	}
	q := x.checks.Questions[0]
	q.Claims = append(c.call.question.Claims[:0], q.Claims...)
	c.call.question, c.id, c.dialect = q, append(c.id[:0], x.calls[0].id...), x.calls[0].dialect
	return true
}

// replyWriter has the buffers in which one goroutine writes many connections' replies.
type replyWriter struct {
	header     fasthttp.ResponseHeader
	body, text []byte
}

var replyWriters = sync.Pool{New: func() any {
	w := new(replyWriter)
	w.header.SetContentType(contentType)
	return w
}}

// reply writes the call's answer, in the turn that ctx has, and gives the token back.
func (c *publicConn) reply(ctx context.Context, w *replyWriter, now time.Time) {
	defer func() { <-c.busy }()
	w.body = appendAnswer(w.body[:0], c.id, c.dialect, c.call.answer)
	w.header.SetContentLength(len(w.body))
	w.text = append(w.header.AppendBytes(w.text[:0]), w.body...)
	if now.Sub(c.writeMovedAt) > deadlinePace {
		c.writeMovedAt = now
		_ = c.SetWriteDeadline(now.Add(c.server.transferTimeout))
	}
	err := c.admitted.Send(ctx, func() error { _, err := c.Write(w.text); return err })
	if err != nil {
		_ = c.admitted.Close() // TLS would first try to write a farewell.
	}
}
