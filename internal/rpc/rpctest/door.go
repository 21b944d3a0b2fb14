package rpctest

import (
	"context"
	"net"
	"sync"

	"github.com/meridian-network/belay/internal/rpc"
)

// Secret is the JWT secret that [NewServer] uses.
var Secret = [32]byte{1, 2, 3}

// NewServer returns a front door for a backend.
func NewServer(backend rpc.Backend) *rpc.Server {
	// The public may have all the CPU time, so that a benchmark measures the work and not its limit.
	return rpc.New(backend, rpc.Options{JWTSecret: Secret, Limits: rpc.Limits{PublicCores: 1000}})
}

// Door is a running front door.
type Door struct {
	URL, AdminURL string
	// Stop shuts it down. It may be called again.
	Stop func()
}

// Open serves on free loopback ports. Like httptest, it panics if it cannot.
func Open(server *rpc.Server) Door {
	public, admin := listen(), listen()
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := server.Serve(ctx, public, admin); err != nil {
			panic(err)
		}
	})
	return Door{"http://" + public.Addr().String(), "http://" + admin.Addr().String(), func() {
		cancel()
		serving.Wait()
	}}
}

func listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	return listener
}
