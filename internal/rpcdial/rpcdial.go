// Package rpcdial connects go-ethereum's JSON-RPC client to a configured URL, by the rules of [direct].
package rpcdial

import (
	"context"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"

	"github.com/meridian-network/belay/api/direct"
	"github.com/meridian-network/belay/internal/config"
)

// Dial returns a client that sends the headers which follow the URL's #. The options come last, and so prevail.
func Dial(ctx context.Context, url string, options ...rpc.ClientOption) (*rpc.Client, error) {
	endpoint, headers, err := config.SplitNodeURL(url)
	if err != nil {
		return nil, err
	}
	own := []rpc.ClientOption{
		rpc.WithHeaders(headers),
		rpc.WithHTTPClient(direct.Client(direct.Transport)),
		rpc.WithWebsocketDialer(websocket.Dialer{NetDialContext: direct.Transport.DialContext}),
	}
	return rpc.DialOptions(ctx, endpoint.String(), append(own, options...)...)
}
