package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// selfSigned returns a certificate for loopback that is its own authority.
func selfSigned(t *testing.T) *config.TLS {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	write := func(kind string, der []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	cert := write("CERTIFICATE", must(x509.CreateCertificate(rand.Reader, template, template, public, private)))
	return &config.TLS{CAFile: cert, CertFile: cert, KeyFile: write("PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(private)))}
}

// serve answers /hello, and on /echo greets and then echoes a stream.
func serve(ctx context.Context, transport *Transport) (addr string, ended <-chan error) {
	mux := http.NewServeMux()
	mux.HandleFunc("/hello", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "hello") })
	mux.HandleFunc("/echo", func(w http.ResponseWriter, r *http.Request) {
		if conn, err := Accept(w, r); err == nil {
			go func() { // beyond the handler's return
				defer conn.Close()
				_, _ = io.WriteString(conn, "hi ")
				_, _ = io.Copy(conn, conn)
			}()
		}
	})
	listener, result := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error, 1)
	go func() { result <- transport.Serve(ctx, listener, mux) }()
	return listener.Addr().String(), result
}

func hello(transport *Transport, addr string) (string, error) {
	response, err := transport.Client.Get(transport.URL(addr, "/hello"))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func TestRequestsAndStreams(t *testing.T) {
	for name, files := range map[string]*config.TLS{"plain": nil, "tls": selfSigned(t)} {
		t.Run(name, func(t *testing.T) {
			transport := must(New("a", files))
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			addr, ended := serve(ctx, transport)
			if got := must(hello(transport, addr)); got != "hello" {
				t.Errorf("got %q", got)
			}
			if _, err := transport.Dial(ctx, "", addr, "/hello"); err == nil {
				t.Error("a plain handler gave a stream")
			}

			opening, opened := context.WithCancel(ctx)
			conn := must(transport.Dial(opening, "", addr, "/echo"))
			defer conn.Close()
			opened()
			must(io.WriteString(conn, "there"))
			if got := must(io.ReadAll(io.LimitReader(conn, 8))); string(got) != "hi there" {
				t.Errorf("got %q", got)
			}

			stop()
			if _, err := conn.Read(make([]byte, 1)); err == nil {
				t.Error("the stream outlived its server")
			}
			if err := <-ended; err != nil {
				t.Error(err)
			}
		})
	}
}

// Release de916af3 gives "3", and the versions before it nothing.
func TestPeersVersionsMustOverlapWhicheverEndCalls(t *testing.T) {
	ours := must(New("a", nil))
	addr, _ := serve(t.Context(), ours)
	for theirs, refused := range map[string]bool{"": true, "3": true, "2-3": true, "5-6": true, "4-4": false, "4-5": false, "3-9": false} {
		other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set(versionHeader, theirs); r.Header.Get("Upgrade") != "" {
				w.WriteHeader(http.StatusSwitchingProtocols)
			}
		}))
		t.Cleanup(other.Close)
		_, requestErr := hello(ours, other.Listener.Addr().String())
		_, streamErr := ours.Dial(t.Context(), "", other.Listener.Addr().String(), "/echo")
		if errors.Is(requestErr, ErrOtherVersion) != refused || errors.Is(streamErr, ErrOtherVersion) != refused {
			t.Errorf("a request to %q gave %v, and a stream %v", theirs, requestErr, streamErr)
		}

		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, ours.URL(addr, "/hello"), nil))
		request.Header = http.Header{clusterHeader: {"a"}, versionHeader: {theirs}}
		response := must(http.DefaultClient.Do(request))
		_ = response.Body.Close()
		if (response.StatusCode == http.StatusPreconditionFailed) != refused {
			t.Errorf("a request from %q gave %s", theirs, response.Status)
		}
	}
}

func TestAnotherClusterIsRefused(t *testing.T) {
	addr, _ := serve(t.Context(), must(New("a", nil)))
	stranger := must(New("b", nil))
	_, requestErr := hello(stranger, addr)
	_, streamErr := stranger.Dial(t.Context(), "", addr, "/echo")
	if !errors.Is(requestErr, ErrOtherCluster) || !errors.Is(streamErr, ErrOtherCluster) {
		t.Errorf("request: %v; stream: %v", requestErr, streamErr)
	}
}

func TestBothEndsNeedCredentials(t *testing.T) {
	ours, theirs := selfSigned(t), selfSigned(t)
	member := must(New("a", ours))
	addr, _ := serve(t.Context(), member)

	theirs.CAFile = ours.CAFile // the impostor trusts us
	impostor, anonymous := must(New("a", theirs)), must(New("a", ours))
	anonymous.credentials.settings.Certificates = nil
	for name, stranger := range map[string]*Transport{"impostor": impostor, "anonymous": anonymous, "plain": must(New("a", nil))} {
		if got, _ := hello(stranger, addr); got == "hello" {
			t.Errorf("%s was answered", name)
		}
		if _, err := stranger.Dial(t.Context(), "", addr, "/echo"); err == nil {
			t.Errorf("%s got a stream", name)
		}
	}
	addr, _ = serve(t.Context(), impostor)
	if _, err := hello(member, addr); err == nil {
		t.Error("the impostor was believed")
	}
}
