package raftlog

import (
	"context"
	"errors"
	"net"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// courier may hold a record on its way to the log.
type courier interface {
	Append(ctx context.Context, record []byte, deliver func(context.Context, []byte) (uint64, error)) (uint64, error)
}

func (l *Log) Append(ctx context.Context, data []byte) (uint64, error) {
	return sched.Host[courier]().Append(ctx, data, l.originalAppend)
}

// memoryFile takes the place of the file beside the configuration.
type memoryFile interface{ Memory() *protocol.Memory }

func (Config) recall() protocol.Memory         { return *sched.Host[memoryFile]().Memory() }
func (Config) remember(memory protocol.Memory) { *sched.Host[memoryFile]().Memory() = memory }

// The note of the voters is always lost.
func (Config) recallVoters() protocol.Membership { return protocol.Membership{} }
func (Config) noteVoters(protocol.Membership)    {}

// The counts never outlast a process.
func (Config) recallCounts() []Count     { return nil }
func (Config) writeCounts([]Count) error { return nil }
func (Config) syncCounts()               {}
func (Config) recallOldCounts() []Count  { return nil }

// No voter changes its address, and the operator stops them all before a restore.
func dial(context.Context, string) (net.Conn, error) { return nil, errors.ErrUnsupported }
