package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/direct"
	"github.com/meridian-network/belay/api/urlkeys"
)

const (
	// maxConnections bounds the requests outstanding at one validator.
	maxConnections   = 256
	maxResponseBytes = 64 << 20
	// firstReplyGuess allows for connecting to a distant validator.
	firstReplyGuess = 100 * time.Millisecond
)

// validator is one validator, as this client sees it.
type validator struct {
	index int
	url   string
	host  string
	// keys are those in url, which no error may show.
	keys urlkeys.Keys
	// bare is set if url has nothing that could be even a short key.
	bare bool
	pool *pool
	// waits has the connections of calls that wait for a transaction or a block, so that those leave other calls theirs.
	waits *pool
	// streams is for what fasthttp cannot do: WebSockets, and a backup.
	streams *http.Client
	// token, if set, makes the credentials for a request, from its body or else its path.
	token    func(body []byte) (string, error)
	answers  answerMemo
	holder   holder
	streamer streamer

	outstanding atomic.Int32
	// unreached is set if its latest attempt got no reply.
	unreached atomic.Bool
	// lastTook is how long its latest reply took, in nanoseconds.
	lastTook atomic.Int64
	// slowest, unless nil, is the slowest of its recent replies, and heardAt the time of its last.
	slowest atomic.Pointer[timedReply]
	heardAt atomic.Pointer[time.Time]
	// soundedAt, unless nil, is when it was last asked whether it is paused.
	soundedAt atomic.Pointer[time.Time]
	// probeAt is zero while it is trusted. Otherwise it is when to try it again.
	// The router's lock guards it.
	probeAt time.Time
}

func newValidator(index int, address string, options Options) (*validator, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("its URL is not of the form http://host:port or https://host:port")
	}
	secure := parsed.Scheme == "https"
	v := &validator{index: index, url: address, host: fasthttp.AddMissingPort(parsed.Host, secure)}
	v.keys, v.bare = urlkeys.Of(parsed, nil), parsed.User == nil && parsed.RequestURI() == "/"
	dial := options.Dial
	if dial == nil {
		dial = direct.Dial
	}
	connect := func(ctx context.Context) (net.Conn, error) {
		conn, err := dial(ctx, "tcp", v.host)
		if err != nil || !secure {
			return conn, err
		}
		return handshake(ctx, conn, options.TLS, parsed.Hostname())
	}
	v.pool, v.waits = newPool(connect), newPoolOf(maxWaitConnections, connect)
	v.streams = direct.Client(&http.Transport{DialContext: dial, TLSClientConfig: options.TLS.Clone()})
	if options.Key != "" {
		v.token = func([]byte) (string, error) { return options.Key, nil }
	}
	v.holder.sent, v.holder.arrived = map[int]*call{}, make(chan struct{}, 1)
	v.streamer.life, v.streamer.end = context.WithCancelCause(context.Background())
	v.lastTook.Store(int64(firstReplyGuess))
	return v, nil
}

// handshake secures a connection to a host, or closes it.
func handshake(ctx context.Context, conn net.Conn, config *tls.Config, host string) (net.Conn, error) {
	config = cmp.Or(config.Clone(), new(tls.Config))
	config.ServerName = cmp.Or(config.ServerName, host)
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return secured, nil
}

// post sends a request's body, and lends the reply's to read.
func (v *validator) post(connections *pool, timeout time.Duration, body []byte, read func(reply []byte) error) error {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	request.SetRequestURI(v.url)
	request.Header.SetMethod(fasthttp.MethodPost)
	request.Header.SetContentType("application/json")
	request.SetBodyRaw(body)
	if v.token != nil {
		token, err := v.token(body)
		if err != nil {
			return err
		}
		request.Header.Set(fasthttp.HeaderAuthorization, "Bearer "+token)
	}
	if err := connections.do(request, response, time.Now().Add(timeout)); err != nil {
		return &UnreachableError{v.host, err}
	}
	if status := response.StatusCode(); status != fasthttp.StatusOK {
		return v.keys.HideIn(v.refusal(status, response.Body()))
	}
	return v.keys.HideIn(read(response.Body()))
}

func (v *validator) refusal(status int, body []byte) error {
	if status == fasthttp.StatusUnauthorized {
		return fmt.Errorf("%w by %s%s", ErrUnauthorized, v.host, v.quote(body))
	}
	var r response
	hasError := status == fasthttp.StatusServiceUnavailable && json.Unmarshal(body, &r) == nil && r.Error != nil
	if hasError && r.Error.Code == api.CodeRetry { // With that status any other is a gateway's own.
		return r.Error
	}
	return fmt.Errorf("belay: %s: HTTP %d%s", v.host, status, v.quote(body))
}

// quote returns the start of an error page, unless that might repeat a key from the URL.
func (v *validator) quote(page []byte) string {
	if !v.bare {
		return ""
	}
	return fmt.Sprintf(": %.200s", bytes.Join(bytes.Fields(page), []byte(" ")))
}
