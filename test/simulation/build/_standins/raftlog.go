package raftlog

import (
	"context"
	"errors"
	"net"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// courier may hold a record on its way to the log.
type courier interface {
	Append(ctx context.Context, record []byte, deliver func(context.Context, []byte) (uint64, error)) (uint64, error)
}

func (l *Log) Append(ctx context.Context, data []byte) (uint64, error) {
	return sched.Host[courier]().Append(ctx, data, l.originalAppend)
}

// No voter changes its address, and the operator stops them all before a restore.
func dial(context.Context, string) (net.Conn, error) { return nil, errors.ErrUnsupported }

// Every simulated crash is a reboot. The tests of package protocol play those that leave a note.
func openMemberNote(Config) (*memberNote, error) { return nil, nil }
