package peer

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"
)

// crowd is a listener that first gives many connections on which nothing is ever said. They take no file descriptors, and never time out.
type crowd struct {
	net.Listener
	left int
}

type silent struct {
	net.Conn
	from   net.Addr
	closed context.Context
	close  context.CancelFunc
}

func (c *crowd) Accept() (net.Conn, error) {
	if c.left--; c.left < 0 {
		return c.Listener.Accept()
	}
	conn := &silent{from: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(1+c.left%3))}}
	conn.Conn, _ = net.Pipe()
	conn.closed, conn.close = context.WithCancel(context.Background())
	return conn, nil
}

func (s *silent) Read([]byte) (int, error) { <-s.closed.Done(); return 0, net.ErrClosed }
func (s *silent) Close() error             { s.close(); return s.Conn.Close() }
func (s *silent) RemoteAddr() net.Addr     { return s.from }

func TestStrangersCannotTakeAllTheConnections(t *testing.T) {
	transport := must(New("a", selfSigned(t)))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	full := make(chan struct{})
	serving.Go(func() {
		greet := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "hello") })
		_ = transport.Serve(ctx, &crowd{signaling{listener, sync.OnceFunc(func() { close(full) })}, 4096}, greet)
	})
	select {
	case <-full:
	case <-time.After(time.Minute):
		t.Fatal("with 4,096 strangers connected, nobody else is accepted")
	}
	if got, err := hello(transport, listener.Addr().String()); got != "hello" {
		t.Errorf("a member got %q, %v", got, err)
	}
}

// signaling tells when it is asked for a connection.
type signaling struct {
	net.Listener
	asked func()
}

func (s signaling) Accept() (net.Conn, error) { s.asked(); return s.Listener.Accept() }

func TestWhoeverHasMostConnectionsMakesRoom(t *testing.T) {
	r := newRooms(&crowd{left: 1 << 20})
	accept := func() *guest { return must(r.Accept()).(*guest) }
	member := accept()
	member.admit("voter")
	for range 2 * maxMemberConnections {
		accept().admit("thief")
		accept()
	}
	if member.room != &r.members || r.members.count != maxMemberConnections || r.strangers.count != maxStrangerConnections {
		t.Errorf("there are %d members' connections and %d strangers', and the voter's is closed: %v", r.members.count, r.strangers.count, member.room == nil)
	}
	if _ = member.Close(); len(r.members.guests) != 1 || r.members.count != maxMemberConnections-1 {
		t.Errorf("a closed connection still takes room")
	}
}

// A web page can point a name of its own at the port, and is then of the same origin.
func TestWithoutTLSNoWebPageIsAnswered(t *testing.T) {
	transport := must(New("a", nil))
	transport.Hosts = []string{"voter.internal"}
	addr, _ := serve(t.Context(), transport)
	for _, c := range []struct {
		host, origin string
		want         int
	}{
		{addr, "", http.StatusOK},
		{"localhost:9652", "", http.StatusOK},
		{"[::1]:9652", "", http.StatusOK},
		{"Voter.internal:9652", "", http.StatusOK},
		{"rebound.example:9652", "", http.StatusBadRequest},
		{addr, "https://app.example", http.StatusBadRequest},
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("http://%s/hello", addr), nil)
		if request.Host, request.RequestURI = c.host, ""; c.origin != "" {
			request.Header.Set("Origin", c.origin)
		}
		response := must(transport.Client.Do(request))
		if response.Body.Close(); response.StatusCode != c.want {
			t.Errorf("the host %q and the origin %q got %s", c.host, c.origin, response.Status)
		}
	}
}
