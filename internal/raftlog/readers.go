package raftlog

import (
	"context"
	"net"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
)

// admitReaders serves etcd's client API. etcd would do so from its start, when
// it may still be a refounded cluster of one, whose word nobody should take.
func (m *member) admitReaders(cfg Config, address string) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	secured, err := cfg.serverTLS()
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	server := v3rpc.Server(m.server, secured, m.failOnNewLeader,
		grpc.WaitForHandlers(true),
		grpc.ConnectionTimeout(3*time.Second),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 10 * time.Second, Timeout: 10 * time.Second}))
	go func() { _ = server.Serve(listener) }() // ends with Stop
	return func() { server.Stop(); _ = listener.Close() }, nil
}

// failOnNewLeader tells a reader at once that its proposal may have gone to a dead
// leader. etcd would let it wait for the request's timeout.
func (m *member) failOnNewLeader(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	newLeader := m.server.LeaderChangedNotify()
	go func() {
		select {
		case <-newLeader:
			cancel(rpctypes.ErrGRPCLeaderChanged)
		case <-ctx.Done():
		}
	}()
	resp, err := handle(ctx, req)
	if err != nil && ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return resp, err
}
