package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/internal/validator"
)

func foundCommand() *cobra.Command {
	cmd := patient(commanding(&cobra.Command{
		Use:   "found --config FILE",
		Short: "Mark a voter's data folder as one that begins a new cluster",
		Long: `Mark a voter's data folder as one that begins a new cluster.

Do it once for each voter, unless "belay init" has. The voter may be stopped, or may be
running on an empty folder if all the others are. Never put this in a script that runs at
each start, and never do it for a voter that has lost its disk: that one rejoins by itself.`,
		Example: "  belay found --config validator-0.yaml",
	}, func(ctx context.Context, admin *client.Admin, _ *remote, _ []string) error {
		return admin.Call(ctx, nil, "admin_found")
	}))
	whileItRuns := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg, err := loadConfig(cmd)
		if err != nil {
			return err
		}
		if err = foundWhileStopped(cfg); errors.Is(err, syscall.EWOULDBLOCK) {
			err = whileItRuns(cmd, args)
		}
		if err != nil {
			return err
		}
		return say(cmd, "%s is a founder of %s, in %s", cfg.Name, cfg.Cluster, cfg.DataDir)
	}
	return cmd
}

func foundWhileStopped(cfg *config.Config) error {
	if len(cfg.Voters) > 1 && raftlog.RemembersACluster(recovery.LogConfig(cfg)) {
		return fmt.Errorf("%s has known a cluster, and one is founded only once. A voter that has lost its disk rejoins "+
			"by itself. If most have, use `belay recover` or `belay restore`.\n"+
			"To give up that cluster's halts and notices for good, first delete %s.memory*", cfg.Name, cfg.MemoryPath())
	}
	return validator.Found(cfg)
}
