package rpc_test

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/pires/go-proxyproto"

	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
)

// prefaced dials with a header of the PROXY protocol that names a client.
func prefaced(version byte, client string, extras ...proxyproto.TLV) *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			header := proxyproto.HeaderProxyFromAddrs(version, &net.TCPAddr{IP: net.ParseIP(client), Port: 1}, conn.RemoteAddr())
			if err = header.SetTLVs(extras); err == nil {
				_, err = header.WriteTo(conn)
			}
		}
		return conn, err
	}}}
}

func forwarded(lists ...string) websocket.DialOptions {
	return websocket.DialOptions{HTTPHeader: http.Header{"X-Forwarded-For": lists}}
}

func behind(network string, protocol bool) rpc.Options {
	return rpc.Options{Proxies: admit.Proxies{Networks: []netip.Prefix{netip.MustParsePrefix(network), netip.MustParsePrefix("10.0.0.0/8")}, Protocol: protocol}}
}

func TestATrustedProxysClientsHaveSharesOfTheirOwn(t *testing.T) {
	liar := forwarded("192.0.2.2")
	liar.HTTPClient = prefaced(2, "192.0.2.1")
	for name, c := range map[string]struct {
		options       rpc.Options
		greedy, other websocket.DialOptions
		apart         bool
	}{
		"X-Forwarded-For":            {behind("127.0.0.1/32", false), forwarded("192.0.2.1"), forwarded("192.0.2.2"), true},
		"through two proxies":        {behind("127.0.0.1/32", false), forwarded("192.0.2.1, 10.0.0.1"), forwarded("192.0.2.2:80", "10.0.0.1"), true},
		"a client's own header":      {behind("127.0.0.1/32", false), forwarded("192.0.2.1"), forwarded("192.0.2.2, 192.0.2.1"), false},
		"one network of IPv6":        {behind("127.0.0.1/32", false), forwarded("2001:db8::1"), forwarded("2001:db8::2"), false},
		"an untrusted proxy":         {behind("127.0.0.9/32", false), forwarded("192.0.2.1"), forwarded("192.0.2.2"), false},
		"PROXY":                      {behind("127.0.0.1/32", true), websocket.DialOptions{HTTPClient: prefaced(1, "192.0.2.1")}, websocket.DialOptions{HTTPClient: prefaced(2, "192.0.2.2")}, true},
		"X-Forwarded-For over PROXY": {behind("127.0.0.1/32", true), websocket.DialOptions{HTTPClient: prefaced(1, "192.0.2.1")}, liar, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := newToil(t, c.options)
			subscribes := func(as websocket.DialOptions) bool {
				conn, _, err := websocket.Dial(s.ctx, s.URL, &as)
				must(t, err)
				t.Cleanup(func() { _ = conn.CloseNow() })
				return strings.Contains(ask(t, conn, batchOf(8, callOf("belay_subscribe", `"notices","0xffff"`))), "result")
			}
			for subscribes(c.greedy) {
			}
			if got := subscribes(c.other); got != c.apart {
				t.Errorf("once the greedy one has all it can, the other can subscribe: %v", got)
			}
		})
	}
}

// A proxy sends all its clients' requests over the same connections.
func TestASequencerDoesNotWaitForWhoeverLastUsedAProxysConnection(t *testing.T) {
	s, w := newToil(t, behind("127.0.0.1/32", false))
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.URL, "http://"))
	must(t, err)
	defer conn.Close()
	replies := bufio.NewReader(conn)
	check := func(header string) {
		_, err := conn.Write(withHeader(post(checkCall(true)), header))
		must(t, err)
		response, err := http.ReadResponse(replies, nil)
		must(t, err)
		defer response.Body.Close()
		if reply, _ := io.ReadAll(response.Body); string(reply) != validReply {
			t.Errorf("with %s, got %s", header, reply)
		}
	}
	const greedy = "X-Forwarded-For: 192.0.2.1"
	check(greedy)
	s.attack(s.URL, 8, true, withHeader(post(callOf("toil", "")), greedy))
	w.holds(s, s.Public(), 8, 1)
	check(greedy + "\r\nAuthorization: Bearer " + rpctest.SequencerKey)
	check("X-Forwarded-For: 192.0.2.2")
	s.serves()
}

func TestAKeyMayBeThePasswordInAURL(t *testing.T) {
	const block = `{"number":"0x9","hash":"0x0000000000000000000000000000000000000000000000000000000000000009"}`
	door, announce := open(t, rpctest.NewServer(new(rpctest.Backend))), callOf("belay_announceRewind", `"901",`+block+","+block+`,{"number":"0x1"}`)
	for credentials, want := range map[string]string{
		":" + rpctest.SequencerKey: `"rolled-back"`, "anyone:" + rpctest.SequencerKey: `"rolled-back"`,
		rpctest.SequencerKey: "needs the key", ":guess": "needs the key",
	} {
		url := strings.Replace(door.URL, "://", "://"+credentials+"@", 1)
		for _, reply := range []string{overHTTP(t, url, nil, announce), overWebSocket(t, url, nil, announce)} {
			if !strings.Contains(reply, want) {
				t.Errorf("%s got %s", credentials, reply)
			}
		}
	}
}
