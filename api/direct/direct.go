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

// dialTimeout is that of [http.DefaultTransport].
const dialTimeout = 30 * time.Second

// Transport takes the place of [http.DefaultTransport].
var Transport = newTransport()

func newTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.Proxy = nil
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return Dial(ctx, network, address)
	}
	return transport
}

// Client returns a client that hands a redirect to its caller, like any other reply. Give it a transport with no proxy.
func Client(transport http.RoundTripper) *http.Client {
	return &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}
