package agentlink

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/base/jsondepth"
	"github.com/meridian-network/belay/internal/base/machine"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

const (
	// callTimeout bounds a dial, a handshake, and a small call.
	callTimeout    = 2 * time.Second
	maxStatusBytes = 4 << 10
	maxReasonBytes = 200
	maxConnections = 32
	// minPromptGap keeps an agent from making validators flood its node with polls, and minDraftGap from keeping them busy.
	minPromptGap, minDraftGap = 50 * time.Millisecond, 2 * time.Millisecond
)

var errOtherKey = errors.New("whoever listens there does not have the agent's public_key")

// Client asks one chain's agent. It is safe for concurrent use, and connects when first asked.
// Each call has a connection to itself, so that none waits behind a large block.
type Client struct {
	Config    config.ChainAgent
	base      string
	transport *http.Transport
	life      context.Context
	close     context.CancelFunc
	checked   atomic.Pointer[checkup]
}

// NewClient returns a client. Close releases its connections.
func NewClient(chain message.ChainID, agent config.ChainAgent) *Client {
	pinned := &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // The key takes the place of a name and an authority.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !ed25519.PublicKey(agent.PublicKey[:]).Equal(state.PeerCertificates[0].PublicKey) {
				return errOtherKey
			}
			return nil
		},
	}
	c := &Client{Config: agent, base: "https://" + agent.Address + prefix(chain), transport: &http.Transport{
		DialContext: machine.Dialer(callTimeout), TLSClientConfig: pinned, TLSHandshakeTimeout: callTimeout,
		MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections, IdleConnTimeout: time.Minute,
		MaxResponseHeaderBytes: maxStatusBytes, DisableCompression: true,
	}}
	c.life, c.close = context.WithCancel(context.Background())
	return c
}

// Close ends the stream of heads, and releases the connections that are not in use.
func (c *Client) Close() {
	c.close()
	c.transport.CloseIdleConnections()
}

// Status asks the agent how it is.
func (c *Client) Status(ctx context.Context) (status Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := c.get(ctx, StatusPath)
	if err != nil {
		return Status{}, err
	}
	defer reply.Close()
	if err := json.UnmarshalRead(io.LimitReader(jsondepth.Limit(reply), maxStatusBytes), &status); err != nil {
		return Status{}, err
	}
	return status, nil
}

// Receipts opens a block's compact receipts. The caller verifies them, bounds their size and time, and closes the stream.
func (c *Client) Receipts(ctx context.Context, block common.Hash) (io.ReadCloser, error) {
	return c.get(ctx, ReceiptsPath+block.Hex())
}

// Heads calls prompt whenever the agent sees a new head, until the stream fails or the client is closed.
func (c *Client) Heads(ctx context.Context, prompt func()) error {
	heads := make([]byte, 64)
	return c.listen(ctx, HeadsPath, minPromptGap, func(stream io.Reader) error {
		_, err := stream.Read(heads)
		if err == nil {
			prompt()
		}
		return err
	})
}

// listen calls next for each event of a stream, with a pause between.
func (c *Client) listen(ctx context.Context, path string, pause time.Duration, next func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.life, cancel)()
	stream, err := c.get(ctx, path)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		if err := next(stream); err != nil {
			return err
		}
		if !sleep.For(ctx, pause) {
			return ctx.Err()
		}
	}
}

// get follows no redirect. The caller closes the reply's body.
func (c *Client) get(ctx context.Context, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.base+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", bearer(c.Config.Token.Bytes()))
	reply, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if reply.StatusCode == http.StatusOK {
		return reply.Body, nil
	}
	defer reply.Body.Close()
	reason, _ := io.ReadAll(io.LimitReader(reply.Body, maxReasonBytes))
	return nil, fmt.Errorf("the agent says %q", bytes.TrimSpace(reason))
}
