package peer

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// network takes the place of TCP and TLS.
type network interface {
	http.RoundTripper
	Listen(requests http.Handler, messages func(Channel) *Handler)
	Send(to string, c Channel, message []byte)
}

func New(cluster string, _ *config.TLS) (*Transport, error) {
	return &Transport{cluster: cluster, Client: &http.Client{Transport: sched.Host[network]()}}, nil
}

func NewMesh(transport *Transport, name string, mux *http.ServeMux) *Mesh {
	m := &Mesh{transport: transport, name: name}
	sched.Host[network]().Listen(mux, func(c Channel) *Handler { return m.handlers[c].Load() })
	return m
}

func (m *Mesh) Send(to string, c Channel, message []byte) { sched.Host[network]().Send(to, c, message) }

func (m *Mesh) Connect(map[string]string) {}

func (m *Mesh) Refuse([]string) {}

func (m *Mesh) RefusedBy() string { return "" }

func (m *Mesh) Close() {}

func (t *Transport) Serve(context.Context, net.Listener, http.Handler) error { return nil }

// oneWay is a connection that carries a reply.
type oneWay struct {
	net.Conn
	from io.Reader
	to   io.Writer
}

func (c oneWay) Read(p []byte) (int, error)  { return c.from.Read(p) }
func (c oneWay) Write(p []byte) (int, error) { return c.to.Write(p) }
func (c oneWay) Close() error                { return nil }

func Accept(w http.ResponseWriter, _ *http.Request) (net.Conn, error) { return oneWay{to: w}, nil }

func (t *Transport) Dial(ctx context.Context, _, addr, path string) (net.Conn, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, t.URL(addr, path), nil)
	if err != nil {
		return nil, err
	}
	response, err := t.Client.Do(request)
	if err != nil {
		return nil, err
	} else if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return oneWay{from: response.Body}, nil
}
