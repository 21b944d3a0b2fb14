package raftlog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/meridian-network/belay/internal/base/machine"
	"github.com/meridian-network/belay/internal/config"
)

// A voter that does not answer may be gone, paused or cut off. Its machine tells the first two apart: it refuses
// a connection if the process is gone, and takes one if that is paused. Of a machine that is silent nothing is known.

const probeTimeout = time.Second

func dial(ctx context.Context, address string) (net.Conn, error) {
	return machine.Of(ctx).Dial(ctx, address, probeTimeout)
}

// probe tells the engine if nothing listens at an address.
func (l *Log) probe(address string) {
	if conn, err := dial(l.life, address); err == nil {
		conn.Close()
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		l.step(func(time.Time) { l.engine.Vacated(address) })
	}
}

// knock reports whether an address takes a connection and then replies, or takes it and says nothing. A proxy with nothing
// behind it hangs up, which is neither. A validator that runs replies even to a request that it refuses, with TLS or without.
func knock(ctx context.Context, address string) (replies, hangs bool) {
	conn, err := dial(ctx, address)
	if err != nil {
		return false, false
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(probeTimeout)) // These fail only once the connection is closed.
	_, _ = conn.Write([]byte("HEAD / HTTP/1.0\r\n\r\n"))
	_, err = conn.Read(make([]byte, 1))
	return err == nil, errors.Is(err, os.ErrDeadlineExceeded)
}

// noneIsPaused fails if any of some voters may be paused. It returns those at whose addresses something runs.
func noneIsPaused(ctx context.Context, voters []config.Voter) (running []config.Voter, err error) {
	replies, hangs := make([]bool, len(voters)), make([]bool, len(voters))
	var looking sync.WaitGroup
	for k, v := range voters {
		looking.Go(func() { replies[k], hangs[k] = knock(ctx, v.Peer) })
	}
	looking.Wait()
	var paused []string
	for k, v := range voters {
		if at := " at " + v.Peer; hangs[k] {
			paused = append(paused, strings.TrimSuffix(v.Name, at)+at) // A former address is in the name already.
		} else if replies[k] {
			running = append(running, v)
		}
	}
	if len(paused) == 0 {
		return running, nil
	}
	return nil, fmt.Errorf("most voters may only be paused, as connections are still taken for %s; stop them first. "+
		"If they are gone, and a proxy or a forwarded port holds those connections open, stop that or have it refuse them, and run this again", strings.Join(paused, " and "))
}
