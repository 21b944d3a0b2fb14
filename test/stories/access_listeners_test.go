package stories

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

func TestAccess_BothListenersServeHTTPSAndTakeARenewedCertificate(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	connect := func(trusted *tls.Config) {
		secret, err1 := client.ReadSecret(v.config.JWTSecretFile)
		public, err2 := newClient([]string{"https://" + v.config.Listen.RPC}, client.Options{Timeout: patience, TLS: trusted})
		admin, err3 := newAdminTLS([]string{"https://" + v.config.Listen.Admin}, secret, trusted)
		must(t, errors.Join(err1, err2, err3))
		t.Cleanup(public.Close)
		t.Cleanup(admin.Close)
		v.client, v.admin = public, admin
	}
	plain := v.client
	connect(v.certify())
	v.start()
	source, consumer := n.pair()
	v.says(consumer.Message(0), "valid cross-unsafe")
	n.A.Move(source.Parent.Child(emit("rival")))
	ctx, heard := context.WithTimeout(t.Context(), patience)
	if err := v.client.FollowNotices(ctx, 0, func(api.Notice) { heard() }); !errors.Is(err, context.Canceled) {
		t.Errorf("following notices: %v", err)
	}
	if _, err := plain.Node(t.Context()); err == nil {
		t.Error("a request in the clear was answered")
	}

	connect(v.certify())
	v.ready()
	v.resume(v.halt("over TLS"))
	connect(nil)
	if _, err := v.client.Node(t.Context()); err == nil {
		t.Error("a certificate that nobody vouches for was trusted")
	}
}

// Somebody with no token asks the admin listener for its metrics on a few connections, begins a second request on each
// before the first is answered, and goes away. That is plain HTTP pipelining.
func TestAccess_PipelinedScrapesLeaveTheAdminListenerServing(t *testing.T) {
	needsRealProcesses("sockets that fill")
	_, v := alone(t)
	const scrape = "GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n"
	for round := range 10 {
		var conns []net.Conn
		for k := range 16 {
			conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 7, byte(1+k%4+4*round))}}).Dial("tcp", v.config.Listen.Admin)
			must(t, err)
			conns = append(conns, conn)
		}
		for range 2 {
			for _, conn := range conns {
				_, _ = io.WriteString(conn, scrape)
			}
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(100 * time.Millisecond)
		for _, conn := range conns {
			conn.Close()
		}
	}

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := v.admin.Halt(ctx, api.HaltRequest{Reason: "after the strangers have gone"}); err != nil {
		t.Errorf("a halt: %v", err)
	}
	response, err := (&http.Client{Timeout: 20 * time.Second}).Get("http://" + v.config.Listen.Admin + "/healthz")
	if err != nil {
		t.Fatalf("the strangers have gone, and /healthz does not answer: %v", err)
	}
	response.Body.Close()
}
