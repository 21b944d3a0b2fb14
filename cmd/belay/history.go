package main

import (
	"cmp"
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
	stateOf := func(h api.History) string {
		if h.ArchiveProblem != "" {
			return "THE ARCHIVE IS FAILING: " + h.ArchiveProblem
		}
		if i := slices.IndexFunc(node.Backfill, func(b api.Backfill) bool { return b.ChainID == h.ChainID }); i >= 0 {
			return fmt.Sprintf("down to block %d so far", node.Backfill[i].Reached)
		}
		return "done"
	}
	isDone := func(h api.History) bool { return stateOf(h) == "done" }
	shown, unfilled := node.History, slices.DeleteFunc(slices.Clone(node.History), isDone)
	if !o.all && len(shown) > rowsShown {
		// Those that are not done come first. If all are, the one with the least history stands for them.
		shown = unfilled[:min(len(unfilled), chainsShown)]
		if len(shown) == 0 {
			shown = []api.History{slices.MinFunc(node.History, func(a, b api.History) int { return cmp.Compare(a.Share, b.Share) })}
		}
	}
	for _, h := range shown {
		o.row(h.ChainID, time.Unix(int64(h.Since), 0).UTC().Format(time.RFC3339), fmt.Sprintf("%.1f%%", 100*h.Share), stateOf(h))
	}
	if len(shown) < len(node.History) {
		o.line("Filling is done for %d of %d chains.", len(node.History)-len(unfilled), len(node.History))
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
