package raftlog

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/meridian-network/belay/internal/base/latest"
)

// raftPort takes raft's connections in etcd's stead, so that they can be reset.
//
// etcd 3.7 means to time out a silent stream, but its dialer's timeouts are never
// installed. After a partition heals, a stream then sleeps on in TCP's back-off
// for up to as long again.
type raftPort struct {
	net.Listener
	server *http.Server
	conns  sync.Map // remote address → *raftConn
}

type raftConn struct {
	*net.TCPConn
	port   *raftPort
	member latest.Value[types.ID] // at the other end; 0 until its first request
}

func listenRaft(address string) (*raftPort, error) {
	listener, err := net.Listen("tcp", address)
	return &raftPort{Listener: listener}, err
}

func (p *raftPort) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &raftConn{TCPConn: conn.(*net.TCPConn), port: p}
	p.conns.Store(c.RemoteAddr().String(), c)
	return c, nil
}

// Write is bounded, because etcd waits for it when it removes a member.
func (c *raftConn) Write(data []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(rafthttp.ConnWriteTimeout)); err != nil {
		return 0, err
	}
	return c.TCPConn.Write(data)
}

func (c *raftConn) Close() error {
	c.port.conns.CompareAndDelete(c.RemoteAddr().String(), c)
	return c.TCPConn.Close()
}

// serve runs in the background until stop. Without secured, it speaks plain HTTP.
func (p *raftPort) serve(etcd http.Handler, secured *tls.Config) {
	p.server = &http.Server{
		ReadHeaderTimeout: rafthttp.ConnReadTimeout,
		IdleTimeout:       rafthttp.ConnReadTimeout,
		ErrorLog:          slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if c, ok := p.conns.Load(r.RemoteAddr); ok {
				from, _ := types.IDFromString(r.Header.Get("X-Server-From"))
				c.(*raftConn).member.Store(from)
			}
			etcd.ServeHTTP(w, r)
		}),
	}
	listener := net.Listener(p)
	if secured != nil {
		listener = tls.NewListener(p, secured)
	}
	go func() { _ = p.server.Serve(listener) }()
}

// reset makes a member dial again. An orderly close would queue behind the data that is stuck.
func (p *raftPort) reset(member uint64) {
	for _, value := range p.conns.Range {
		if c := value.(*raftConn); member != 0 && c.member.Load() == types.ID(member) {
			_ = c.SetLinger(0)
			_ = c.Close()
		}
	}
}

func (p *raftPort) stop() {
	_ = p.server.Close()
	_ = p.Close() // in case Serve has not begun
}
