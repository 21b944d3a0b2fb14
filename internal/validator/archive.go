package validator

import (
	"fmt"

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
		Bucket: b, Rank: v.health.Rank,
		CacheBytes: c.CacheMB << 20, ReadsPerSecond: c.ReadsPerSecond, BackfillCores: c.BackfillCores,
	})
	return nil
}
