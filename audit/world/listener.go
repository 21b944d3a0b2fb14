package world

import (
	"net"
	"sync"
)

// listener can play dead: it then closes every connection, old or new.
type listener struct {
	net.Listener
	mu       sync.Mutex
	refusing bool
	accepted []net.Conn // since it last played dead
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || l.keep(conn) {
			return conn, err
		}
		conn.Close()
	}
}

func (l *listener) keep(conn net.Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.refusing {
		l.accepted = append(l.accepted, conn)
	}
	return !l.refusing
}

func (l *listener) refuse(on bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.refusing = on; on {
		for _, conn := range l.accepted {
			conn.Close()
		}
		l.accepted = nil
	}
}
