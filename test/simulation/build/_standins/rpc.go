package rpc

import (
	"context"
	"net"
	"net/http"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// door takes the place of the listeners. Its clients call the backend, and whatever else the validator serves.
type door interface {
	Handle(name string, m Method)
	Mount(pattern string, handler http.Handler)
	Open(Backend)
}

func New(backend Backend, _ Options) *Server { return &Server{backend: backend} }

func (s *Server) Overloaded() bool { return false }

func (s *Server) HandleAdmin(name string, m Method) { sched.Host[door]().Handle(name, m) }

func (s *Server) Handle(string, Method) {}

func (s *Server) handleChange(string, Method) {}

func (s *Server) Mount(string, http.Handler) {}

func (s *Server) MountAdmin(pattern string, handler http.Handler) {
	sched.Host[door]().Mount(pattern, handler)
}

func (s *Server) Serve(ctx context.Context, _, _ net.Listener) error {
	sched.Host[door]().Open(s.backend)
	sched.Receive(ctx.Done())
	return nil
}
