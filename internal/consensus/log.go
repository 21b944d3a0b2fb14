// Package consensus is the agreed log.
package consensus

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/peer"
)

// Config says where a validator keeps its part of the log, and who holds the rest.
type Config struct {
	Cluster, Name, Dir, Peer string
	Voters                   []config.Voter
	Etcd                     []string
	TLS                      *config.TLS
	ElectionTimeout          time.Duration
	Mux                      *http.ServeMux
	Transport                *peer.Transport
	Logger                   *slog.Logger
}

// Entry is a record, or else a change of the voters: then Voters is set and Data is nil.
type Entry struct {
	Index  uint64
	Data   []byte
	Voters []config.Voter
}

// Machine is what follows the log. Follow always begins with Restore.
type Machine interface {
	Restore(index uint64, checkpoint []byte, voters []config.Voter) error
	Apply(entries []Entry)
}

// Member is a validator of the cluster.
type Member struct {
	Name, Peer string
	Voter      bool
}

// Log is one validator's handle on the agreed log.
type Log struct{}

var errUnbuilt = errors.New("the agreed log is not built yet")

func Found(cfg Config) error                                                       { return errUnbuilt }
func Open(cfg Config) (*Log, error)                                                { return nil, errUnbuilt }
func (l *Log) Append(ctx context.Context, data []byte) (uint64, error)             { return 0, errUnbuilt }
func (l *Log) Latest(ctx context.Context) (uint64, error)                          { return 0, errUnbuilt }
func (l *Log) Follow(ctx context.Context, m Machine) error                         { return errUnbuilt }
func (l *Log) SaveCheckpoint(ctx context.Context, index uint64, data []byte) error { return errUnbuilt }
func (l *Log) Leader() string                                                      { return "" }
func (l *Log) Problem() string                                                     { return errUnbuilt.Error() }
func (l *Log) Members() []Member                                                   { return nil }
func (l *Log) Close() error                                                        { return nil }
