// Package direct is how every client of Belay's reaches a server: at the address that it was given, and at no other.
// Requests carry keys, tokens and backups, and replies are trusted. So no client obeys HTTP_PROXY or HTTPS_PROXY, which
// a machine often has for another purpose, and none follows a redirect.
package direct

import (
	"context"
	"net"
	"net/http"
	"time"
)

const dialTimeout = 30 * time.Second

// Transport takes the place of [http.DefaultTransport], and has its limits.
var Transport = &http.Transport{
	DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return Dial(ctx, network, address)
	},
	ForceAttemptHTTP2: true, MaxIdleConns: 100, IdleConnTimeout: 90 * time.Second,
	TLSHandshakeTimeout: 10 * time.Second, ExpectContinueTimeout: time.Second,
}

// Client returns a client that hands a redirect to its caller, like any other reply. Give it a transport with no proxy.
func Client(transport http.RoundTripper) *http.Client {
	return &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}
