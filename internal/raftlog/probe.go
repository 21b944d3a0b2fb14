package raftlog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// A voter that does not answer may be gone, paused or cut off. Its machine tells the first two apart: it refuses
// a connection if the process is gone, and takes one if that is paused. Of a machine that is silent nothing is known.

const probeTimeout = time.Second

func dial(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", address)
}

// probe tells the engine if nothing listens at an address.
func (l *Log) probe(address string) {
	if conn, err := dial(l.life, address); err == nil {
		conn.Close()
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		l.step(func(time.Time) { l.engine.Vacated(address) })
	}
}

// hangs reports whether an address takes a connection, and says nothing. A proxy with nothing behind it hangs up.
// A voter that runs answers even a request that it refuses. It is then a copy of its cluster that is being made, as in a drill.
func hangs(ctx context.Context, address string) bool {
	conn, err := dial(ctx, address)
	if err != nil {
		return false
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(probeTimeout)) // These fail only once the connection is closed.
	_, _ = conn.Write([]byte("HEAD / HTTP/1.0\r\n\r\n"))
	_, err = conn.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}

// noMajorityIsPaused fails if most of a log's voters are still there, though they have not answered at those addresses.
// They would wake, and go on without the halt with which a restore begins.
func noMajorityIsPaused(ctx context.Context, cfg Config, voters []config.Voter, answered map[string]protocol.Status) error {
	asked, paused := protocol.View{Membership: protocol.Membership{Voters: voters}}.Addresses(cfg.Voters), make([]string, len(voters))
	var looking sync.WaitGroup
	for k, v := range voters {
		if s, known := answered[v.Name]; !known || asked[v.Name] != v.Peer && s.Report != nil && s.Report.Peer != v.Peer {
			looking.Go(func() {
				if hangs(ctx, v.Peer) {
					paused[k] = v.Name + " at " + v.Peer
				}
			})
		}
	}
	looking.Wait()
	if paused = slices.DeleteFunc(paused, func(name string) bool { return name == "" }); 2*len(paused) <= len(voters) {
		return nil
	}
	return fmt.Errorf("most voters may only be paused, as they still take connections: %s; stop them first. "+
		"If they are gone, and a proxy or a forwarded port holds those connections open, stop that or have it refuse them, and run this again", strings.Join(paused, " and "))
}
