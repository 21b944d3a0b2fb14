package validator

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/logindex"
)

// useArchive gives the log index the archive, if one is configured. The store need not be up.
func (v *Validator) useArchive(filler *logindex.Filler) error {
	c := v.config.Archive
	if c == nil {
		return nil
	}
	b, err := bucket.Open(c)
	if err != nil {
		return fmt.Errorf("opening the archive: %w", err)
	}
	filler.UseArchive(logindex.ArchiveOptions{
		Bucket: b, Rank: v.health.Rank, CacheBytes: c.CacheMB << 20, ReadsPerSecond: c.ReadsPerSecond, BackfillCores: c.BackfillCores,
	})
	return nil
}

// describeHistory says how far back each chain is checkable, and which are still being filled.
func (v *Validator) describeHistory(node *api.Node) {
	for _, p := range v.backfill() {
		history := api.History{ChainID: p.Chain, Since: hexutil.Uint64(p.Since), Share: p.Share}
		if p.ArchiveError != nil {
			history.ArchiveProblem = p.ArchiveError.Error()
		}
		node.History = append(node.History, history)
		if !p.Done {
			node.Backfill = append(node.Backfill, api.Backfill{ChainID: p.Chain, Reached: hexutil.Uint64(p.Number), Share: p.Share})
		}
	}
}
