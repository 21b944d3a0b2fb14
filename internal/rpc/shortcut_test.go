package rpc_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/background"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/test/eventually"
)

// pools is a front door for a key's single calls. Its backend can revoke that key, and withhold its answers.
type pools struct {
	rpctest.Backend
	revoked  atomic.Bool
	withheld atomic.Pointer[chan struct{}]

	t       *testing.T
	server  *rpc.Server
	door    rpctest.Door
	secured bool
}

func (p *pools) Key(token []byte) (api.Key, bool) {
	key, inForce := p.Backend.Key(token)
	return key, inForce && !p.revoked.Load()
}

func (p *pools) Pending(*check.Round) <-chan struct{} {
	if until := p.withheld.Load(); until != nil {
		return *until
	}
	return nil
}

func (p *pools) withhold() (release func()) {
	until := make(chan struct{})
	p.withheld.Store(&until)
	return func() { p.withheld.Store(nil); close(until) }
}

func (p *pools) awaitCall() {
	eventually.Holds(p.t, "the call waits", func() bool { return p.server.Singles(rpctest.EntryKey) == 1 })
}

// withPools runs a test in the clear, and with TLS.
func withPools(t *testing.T, transferTimeout time.Duration, test func(*testing.T, *pools)) {
	t.Parallel()
	for name, secured := range map[string]bool{"plain": false, "tls": true} {
		t.Run(name, func(t *testing.T) {
			p, options := &pools{t: t, secured: secured}, rpc.Options{}
			if secured {
				other := httptest.NewTLSServer(nil)
				other.Close()
				options.TLS = &tls.Config{Certificates: other.TLS.Certificates}
			}
			p.server = rpc.New(p, options)
			p.server.SetTransferTimeout(transferTimeout)
			p.door = open(t, p.server)
			test(t, p)
		})
	}
}

// pool is one connection.
type pool struct {
	net.Conn
	t  *testing.T
	in *bufio.Reader
}

func (p *pools) dial() *pool {
	conn, err := net.Dial("tcp", strings.TrimPrefix(p.door.URL, "http://"))
	must(p.t, err)
	must(p.t, conn.SetDeadline(time.Now().Add(2*time.Minute)))
	if p.secured {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // It is a test's own.
	}
	p.t.Cleanup(func() { _ = conn.Close() })
	return &pool{conn, p.t, bufio.NewReader(conn)}
}

// regular returns a connection on which the shortcut is open.
func (p *pools) regular() *pool {
	c := p.dial()
	for range 2 {
		if reply := c.ask(singleCall); !strings.Contains(reply, validReply) {
			p.t.Fatalf("a single call got %s", reply)
		}
	}
	return c
}

func (c *pool) send(parts ...string) {
	for _, part := range parts {
		_, _ = io.WriteString(c, part) // A refused request may be cut short.
	}
}

// reply returns all of the next final response but its date.
func (c *pool) reply() string {
	response, err := http.ReadResponse(c.in, nil)
	must(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(c.t, err)
	if response.StatusCode == http.StatusContinue {
		return "continue, " + c.reply()
	}
	response.Header.Del("Date")
	return fmt.Sprint(response.Proto, response.Status, response.Close, response.Header, string(body))
}

func (c *pool) ask(parts ...string) string {
	c.send(parts...)
	return c.reply()
}

const entryHeader = "Host: localhost\r\nAuthorization: Bearer " + rpctest.EntryKey + "\r\n"

func postWith(header, body string) string {
	return fmt.Sprintf("POST / HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s", header, len(body), body)
}

var singleCall = postWith(entryHeader, checkCall(true))

func TestAKeysLaterSingleCallsTakeTheShortcut(t *testing.T) {
	withPools(t, time.Minute, func(t *testing.T, p *pools) {
		c := p.dial()
		for k, request := range []string{singleCall, singleCall, postWith(entryHeader, checkCall(true)+" "), singleCall} {
			release := p.withhold()
			c.send(request)
			p.awaitCall()
			if hasExchange := p.server.Keyed().InUse(admit.Memory) > 0; hasExchange != (k == 0) {
				t.Errorf("call %d has an exchange: %v", k, hasExchange)
			}
			release()
			c.reply()
		}
	})
}

func TestARequestIsAnsweredAlikeWhetherOrNotTheShortcutIsOpen(t *testing.T) {
	valid := checkCall(true)
	instead := func(old, other string) string { return strings.Replace(singleCall, old, other, 1) }
	opStack := func(list string) string {
		return postWith(entryHeader, callOf("interop_checkAccessList", list+`,"cross-unsafe",{"timestamp":"0x12c"}`))
	}
	requests := map[string]string{
		"the same":       singleCall,
		"another ID":     postWith(entryHeader, strings.Replace(valid, `"id":1`, `"id":"seven"`, 1)),
		"a probe":        opStack(`[]`),
		"malformed":      opStack(`["0x` + strings.Repeat("09", 32) + `"]`),
		"a batch of one": postWith(entryHeader, "["+valid+"]"),
		"a batch":        postWith(entryHeader, batchOf(200, valid)),
		"no check":       postWith(entryHeader, callOf("belay_gate", `"901"`)),
		"no JSON":        postWith(entryHeader, strings.Repeat("x", len(valid))),
		"no body":        postWith(entryHeader, ""),
		"a notification": postWith(entryHeader, strings.Replace(valid, `"id":1,`, ``, 1)),
		"no key":         postWith("Host: localhost\r\n", valid),
		"a wrong key":    instead(rpctest.EntryKey, "wrong-key"),
		"another host":   instead("localhost", "elsewhere.example"),
		"another path":   instead("POST /", "POST /healthz"),
		"another method": instead("POST", "PUT"),
		"HTTP/1.0":       instead("HTTP/1.1", "HTTP/1.0"),
		"a web page's":   postWith(entryHeader+"Origin: https://elsewhere.example\r\n", valid),
		"the last":       postWith(entryHeader+"Connection: close\r\n", valid),
		"expectant":      postWith(entryHeader+"Expect: 100-continue\r\n", valid),
		"two lengths":    postWith(entryHeader+"Content-Length: 1\r\n", valid),
		"chunked": fmt.Sprintf("POST / HTTP/1.1\r\n%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n",
			entryHeader, len(valid), valid),
	}
	withPools(t, time.Minute, func(t *testing.T, p *pools) {
		for name, request := range requests {
			want := p.dial().ask(request)
			for _, cut := range []int{0, 9, strings.Index(request, "\r\n\r\n") + 4, len(request) - 1} {
				if got := p.regular().ask(request[:cut], request[cut:]); got != want {
					t.Errorf("%s, cut at %d, got\n%.300s, want\n%.300s", name, cut, got, want)
				}
			}
		}
	})
}

func TestRepliesKeepTheOrderOfRequestsThatDidNotWait(t *testing.T) {
	withPools(t, time.Minute, func(t *testing.T, p *pools) {
		c, release := p.regular(), p.withhold()
		c.send(singleCall)
		p.awaitCall()
		c.send(postWith(entryHeader, callOf("belay_gate", `"901"`)), singleCall+singleCall, singleCall)
		must(t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
		release()
		for k, want := range []string{validReply, `"halts"`, validReply, validReply, validReply} {
			if got := c.reply(); !strings.Contains(got, want) {
				t.Errorf("reply %d is %s", k, got)
			}
		}
	})
}

func TestARevokedKeyLosesTheShortcutAtOnce(t *testing.T) {
	withPools(t, time.Minute, func(t *testing.T, p *pools) {
		c := p.regular()
		p.revoked.Store(true)
		c.send(singleCall)
		// Its connections are soon closed too.
		if response, err := http.ReadResponse(c.in, nil); err == nil {
			defer response.Body.Close()
			if response.Header.Get(api.WrongKeyHeader) == "" {
				t.Error("it was served as the key's")
			}
		}
	})
}

func TestARequestThatNeverEndsIsCutOffOnTheShortcut(t *testing.T) {
	withPools(t, 5*time.Second, func(t *testing.T, p *pools) {
		c := p.regular()
		c.send(singleCall[:len(singleCall)-1])
		if _, err := io.Copy(io.Discard, c); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("it was kept")
		}
	})
}

// piped is a listener whose first connection has no buffer, so that a reply stalls as soon as it is not read.
type piped struct {
	net.Listener
	first net.Conn
}

func (p *piped) Accept() (conn net.Conn, _ error) {
	if conn, p.first = p.first, nil; conn != nil {
		return conn, nil
	}
	return p.Listener.Accept()
}

func TestAClientThatReadsNoReplyIsCutOffOnTheShortcut(t *testing.T) {
	t.Parallel()
	server := rpctest.NewServer(new(rpctest.Backend))
	server.SetTransferTimeout(5 * time.Second)
	public, admin := httptest.NewUnstartedServer(nil).Listener, httptest.NewUnstartedServer(nil).Listener
	near, far := net.Pipe()
	t.Cleanup(background.Start(func(ctx context.Context) { _ = server.Serve(ctx, &piped{public, far}, admin) }))
	must(t, near.SetDeadline(time.Now().Add(2*time.Minute)))
	c := &pool{near, t, bufio.NewReader(near)}
	c.ask(singleCall)
	var err error
	for err == nil {
		_, err = io.WriteString(c, singleCall)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("it was kept")
	}
}

func TestACallOnTheShortcutIsAnsweredThoughTheServerStops(t *testing.T) {
	withPools(t, time.Minute, func(t *testing.T, p *pools) {
		c, release := p.regular(), p.withhold()
		c.send(singleCall)
		p.awaitCall()
		stopped := time.Now()
		go p.door.Stop()
		time.Sleep(100 * time.Millisecond)
		release()
		// The server waits for only 2 s, which a starved machine may outlast.
		if said, _ := io.ReadAll(c); !strings.Contains(string(said), validReply) && time.Since(stopped) < 2*time.Second {
			t.Errorf("it got %q", said)
		}
	})
}
