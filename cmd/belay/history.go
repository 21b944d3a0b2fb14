package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/config"
)

// history shows how far back each chain is checkable on one validator.
func (o *output) history(node api.Node) {
	if len(node.History) == 0 {
		return
	}
	o.line("\nHistory on %s. A check of an older message gets retry while its block is fetched.", node.Name)
	o.row("CHAIN", "CHECKABLE SINCE", "OF THE EXPIRY WINDOW", "FILLING")
	for _, h := range node.History {
		state := "done"
		if i := slices.IndexFunc(node.Backfill, func(b api.Backfill) bool { return b.ChainID == h.ChainID }); i >= 0 {
			state = fmt.Sprintf("down to block %d so far", node.Backfill[i].Reached)
		}
		if h.ArchiveProblem != "" {
			state = "THE ARCHIVE IS FAILING: " + h.ArchiveProblem
		}
		o.row(h.ChainID, time.Unix(int64(h.Since), 0).UTC().Format(time.RFC3339), fmt.Sprintf("%.1f%%", 100*h.Share), state)
	}
}

func probeArchive(ctx context.Context, archive *config.Archive) (string, error) {
	b, err := bucket.Open(archive)
	if err != nil {
		return "", err
	}
	defer b.Close()
	began := time.Now()
	err = b.Probe(ctx)
	return fmt.Sprintf("%s: wrote, read, listed and deleted a small object in %v", archive.URL, time.Since(began).Round(time.Millisecond)), err
}
