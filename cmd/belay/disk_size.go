package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/message"
)

// The log index deletes no last copy, so an expiry window that fits nowhere fills every disk. These checks find that beforehand.

// measureDemand returns what the index of a validator with that configuration must hold. After an error, some chains are left out.
func measureDemand(ctx context.Context, cfg *config.Config, logger *slog.Logger) (logindex.Demand, error) {
	rate, err := provision.MeasureTraffic(ctx, cfg.Network.Chains, logindex.BlockBytes, logger)
	return logindex.Demand{
		BytesPerSecond: rate, Window: cmp.Or(cfg.Network.ExpiryWindow, message.DefaultExpiryWindowSeconds*time.Second),
		Voters: len(cfg.Voters), Archived: cfg.Archive != nil,
	}, err
}

func inMB(sizeBytes int64) int64 { return (sizeBytes + 1<<20 - 1) >> 20 }

func sizeText(sizeBytes int64) string { return humanize.IBytes(uint64(sizeBytes)) }

// checkWindowFits refuses a new cluster with no archive, if its voters' budget is too small. Their disks cannot be seen from here.
func checkWindowFits(ctx context.Context, shared *config.Config, voters int, logger *slog.Logger) error {
	if shared.Archive != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	demand, err := measureDemand(ctx, shared, logger)
	demand.Voters = voters
	needed, budgetMB := demand.NeededBytes(), cmp.Or(shared.Tuning.IndexBudgetMB, config.DefaultIndexBudgetMB)
	if inMB(needed) > budgetMB {
		return fmt.Errorf("the expiry window fits nowhere: at the chains' present rates each voter must hold %s of logs, "+
			"and its budget is %s. Give --archive, or give each voter a disk with that much room and add --index-budget-mb %d",
			sizeText(needed), sizeText(budgetMB<<20), inMB(needed+needed/4))
	}
	if err != nil {
		return fmt.Errorf("cannot tell whether the expiry window fits on the voters' disks: %w", err)
	}
	return nil
}

// probeDiskSize fails if the disk is too small for this validator's part of the expiry window.
func probeDiskSize(ctx context.Context, cfg *config.Config) (string, error) {
	room, err := logindex.RoomIn(cfg.IndexDir(), cfg.Archive != nil)
	if err != nil {
		return "", err
	}
	demand, err := measureDemand(ctx, cfg, slog.Default())
	demand.Reader = cfg.Reader()
	needed := demand.NeededBytes()
	detail := fmt.Sprintf("at the chains' present rates the log index needs %s, and has room for %s",
		sizeText(needed), sizeText(room))
	switch {
	case needed > room && cfg.Archive == nil:
		return "", fmt.Errorf("the expiry window does not fit: %s. Set up an archive, or enlarge the disk", detail)
	case needed > room:
		return "", fmt.Errorf("the logs that wait for the archive do not fit: %s. Enlarge the disk", detail)
	case err != nil:
		return "", provision.Warnf("the chains' rates could not all be measured: %w", err)
	case inMB(needed) > cfg.Tuning.IndexBudgetMB:
		return "", provision.Warnf("%s. It will exceed tuning.index_budget_mb, so raise that to %d", detail, inMB(needed))
	}
	return detail, nil
}
