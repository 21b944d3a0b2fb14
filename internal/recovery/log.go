package recovery

import (
	"crypto/ed25519"
	"errors"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/logcopy"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// LogConfig says where a validator's log is, and how to check the formats of all that it has stored.
func LogConfig(cfg *config.Config) raftlog.Config {
	logCfg := raftlog.Config{
		Cluster: cfg.Cluster, Name: cfg.Name, Dir: cfg.LogDir(), ConfigFile: cfg.MemoryPath(), Peer: cfg.PeerAddress(),
		Voters: cfg.Voters, TLS: cfg.TLS, ElectionTimeout: cfg.Tuning.ElectionTimeout, IsArchived: cfg.Archive != nil,
	}
	logCfg.CheckFormat = func(held raftlog.Contents) error {
		return errors.Join(safety.CheckFormat(held.Checkpoint, held.Records), checkFiles(cfg))
	}
	return logCfg
}

// LogOptions are what a validator gives its log, beside the [raftlog.Config].
type LogOptions struct {
	// Archive is nil if there is none. Signer is [TakeoverSecret.Key].
	Archive *config.Archive
	Signer  ed25519.PrivateKey
	// Observer is the replica's.
	Observer cluster.Observer
	// Digests returns nil until the validator follows the chains.
	Digests func() *LostDigests
	// Peers is called only once the validator runs.
	Peers func() cluster.Asker
}

// OpenLog opens the agreed log, with the replica that applies it. If there is an archive, it prepares the copy there.
func OpenLog(cfg raftlog.Config, o LogOptions) (_ *raftlog.Log, _ *cluster.Replica, _ *LogCopy, err error) {
	c := &LogCopy{name: cfg.Name, logger: cfg.Logger, signer: o.Signer, digests: o.Digests, peers: o.Peers}
	c.notes = cfg.Notes()
	cfg.Opening, cfg.Review = c.restarted, c.reviewStart
	if cfg.IsArchived = o.Archive != nil; cfg.IsArchived {
		if c.store, err = logcopy.Open(o.Archive, cfg.Cluster, judge); err != nil {
			return nil, nil, nil, err
		}
	}
	if c.agreed, err = raftlog.Open(cfg); err != nil {
		if c.store != nil {
			c.store.Close()
		}
		return nil, nil, nil, err
	}
	c.replica = cluster.NewReplica(c.agreed, cfg.Logger, o.Observer)
	if c.store != nil {
		c.Writer = logcopy.NewWriter(c.store, c.agreed, c.copyOwner, cfg.Logger)
	}
	return c.agreed, c.replica, c, nil
}
