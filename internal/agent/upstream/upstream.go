// Package upstream calls one of the programs beside an agent, by JSON-RPC.
package upstream

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api/urlkeys"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/rpcdial"
)

const (
	// Timeout bounds each call.
	Timeout = 30 * time.Second
	// MaxBytes bounds a message.
	MaxBytes = 256 << 20
)

// Client is a connection to a node, a batcher or the like. It connects when first asked.
type Client struct {
	url     string
	options []rpc.ClientOption
	timeout time.Duration
	client  atomic.Pointer[rpc.Client]
}

// New returns a client of a URL, or nil if that is empty.
func New(url string, options ...rpc.ClientOption) *Client {
	if url == "" {
		return nil
	}
	return &Client{url: url, timeout: Timeout, options: append(options, rpc.WithWebsocketMessageSizeLimit(MaxBytes))}
}

// Within gives a new client another bound than [Timeout], and returns it.
func (u *Client) Within(timeout time.Duration) *Client {
	u.timeout = timeout
	return u
}

// Name is the program's host and port. It has none of the URL's secrets.
func (u *Client) Name() string { return config.NodeName(u.url) }

// Call returns the program's own error, as an [rpc.Error], or else one that says why it gave no reply.
func (u *Client) Call(ctx context.Context, result any, method string, params ...any) error {
	return u.use(ctx, func(ctx context.Context, client *rpc.Client) error {
		return client.CallContext(ctx, result, method, params...)
	})
}

// CallAll makes several calls in one request. It returns the first error, as [Client.Call] would.
func (u *Client) CallAll(ctx context.Context, calls ...rpc.BatchElem) error {
	return u.use(ctx, func(ctx context.Context, client *rpc.Client) error {
		err := client.BatchCallContext(ctx, calls)
		for _, call := range calls {
			err = cmp.Or(err, call.Error)
		}
		return err
	})
}

func (u *Client) use(ctx context.Context, ask func(context.Context, *rpc.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, u.timeout)
	defer cancel()
	client, err := u.connect(ctx)
	if err == nil {
		err = ask(ctx, client)
	}
	if err == nil {
		return nil
	}
	// A WebSocket may be half open, and calls that are made again keep go-ethereum from finding that out.
	if client != nil && ctx.Err() != nil && u.client.CompareAndSwap(client, nil) {
		time.AfterFunc(u.timeout, client.Close) // Other calls may yet get their replies.
	}
	keys := u.keys()
	if own, itsOwn := errors.AsType[rpc.Error](err); itsOwn {
		r := &refusal{code: own.ErrorCode(), text: keys.Hide(own.Error())}
		if withData, has := errors.AsType[rpc.DataError](err); has {
			if text := fmt.Sprint(withData.ErrorData()); keys.Hide(text) == text {
				r.data = withData.ErrorData()
			}
		}
		return r
	}
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err // The URL may hold a secret.
	}
	return fmt.Errorf("asking %s: %w", u.Name(), keys.HideIn(err))
}

func (u *Client) keys() urlkeys.Keys {
	endpoint, headers, err := config.SplitNodeURL(u.url)
	if err != nil { // Nothing was sent, so nothing is quoted.
		return nil
	}
	return urlkeys.Of(endpoint, headers)
}

// refusal is a program's own error, without the keys of its URL.
type refusal struct {
	code int
	text string
	data any
}

func (r *refusal) Error() string  { return r.text }
func (r *refusal) ErrorCode() int { return r.code }
func (r *refusal) ErrorData() any { return r.data }

// Refused reports whether an error is the program's own.
func Refused(err error) bool { return Says(err, "") }

// TooLarge reports whether a program's HTTP server refused a request for its size.
func TooLarge(err error) bool {
	reply, isHTTP := errors.AsType[rpc.HTTPError](err)
	return isHTTP && reply.StatusCode == http.StatusRequestEntityTooLarge
}

// Says reports whether a program refused a call with some words, in lower case. Some give no code that would tell.
func Says(err error, words string) bool {
	refusal, refused := errors.AsType[rpc.Error](err)
	return refused && strings.Contains(strings.ToLower(refusal.Error()), words)
}

// Ask is [Client.Call] with the method's name in any error.
func (u *Client) Ask(ctx context.Context, result any, method string, params ...any) error {
	if err := u.Call(ctx, result, method, params...); err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	return nil
}

// Pass is [Client.Call] for a reply that is passed on. If the program gives none, the caller gets the code -32000.
// That matters, because op-batcher exits when miner_setMaxDASize fails with one of JSON-RPC's standard codes.
func (u *Client) Pass(ctx context.Context, method string, params ...any) (result json.RawMessage, err error) {
	err = u.Call(ctx, &result, method, params...)
	return result, err
}

// connect loads the client only once for each use, since a call that runs out of time takes it away.
func (u *Client) connect(ctx context.Context) (*rpc.Client, error) {
	for {
		if client := u.client.Load(); client != nil {
			return client, nil
		}
		client, err := rpcdial.Dial(ctx, u.url, u.options...)
		if err != nil || u.client.CompareAndSwap(nil, client) {
			return client, err
		}
		client.Close()
	}
}

// Close ends the connection. A nil client has none.
func (u *Client) Close() {
	if u == nil {
		return
	}
	if client := u.client.Load(); client != nil {
		client.Close()
	}
}
