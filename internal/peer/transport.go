// Package peer carries traffic between the validators of one cluster: small messages on
// one stream between each two (see [Mesh]), and bulk on connections of its own. With TLS
// configured, each side must show a certificate from the cluster's authority, whose common
// name is the validator's name. Either way a request names its cluster, so that a stray
// validator of another one is refused.
package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/meridian-network/belay/api/direct"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/machine"
	"github.com/meridian-network/belay/internal/base/openfiles"
	"github.com/meridian-network/belay/internal/config"
)

// ErrOtherCluster means that the peer belongs to another cluster.
var ErrOtherCluster = errors.New("peer belongs to another cluster")

var errRemoved = errors.New("this validator has been removed from the cluster")

const (
	clusterHeader = "Belay-Cluster"

	handshakeTimeout = 3 * time.Second
	exchangeTimeout  = 30 * time.Second
	idleTimeout      = time.Minute

	// maxIdleConnections is to each peer. Each chain's new block brings some requests, and all chains may build at once.
	// Those to one peer may take one open file in filesPerIdleConnection.
	maxIdleConnections, filesPerIdleConnection = 512, 32

	maxHeaderBytes = 16 << 10
	maxBodyBytes   = 64 << 20
)

// Transport is one validator's end of all its connections to peers.
type Transport struct {
	// Client sends requests to a [Transport.URL]. An exchange may last 30 s,
	// unless its context ends it sooner.
	Client *http.Client
	// Hosts are the names by which peers may call this validator without TLS, beside localhost and any IP address. "*" allows all.
	Hosts []string
	// Machine is the local one, unless it is set before the transport is used.
	Machine machine.Machine
	// BlockBytes is the size of the largest block's fingerprints, which a request may then exceed by the usual bound.
	BlockBytes int64

	// Newcomers answers those who ask for [NewcomerName], and so show no certificate. It must be set before Serve, if at all.
	Newcomers http.Handler

	cluster     string
	credentials *credentials           // nil without TLS
	refused     latest.Value[[]string] // the names of removed members
}

// New returns the transport for a cluster. With nil files it is plain TCP.
func New(cluster string, files *config.TLS) (*Transport, error) {
	t := &Transport{Machine: machine.Local(), cluster: cluster}
	if files != nil {
		t.credentials = &credentials{files: *files}
		if t.credentials.reload(); t.credentials.settings == nil {
			return nil, t.credentials.problem
		}
	}
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) { return t.connect(ctx, "", addr) }
	t.Client = direct.Client(namedRequests{cluster, &http.Transport{
		DialContext:         dial,
		DialTLSContext:      dial,
		DisableCompression:  true,
		MaxIdleConnsPerHost: int(min(maxIdleConnections, openfiles.Limit()/filesPerIdleConnection)),
		IdleConnTimeout:     idleTimeout / 2, // so that the server never closes one under a request
	}})
	t.Client.Timeout = exchangeTimeout
	return t, nil
}

// URL returns the address of path, which begins with a slash, on the peer at host:port.
func (t *Transport) URL(addr, path string) string {
	if t.credentials == nil {
		return "http://" + addr + path
	}
	return "https://" + addr + path
}

// Serve answers peers until ctx ends, and then returns nil. It closes the
// listener. Requests' contexts and accepted streams end with ctx.
func (t *Transport) Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	rooms := newRooms(impatientListener{listener})
	if listener = rooms; t.credentials != nil {
		rooms.handshakes = newHandshakes()
		listener = tls.NewListener(listener, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			settings, _ := t.credentials.current()
			if hello.ServerName == NewcomerName && t.Newcomers != nil {
				return forNewcomers(settings)
			}
			return settings, nil
		}})
	}
	server := &http.Server{
		Handler:           t.membersOnly(http.MaxBytesHandler(handler, maxBodyBytes+t.BlockBytes)),
		BaseContext:       func(net.Listener) context.Context { return context.WithValue(ctx, servingKey{}, ctx) },
		ConnContext:       withGuest,
		ReadHeaderTimeout: handshakeTimeout,
		ReadTimeout:       exchangeTimeout,
		WriteTimeout:      exchangeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          log.New(&complaints{rate.Sometimes{First: 16, Interval: time.Second}}, "", 0),
		// Or net/http would answer OPTIONS * itself, and keep a stranger's connection open.
		DisableGeneralOptionsHandler: true,
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func (t *Transport) membersOnly(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g := r.Context().Value(guestKey{}).(*guest)
		if r.TLS != nil && len(r.TLS.PeerCertificates) == 0 {
			t.serveNewcomer(w, r, g)
			return
		}
		g.endHandshake()
		if r.Header.Get(clusterHeader) != t.cluster {
			http.Error(w, ErrOtherCluster.Error(), http.StatusMisdirectedRequest)
			return
		}
		w.Header().Set(versionHeader, versions)
		if err := checkVersions(r.Header); err != nil {
			http.Error(w, err.Error(), http.StatusPreconditionFailed)
			return
		}
		if r.TLS != nil && t.refuses(nameIn(r.TLS)) {
			http.Error(w, errRemoved.Error(), http.StatusForbidden)
			return
		}
		if r.TLS == nil && t.mayBeAWebPages(r) {
			http.Error(w, "this validator is not known by that name: use its address, or add the name to listen.hosts", http.StatusBadRequest)
			return
		}
		if r.TLS != nil {
			g.admit(nameIn(r.TLS))
		} else {
			g.admit(originOf(g.RemoteAddr()))
		}
		handler.ServeHTTP(w, r)
	})
}

// serveNewcomer answers one request, which is read as part of its handshake. Another takes another handshake.
func (t *Transport) serveNewcomer(w http.ResponseWriter, r *http.Request, g *guest) {
	w.Header().Set("Connection", "close")
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxHeaderBytes))
	if err != nil {
		_ = g.Close()
		return
	}
	g.endHandshake()
	r.Body = io.NopCloser(bytes.NewReader(body))
	t.Newcomers.ServeHTTP(w, r)
}

// complaints logs some of the server's. It has one for each handshake that fails, and anyone can cause those.
type complaints struct{ rate.Sometimes }

func (c *complaints) Write(text []byte) (int, error) {
	c.Do(func() { log.Print(string(text)) })
	return len(text), nil
}

// mayBeAWebPages reports whether a browser may have sent a request. A page can point a name of its own at this port, and then set any header but Host.
func (t *Transport) mayBeAWebPages(r *http.Request) bool {
	name := (&url.URL{Host: r.Host}).Hostname()
	_, notAnAddress := netip.ParseAddr(name)
	known := name == "localhost" || slices.ContainsFunc(t.Hosts, func(host string) bool { return host == "*" || strings.EqualFold(host, name) })
	return notAnAddress != nil && !known || r.Header.Get("Origin") != ""
}

// namedRequests puts the cluster's name on each request.
type namedRequests struct {
	cluster string
	*http.Transport
}

func (n namedRequests) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(clusterHeader, n.cluster)
	r.Header.Set(versionHeader, versions)
	response, err := n.Transport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if err := checkPeer(response); err != nil {
		_ = response.Body.Close()
		return nil, err
	}
	return response, nil
}

// checkPeer fails if a reply is from a validator that cannot be this one's peer.
func checkPeer(response *http.Response) error {
	if response.StatusCode == http.StatusMisdirectedRequest {
		return ErrOtherCluster
	}
	return checkVersions(response.Header)
}
