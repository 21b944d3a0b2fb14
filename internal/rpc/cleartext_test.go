package rpc_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/pires/go-proxyproto"
	"github.com/pires/go-proxyproto/tlvparse"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/background"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
)

// farListener is a listener on loopback that seems to be at 10.0.0.1, and whose clients seem to be at another address.
type farListener struct {
	net.Listener
	client string
}

type farConn struct {
	net.Conn
	client string
}

func listenAsIfFor(t *testing.T, client string) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return farListener{listener, client}
}

func (l farListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return farConn{conn, l.client}, err
}

func (c farConn) LocalAddr() net.Addr  { return &net.TCPAddr{IP: net.ParseIP("10.0.0.1"), Port: 1} }
func (c farConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.client), Port: 2} }

// postAs calls the method test_keyless with a bearer token, and gives the reply's status, body and header about the key.
func postAs(t *testing.T, client *http.Client, url, token string) (status int, body, wrongKey string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(callOf("test_keyless", "")))
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Close = true
	response, err := client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, string(text), response.Header.Get(api.WrongKeyHeader)
}

func TestNoKeyOrTokenIsTakenInTheClearFromAnotherMachine(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	https := &tls.Config{Certificates: certified.TLS.Certificates, MinVersion: tls.VersionTLS12}
	proxies := admit.Proxies{Networks: []netip.Prefix{netip.MustParsePrefix("10.0.1.0/24")}}
	for name, c := range map[string]struct {
		client  string
		options rpc.Options
		taken   bool
	}{
		"from another machine":      {"10.0.0.2", rpc.Options{}, false},
		"past the proxies":          {"10.0.0.2", rpc.Options{Proxies: proxies}, false},
		"from a proxy that relays":  {"10.0.1.2", rpc.Options{Proxies: admit.Proxies{Networks: proxies.Networks, Protocol: true}}, false},
		"from a named proxy":        {"10.0.1.2", rpc.Options{Proxies: proxies}, true},
		"over HTTPS":                {"10.0.0.2", rpc.Options{TLS: https}, true},
		"from loopback":             {"127.0.0.2", rpc.Options{}, true},
		"from the machine's own":    {"10.0.0.1", rpc.Options{}, true},
		"if the network is trusted": {"10.0.0.2", rpc.Options{TrustsNetwork: true}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c.options.JWTSecret = rpctest.Secret
			server := rpc.New(new(rpctest.Backend), c.options)
			server.Handle("test_keyless", rpc.WithoutParams(func(ctx context.Context) (bool, error) { return caller.Keyless(ctx), nil }))
			public, admin := listenAsIfFor(t, c.client), listenAsIfFor(t, c.client)
			defer background.Start(func(ctx context.Context) { _ = server.Serve(ctx, public, admin) })()
			scheme := "http://"
			if c.options.TLS != nil {
				scheme = "https://"
			}

			client := certified.Client()
			if c.options.Proxies.Protocol {
				client = prefaced(2, "192.0.2.1")
			}
			status, body, wrongKey := postAs(t, client, scheme+public.Addr().String(), rpctest.SequencerKey)
			if status != http.StatusOK || strings.Contains(body, `"result":false`) != c.taken || (wrongKey == "") != c.taken {
				t.Errorf("a key gets %d and %s, with %s: %q", status, body, api.WrongKeyHeader, wrongKey)
			}
			claims := jwt.MapClaims{"iat": time.Now().Unix()}
			token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(rpctest.Secret[:])
			if err != nil {
				t.Fatal(err)
			}
			status, body, _ = postAs(t, certified.Client(), scheme+admin.Addr().String(), token)
			if (status == http.StatusOK) != c.taken || strings.Contains(body, "needs HTTPS") == c.taken {
				t.Errorf("a token gets %d and %s", status, body)
			}
		})
	}
}

// Such a proxy may pass on a client's bytes as they are, and so plain HTTP from anywhere.
func TestAKeyCountsBehindThePROXYProtocolOnlyIfTheProxyHasEndedTLS(t *testing.T) {
	saying := func(client byte) []proxyproto.TLV {
		extra, err := tlvparse.PP2SSL{Client: client, TLV: []proxyproto.TLV{{Type: proxyproto.PP2_SUBTYPE_SSL_VERSION, Value: []byte("TLSv1.3")}}}.Marshal()
		must(t, err)
		return []proxyproto.TLV{extra}
	}
	for name, c := range map[string]struct {
		proxy  string
		client *http.Client
		taken  bool
	}{
		"version 1":                     {"10.0.1.2", prefaced(1, "192.0.2.1"), false},
		"version 2":                     {"10.0.1.2", prefaced(2, "192.0.2.1"), false},
		"it says that there was no TLS": {"10.0.1.2", prefaced(2, "192.0.2.1", saying(0)...), false},
		"it says that there was":        {"10.0.1.2", prefaced(2, "192.0.2.1", saying(tlvparse.PP2_BITFIELD_CLIENT_SSL)...), true},
		"its own machine's client":      {"10.0.1.2", prefaced(1, "127.0.0.1"), false},
		"it is on this machine":         {"127.0.0.1", prefaced(1, "192.0.2.1"), false},
		"so is its client":              {"127.0.0.1", prefaced(1, "127.0.0.1"), true},
	} {
		t.Run(name, func(t *testing.T) {
			server := rpc.New(new(rpctest.Backend), behind("127.0.0.1/32", true))
			server.Handle("test_keyless", rpc.WithoutParams(func(ctx context.Context) (bool, error) { return caller.Keyless(ctx), nil }))
			public, admin := listenAsIfFor(t, c.proxy), listenAsIfFor(t, c.proxy)
			defer background.Start(func(ctx context.Context) { _ = server.Serve(ctx, public, admin) })()
			status, body, wrongKey := postAs(t, c.client, "http://"+public.Addr().String(), rpctest.SequencerKey)
			if status != http.StatusOK || strings.Contains(body, `"result":false`) != c.taken || (wrongKey == "") != c.taken {
				t.Errorf("a key gets %d and %s, with %s: %q", status, body, api.WrongKeyHeader, wrongKey)
			}
		})
	}
}
