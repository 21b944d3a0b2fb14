package agentlink

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

const (
	// callTimeout bounds a dial, a handshake, and a small call.
	callTimeout    = 2 * time.Second
	maxStatusBytes = 4 << 10
	maxReasonBytes = 200
	maxConnections = 32
)

var errOtherKey = errors.New("whoever listens there does not have the agent's public_key")

// Client asks one chain's agent. It is safe for concurrent use, and connects when first asked.
// Each call has a connection to itself, so that none waits behind a large block.
type Client struct {
	Config    config.ChainAgent
	base      string
	transport *http.Transport
	checked   atomic.Pointer[checkup]
	// disproved, unless nil, is a word that a posted block has contradicted.
	disproved atomic.Pointer[Released]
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
	return &Client{Config: agent, base: "https://" + agent.Address + prefix(chain), transport: &http.Transport{
		DialContext: (&net.Dialer{Timeout: callTimeout}).DialContext, TLSClientConfig: pinned, TLSHandshakeTimeout: callTimeout,
		MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections, IdleConnTimeout: time.Minute,
		MaxResponseHeaderBytes: maxStatusBytes, DisableCompression: true,
	}}
}

// Close releases the connections that are not in use.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// Status asks the agent how it is.
func (c *Client) Status(ctx context.Context) (status Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := c.get(ctx, StatusPath)
	if err != nil {
		return Status{}, err
	}
	defer reply.Body.Close()
	if err := json.UnmarshalRead(io.LimitReader(reply.Body, maxStatusBytes), &status); err != nil {
		return Status{}, err
	}
	return status, nil
}

// Unsent asks whether the batcher has never been given a block, nor any built on it. True is the agent's word for a
// moment after the call began. It promises nothing for later: a chain that returns to the block will post it.
func (c *Client) Unsent(ctx context.Context, number, timestamp uint64) (bool, error) {
	status, err := c.Status(ctx)
	return status.Released.Excludes(number, timestamp, time.Now()) && !c.bypassed(status.Released), err
}

// get follows no redirect. The caller closes the reply's body.
func (c *Client) get(ctx context.Context, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.base+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", bearer(c.Config.Token))
	reply, err := c.transport.RoundTrip(request)
	if err != nil || reply.StatusCode == http.StatusOK {
		return reply, err
	}
	defer reply.Body.Close()
	reason, _ := io.ReadAll(io.LimitReader(reply.Body, maxReasonBytes))
	return nil, fmt.Errorf("the agent says %q", bytes.TrimSpace(reason))
}
