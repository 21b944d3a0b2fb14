package rpc

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/caller"
)

const contentType = "application/json"

// publicHandler keeps POST / on fasthttp, and hands pages to net/http's kind of handler.
func (s *Server) publicHandler() fasthttp.RequestHandler {
	pages := fasthttpadaptor.NewFastHTTPHandlerFunc(s.survivingPages)
	return func(request *fasthttp.RequestCtx) {
		header, conn := &request.Request.Header, publicOf(request.Conn())
		from := sender{token: tokenOf(header.Peek(fasthttp.HeaderAuthorization)), conn: conn.admitted}
		s.dropExposedKey(&from, request.IsTLS())
		conn.key = nil
		from.conn.Forwarded(header.PeekAll(fasthttp.HeaderXForwardedFor))
		root, origin := string(request.Path()) == "/", string(header.Peek(fasthttp.HeaderOrigin))
		forbidden := s.sites.refuse(string(header.Host()), origin)
		switch length := header.ContentLength(); {
		case root && request.IsPost() && forbidden == "":
			s.serveCalls(request, from)
		case isProbe(request.Path()) && (length == 0 || length == noBody):
			s.serveProbe(request, from)
		case forbidden != "":
			s.turnAway(request, from, http.StatusForbidden, forbidden)
		case length != 0 && length != noBody:
			s.turnAway(request, from, http.StatusRequestEntityTooLarge, "only JSON-RPC takes a body")
		case root && header.ConnectionUpgrade():
			s.hijackWebSocket(request, from)
		default:
			s.servePage(request, from, pages)
		}
		if !request.Hijacked() {
			from.conn.Answered()
		}
		if origin != "" && forbidden == "" {
			request.Response.Header.Set(fasthttp.HeaderAccessControlAllowOrigin, origin)
			request.Response.Header.Set(fasthttp.HeaderAccessControlAllowHeaders, "Content-Type, Authorization")
			request.Response.Header.Set(fasthttp.HeaderVary, fasthttp.HeaderOrigin)
		}
	}
}

// noBody is the length that fasthttp gives a request that announces none.
const noBody = -2

// turnAway refuses a request, in its client's turn.
func (s *Server) turnAway(request *fasthttp.RequestCtx, from sender, status int, why string) {
	account, _ := s.accountOf(from)
	from.conn.Serve(account)
	request.Error(why, status)
	hangUp(request, from)
}

// hangUp closes a refused request's connection, so that another request costs its sender another. A proxy's
// would cost the sender nothing, and the proxy's other clients a handshake. So there the body is skipped instead.
func hangUp(request *fasthttp.RequestCtx, from sender) {
	if !from.conn.ViaProxy() {
		request.SetConnectionClose()
	} else if _, err := io.CopyN(io.Discard, bodyOf(request), maxBodyBytes); !errors.Is(err, io.EOF) {
		request.SetConnectionClose()
	}
}

func bodyOf(request *fasthttp.RequestCtx) io.Reader {
	return cmp.Or[io.Reader](request.RequestBodyStream(), http.NoBody)
}

func (s *Server) serveCalls(request *fasthttp.RequestCtx, from sender) {
	length := request.Request.Header.ContentLength()
	from.brief = length >= 0 && length <= smallBytes
	x, ctx := s.newExchange(from), from.conn.Context()
	if x.isShed() {
		x.shed(request)
		return
	}
	status := x.readBody(bodyOf(request))
	if status == http.StatusBadRequest {
		request.SetConnectionClose()
	} else if status != http.StatusOK {
		hangUp(request, from)
	} else if !x.answer(ctx) {
		status = http.StatusServiceUnavailable
	} else if x.isSingle() {
		publicOf(request.Conn()).expect(x.key, request.Request.Header.Host())
	}
	request.SetStatusCode(status)
	request.SetContentType(contentType)
	if from.sentKeyInTheClear || (len(from.token) > 0 && x.key == nil && s.knowsKeys()) {
		request.Response.Header.Set(api.WrongKeyHeader, "true")
	}
	x.replyTo(request)
}

// servePage holds the page in an exchange, so that a client which does not read it is charged for it.
func (s *Server) servePage(request *fasthttp.RequestCtx, from sender, pages fasthttp.RequestHandler) {
	x := s.newExchange(from)
	if !x.refused && !request.IsOptions() { // A browser's question about its origin needs only the headers.
		x.turn = admit.Hold(from.conn.Context())
		x.setAside(true)
		pages(request)
		x.reply = append(x.reply, request.Response.Body()...)
		request.Response.ReleaseBody(0)
	}
	if x.refused || !x.cover(0) {
		x.release()
		request.Error(errOverloaded.Message, http.StatusServiceUnavailable)
		return
	}
	x.replyTo(request)
}

// replyTo gives fasthttp the reply, and sees to it that the exchange is released.
func (x *exchange) replyTo(request *fasthttp.RequestCtx) {
	if len(x.reply) <= smallBytes {
		request.SetBody(x.reply)
		x.release()
	} else {
		request.SetBodyStream(&heldReply{*bytes.NewReader(x.reply), x}, len(x.reply))
	}
}

// heldReply keeps a long reply in its exchange's budget until it has been written.
type heldReply struct {
	bytes.Reader
	exchange *exchange
}

func (r *heldReply) Close() error {
	r.exchange.release()
	return nil
}

// readBody returns the HTTP status. Unless that is OK, the reply is an error.
func (x *exchange) readBody(body io.Reader) (status int) {
	err := x.read(body)
	if err == nil {
		return http.StatusOK
	}
	refusal := &api.Error{Code: api.CodeBadRequest, Message: "the request did not arrive whole and in time"}
	switch status = http.StatusBadRequest; {
	case errors.Is(err, errBodyTooLarge):
		refusal, status = errBodyTooLarge, http.StatusRequestEntityTooLarge
	case errors.Is(err, errOverloaded):
		refusal, status = errOverloaded, http.StatusServiceUnavailable
	}
	x.refuse(refusal)
	return status
}

func (s *Server) serveAdmin(w http.ResponseWriter, r *http.Request) {
	conn := r.Context().Value(connKey{}).(*admit.Conn)
	if isProbe([]byte(r.URL.Path)) && r.ContentLength == 0 {
		s.serveAdminProbe(w, r, conn)
		return
	}
	transfer := http.NewResponseController(w)
	from, err := s.authenticate(r)
	status := http.StatusUnauthorized
	if err == nil && s.isExposed(conn, r.TLS != nil) {
		s.noteExposedCredential(conn)
		status, err = http.StatusForbidden, errTokenInTheClear
	}
	if forbidden := s.sites.refuse(r.Host, r.Header.Get("Origin")); forbidden != "" {
		status, err = http.StatusForbidden, errors.New(forbidden)
	}
	if err != nil {
		w.Header().Set("Connection", "close")
		_ = transfer.SetReadDeadline(time.Now()) // Or net/http would wait for the body.
		http.Error(w, err.Error(), status)
		return
	}
	from.conn = conn
	from.conn.Serve(nil)
	switch root := r.URL.Path == "/"; {
	case root && r.Method == http.MethodPost:
		x := s.newExchange(from)
		defer x.release()
		_ = transfer.SetReadDeadline(time.Now().Add(s.transferTimeout))
		status := x.readBody(r.Body)
		if status == http.StatusOK && !from.proof.covers(x.body) {
			http.Error(w, errOtherRequest.Error(), http.StatusUnauthorized)
			return
		}
		if status == http.StatusOK {
			_ = transfer.SetReadDeadline(time.Time{}) // Or its passing would end the request's context.
			x.answer(r.Context())
		}
		_ = transfer.SetWriteDeadline(time.Now().Add(s.transferTimeout))
		w.Header().Set("Content-Type", contentType)
		w.WriteHeader(status)
		_, _ = w.Write(x.reply)
	case !from.proof.covers([]byte(r.URL.Path)):
		http.Error(w, errOtherRequest.Error(), http.StatusUnauthorized)
	case root && strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
		s.serveWebSocket(w, r, from)
	default:
		if refusal := s.authorize(from.proof, r.URL.Path); refusal != nil {
			http.Error(w, refusal.Message, http.StatusForbidden)
			return
		}
		x := &exchange{server: s, caller: from, adminCallAt: time.Now()}
		if err := x.Reauthorize(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		s.adminPages.ServeHTTP(w, r.WithContext(caller.With(r.Context(), x)))
	}
}

func (s *Server) mountProfiles() {
	s.MountAdmin("/debug/pprof/", http.HandlerFunc(pprof.Index))
	s.MountAdmin("/debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	s.MountAdmin("/debug/pprof/symbol", http.HandlerFunc(pprof.Symbol))
	s.MountAdmin("/debug/pprof/trace", http.HandlerFunc(pprof.Trace))
}
