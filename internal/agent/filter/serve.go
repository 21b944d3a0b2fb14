package filter

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/meridian-network/belay/api"
)

// A pool sends each check as a request of its own, and go-ethereum's server takes several times as long over one as
// the check does. So a plainly written check is decoded here, and all else goes to that server. Both ways end in
// [interopMethods.CheckAccessList]. See journal/filter-calls.md.

const (
	contentType = "application/json"
	// maxBodyBytes is the bound of go-ethereum's server.
	maxBodyBytes = 5 << 20
)

// Serve serves the pool until ctx ends. general is the filter itself, behind whatever guards its listener.
func (f *Filter) Serve(ctx context.Context, listener net.Listener, general http.Handler) error {
	otherwise := fasthttpadaptor.NewFastHTTPHandler(general)
	server := &fasthttp.Server{
		Handler: func(request *fasthttp.RequestCtx) {
			if !f.servePlainCheck(ctx, request) {
				otherwise(request)
			}
		},
		Logger:      slog.NewLogLogger(f.failsafe.logger.Handler(), slog.LevelDebug),
		ReadTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxRequestBodySize: maxBodyBytes,
		DisablePreParseMultipartForm: true, NoDefaultServerHeader: true, CloseOnShutdown: true,
	}
	context.AfterFunc(ctx, func() {
		_ = listener.Close() // The server may not have it yet.
		_ = server.Shutdown()
	})
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// servePlainCheck reports false, and has done nothing, unless the request is one check with nothing unusual about it.
func (f *Filter) servePlainCheck(ctx context.Context, request *fasthttp.RequestCtx) bool {
	header := &request.Request.Header
	fromAProgram := header.Peek(fasthttp.HeaderOrigin) == nil && string(header.ContentType()) == contentType
	if f.beside != nil || !request.IsPost() || !fromAProgram {
		return false
	}
	var call plainCheck
	if json.Unmarshal(request.PostBody(), &call, strictly) != nil || !call.isWhole() {
		return false
	}
	reply := &request.Response
	reply.Header.SetContentType(contentType)
	reply.AppendBodyString(`{"jsonrpc":"2.0","id":`)
	reply.AppendBody(call.ID)
	p := &call.Params
	err := interopMethods{f}.CheckAccessList(ctx, p.entries, p.safety, p.at)
	if err == nil {
		reply.AppendBodyString(`,"result":null}`)
		return true
	}
	refused := refusal{api.CodeRetry, err.Error()}
	errors.As(err, &refused)
	text, _ := json.Marshal(api.Error{Code: refused.code, Message: refused.text}, jsontext.AllowInvalidUTF8(true))
	reply.AppendBodyString(`,"error":`)
	reply.AppendBody(append(text, '}'))
	return true
}

var (
	strictly    = json.RejectUnknownMembers(true)
	errNotPlain = errors.New("not a plain check")
)

type plainCheck struct {
	Version string      `json:"jsonrpc"`
	ID      plainID     `json:"id"`
	Method  string      `json:"method"`
	Params  checkParams `json:"params"`
}

func (c *plainCheck) isWhole() bool {
	isCheck := c.Method == "interop_checkAccessList" || c.Method == "supervisor_checkAccessList"
	return isCheck && c.Version == "2.0" && c.ID != nil && c.Params.entries != nil && c.Params.at.Timestamp != nil
}

// plainID is a number or a string, as it was written.
type plainID []byte

// UnmarshalJSONFrom implements [json.UnmarshalerFrom].
func (id *plainID) UnmarshalJSONFrom(from *jsontext.Decoder) error {
	if kind := from.PeekKind(); kind != '0' && kind != '"' {
		return errNotPlain
	}
	text, err := from.ReadValue()
	*id = bytes.Clone(text)
	return err
}

type checkParams struct {
	entries []common.Hash
	safety  string
	at      descriptor
}

// UnmarshalJSONFrom implements [json.UnmarshalerFrom].
func (p *checkParams) UnmarshalJSONFrom(from *jsontext.Decoder) error {
	if opening, _ := from.ReadToken(); opening.Kind() != '[' {
		return errNotPlain
	}
	for _, param := range [...]any{&p.entries, &p.safety, &p.at} {
		if from.PeekKind() == 'n' || json.UnmarshalDecode(from, param) != nil {
			return errNotPlain
		}
	}
	if closing, _ := from.ReadToken(); closing.Kind() != ']' {
		return errNotPlain
	}
	return nil
}
