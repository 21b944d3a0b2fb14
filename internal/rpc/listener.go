package rpc

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// connectionLimit leaves half of the process's file descriptors to the agreed log, the
// index and the chains, so that no crowd of clients can take those away.
func connectionLimit() int {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return maxConnections
	}
	return int(min(maxConnections, files.Cur/2))
}

// patientListener waits out a shortage of file descriptors, which fasthttp takes for the listener's end.
type patientListener struct{ net.Listener }

func (l patientListener) Accept() (net.Conn, error) {
	const pause = 20 * time.Millisecond
	for {
		conn, err := l.Listener.Accept()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return conn, err
		}
		time.Sleep(pause)
	}
}
