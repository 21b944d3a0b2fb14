package recovery

import (
	"errors"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/logcopy"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// LogConfig says where a validator's log is, and how to check the formats of all that it has stored.
func LogConfig(cfg *config.Config) raftlog.Config {
	logCfg := raftlog.Config{
		Cluster: cfg.Cluster, Name: cfg.Name, Dir: cfg.LogDir(), ConfigFile: cfg.MemoryPath(), Peer: cfg.PeerAddress(),
		Voters: cfg.Voters, TLS: cfg.TLS, ElectionTimeout: cfg.Tuning.ElectionTimeout,
	}
	logCfg.CheckFormat = func(held raftlog.Contents) error {
		return errors.Join(safety.CheckFormat(held.Checkpoint, held.Records), checkFiles(cfg))
	}
	return logCfg
}

// OpenLog opens the agreed log and, if there is an archive, prepares its copy there.
func OpenLog(cfg raftlog.Config, archive *config.Archive) (_ *raftlog.Log, _ *LogCopy, err error) {
	c := &LogCopy{name: cfg.Name, logger: cfg.Logger}
	cfg.Opening, cfg.Review = restarted, c.reviewStart
	if archive == nil {
		c.agreed, err = raftlog.Open(cfg)
		return c.agreed, c, err
	}
	cfg.IsArchived = true
	if c.store, err = logcopy.Open(archive, cfg.Cluster, judge); err != nil {
		return nil, nil, err
	}
	if c.agreed, err = raftlog.Open(cfg); err != nil {
		c.store.Close()
		return nil, nil, err
	}
	c.Writer = logcopy.NewWriter(c.store, c.agreed, c.copyOwner, cfg.Logger)
	return c.agreed, c, nil
}
