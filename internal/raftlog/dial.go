package raftlog

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
)

// dialer connects to other processes' etcd. It gives each its own connection:
// etcd's stock client takes turns among them, and so hangs on a silent one.
type dialer struct {
	credentials credentials.TransportCredentials
	patience    time.Duration
}

func newDialer(cfg Config) (dialer, error) {
	d := dialer{credentials: insecure.NewCredentials(), patience: cfg.ElectionTimeout}
	if cfg.TLS != nil {
		settings, err := cfg.etcdTLS().ClientConfig()
		if err != nil {
			return d, fmt.Errorf("tls: %w", err)
		}
		d.credentials = credentials.NewTLS(settings)
	}
	return d, nil
}

func (c Config) etcdTLS() transport.TLSInfo {
	if c.TLS == nil {
		return transport.TLSInfo{}
	}
	return transport.TLSInfo{CertFile: c.TLS.CertFile, KeyFile: c.TLS.KeyFile, TrustedCAFile: c.TLS.CAFile, ClientCertAuth: true}
}

// serverTLS demands a certificate of every client. It is nil if TLS is off.
func (c Config) serverTLS() (*tls.Config, error) {
	if c.TLS == nil {
		return nil, nil
	}
	return c.etcdTLS().ServerConfig()
}

// route connects to the given URLs or addresses, in the background.
func (d dialer) route(addresses []string) (*route, error) {
	var conns []*grpc.ClientConn
	r := newRoute(d.patience)
	r.release = func() {
		for _, conn := range conns {
			_ = conn.Close() // fails only if closed twice
		}
	}
	for _, address := range addresses {
		conn, err := d.dial(address)
		if err != nil {
			r.close()
			return nil, fmt.Errorf("etcd at %s: %w", address, err)
		}
		conns = append(conns, conn)
		r.endpoints = append(r.endpoints, endpoint{
			kv:     clientv3.NewKVFromKVClient(pb.NewKVClient(conn), nil),
			watch:  pb.NewWatchClient(conn),
			leader: func(ctx context.Context) (string, error) { return askLeader(ctx, conn) },
		})
	}
	return r, nil
}

func (d dialer) dial(address string) (*grpc.ClientConn, error) {
	secured := d.credentials
	switch scheme, rest, _ := strings.Cut(address, "://"); scheme {
	case "http":
		address, secured = rest, insecure.NewCredentials()
	case "https":
		if address = rest; secured.Info().SecurityProtocol != "tls" {
			return nil, errors.New("https needs the tls section of the configuration")
		}
	}
	return grpc.NewClient("passthrough:///"+strings.TrimSuffix(address, "/"),
		grpc.WithTransportCredentials(secured),
		grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 3 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: 3 * time.Second,
		}))
}

func askLeader(ctx context.Context, conn *grpc.ClientConn) (string, error) {
	status, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return "", err
	}
	list, err := pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{})
	for _, m := range list.GetMembers() {
		if m.ID == status.Leader {
			return m.Name, nil
		}
	}
	return "", err
}
