// Package optest has small fakes of the OP Stack's programs. They were written from descriptions, and each has the
// traps that an agent must avoid. A test makes every step itself: no fake has a clock.
package optest

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
)

// ErrNoMethod is what a [Handler] returns for a method that it lacks.
var ErrNoMethod = &api.Error{Code: api.CodeNoSuchMethod, Message: "no such method"}

// Call is one JSON-RPC call.
type Call struct {
	ID     json.RawMessage
	Method string
	Params []json.RawMessage
}

// Param returns one of a call's parameters, or the zero value if it is missing or of another type.
func Param[T any](c Call, i int) (value T) {
	if i < len(c.Params) {
		_ = json.Unmarshal(c.Params[i], &value)
	}
	return value
}

// Handler answers a call.
type Handler func(Call) (any, error)

// Interceptor answers a call in a server's place. It may pass the call on to next.
type Interceptor func(c Call, next Handler) (any, error)

// Server serves JSON-RPC over HTTP, for as long as its test lasts.
type Server struct {
	URL         string
	handle      Handler
	interceptor atomic.Pointer[Interceptor]
}

// Serve starts a server.
func Serve(t testing.TB, handle Handler) *Server {
	s := &Server{handle: handle}
	s.Intercept(nil)
	server := httptest.NewServer(http.HandlerFunc(s.serve))
	t.Cleanup(server.Close)
	s.URL = server.URL
	return s
}

// Intercept gives every later call to an interceptor. With nil the server answers for itself again.
func (s *Server) Intercept(interceptor Interceptor) { s.interceptor.Store(&interceptor) }

// Down is an interceptor that drops each connection.
func Down(Call, Handler) (any, error) { panic(http.ErrAbortHandler) }

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	isBatch := bytes.HasPrefix(body, []byte("["))
	if !isBatch {
		body = []byte("[" + string(body) + "]")
	}
	var calls []Call
	if json.Unmarshal(body, &calls) != nil || len(calls) == 0 {
		http.Error(w, "want JSON-RPC", http.StatusBadRequest)
		return
	}
	var replies []any
	for _, c := range calls {
		replies = append(replies, s.answer(c))
	}
	reply := replies[0]
	if isBatch {
		reply = replies
	}
	_ = json.NewEncoder(w).Encode(reply)
}

func (s *Server) answer(c Call) any {
	handle := s.handle
	if intercept := *s.interceptor.Load(); intercept != nil {
		handle = func(c Call) (any, error) { return intercept(c, s.handle) }
	}
	result, err := handle(c)
	if err == nil {
		return map[string]any{"jsonrpc": "2.0", "id": c.ID, "result": result}
	}
	refusal := &api.Error{Code: -32000, Message: err.Error()}
	errors.As(err, &refusal)
	return map[string]any{"jsonrpc": "2.0", "id": c.ID, "error": refusal}
}

// Dial returns a client that lasts as long as its test.
func Dial(t testing.TB, url string, options ...rpc.ClientOption) *rpc.Client {
	t.Helper()
	client, err := rpc.DialOptions(t.Context(), url, options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}
