package rpc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/meridian-network/belay/api"
)

const contentType = "application/json"

// publicHandler keeps POST / on fasthttp, and hands the rest to net/http's kind of handler.
func (s *Server) publicHandler() fasthttp.RequestHandler {
	pages := fasthttpadaptor.NewFastHTTPHandler(s.publicPages)
	return func(request *fasthttp.RequestCtx) {
		root := string(request.Path()) == "/"
		switch length := request.Request.Header.ContentLength(); {
		case root && request.IsPost():
			s.servePublic(request)
		case length > freeBytes || length == -1: // The adaptor would read it all. -1 is chunked.
			request.Error("only JSON-RPC takes a long or chunked body", http.StatusRequestEntityTooLarge)
			request.SetConnectionClose()
		case root && request.Request.Header.ConnectionUpgrade():
			s.hijackWebSocket(request)
		default:
			pages(request)
		}
	}
}

func (s *Server) servePublic(request *fasthttp.RequestCtx) {
	x := s.newExchange(caller{token: bearer(request.Request.Header.Peek(fasthttp.HeaderAuthorization))})
	status := x.readBody(cmp.Or[io.Reader](request.RequestBodyStream(), http.NoBody))
	if status == http.StatusOK {
		x.answer(s.serving)
	} else {
		request.SetConnectionClose()
	}
	request.SetStatusCode(status)
	request.SetContentType(contentType)
	if len(x.reply) <= freeBytes {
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
	x.reply = appendError(x.reply, null, refusal)
	return status
}

func (s *Server) serveAdmin(w http.ResponseWriter, r *http.Request) {
	transfer := http.NewResponseController(w)
	name, err := s.authenticate(r)
	switch root := r.URL.Path == "/"; {
	case err != nil:
		w.Header().Set("Connection", "close")
		_ = transfer.SetReadDeadline(time.Now()) // Or net/http would wait for the body.
		http.Error(w, err.Error(), http.StatusUnauthorized)
	case root && r.Method == http.MethodPost:
		x := s.newExchange(caller{admin: name})
		defer x.release()
		_ = transfer.SetReadDeadline(time.Now().Add(s.limits.transferTimeout))
		status := x.readBody(r.Body)
		if status == http.StatusOK {
			_ = transfer.SetReadDeadline(time.Time{}) // Or its passing would end the request's context.
			x.answer(r.Context())
		}
		_ = transfer.SetWriteDeadline(time.Now().Add(s.limits.transferTimeout))
		w.Header().Set("Content-Type", contentType)
		w.WriteHeader(status)
		_, _ = w.Write(x.reply)
	case root && strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
		s.serveWebSocket(w, r, name)
	default:
		s.adminPages.ServeHTTP(w, r)
	}
}

func (s *Server) mountOperations(registry *prometheus.Registry) {
	// The runtime, etcd and the log index keep theirs in the default registry.
	all := prometheus.Gatherers{registry, prometheus.DefaultGatherer}
	s.Mount("GET /metrics", promhttp.HandlerFor(all, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	s.Mount("GET /healthz", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(w, "ok") }))
	s.Mount("GET /readyz", http.HandlerFunc(s.serveReady))
	s.MountAdmin("/debug/pprof/", http.HandlerFunc(pprof.Index))
	s.MountAdmin("/debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	s.MountAdmin("/debug/pprof/symbol", http.HandlerFunc(pprof.Symbol))
	s.MountAdmin("/debug/pprof/trace", http.HandlerFunc(pprof.Trace))
}

func (s *Server) serveReady(w http.ResponseWriter, _ *http.Request) {
	if node := s.backend.Node(); !node.Ready {
		http.Error(w, cmp.Or(node.Problem, "not ready"), http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(w, "ready")
}
