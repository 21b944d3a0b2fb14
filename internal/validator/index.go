package validator

import (
	"fmt"
	"time"

	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/chainspec"
	"github.com/meridian-network/belay/internal/ingest"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/retention"
	"github.com/meridian-network/belay/internal/safety"
)

// openIndex makes the log index and its filler, with the archive if one is configured. The store need not be up.
func (v *Validator) openIndex(network *safety.Network) (*following, error) {
	options := logindex.Options{
		Key: network.Key, BudgetBytes: v.config.Tuning.IndexBudgetMB << 20, MemoryBytes: logindex.MemoryFor(len(network.Chains)),
		ExpiryWindow: chainspec.ExpiryWindow(network), Digests: retention.AgreedDigests{Replica: v.replica}, Logger: v.logger,
		Unserved: v.keeper.Unserved, Unfinalized: v.keeper.Unfinalized, Entrusted: v.keeper.Entrusted,
		Fallen: v.keeper.Fallen, Voters: v.keeper.Voters,
	}
	var archived *archive.Archive
	if c := v.config.Archive; c != nil {
		b, err := bucket.Open(c)
		if err != nil {
			return nil, fmt.Errorf("opening the archive: %w", err)
		}
		b.Machine = v.transport.Machine
		archived = archive.New(archive.Options{
			Bucket: b, Key: network.Key, Digests: options.Digests, Blocks: retention.AgreedBlocks{Replica: v.replica},
			Rank: v.health.Rank, CacheBytes: c.CacheMB << 20, ReadsPerSecond: c.ReadsPerSecond, BackfillCores: c.BackfillCores,
		})
		options.Archive = archived
	}
	index, err := logindex.New(v.config.IndexDir(), options)
	if err != nil {
		return nil, fmt.Errorf("opening the log index: %w", err)
	}
	filler := fill.New(fill.Options{Index: index, Archive: archived, Transport: v.transport, Link: v.nodeLimits.Link, Peers: v.health.Peers})
	filler.Register(v.peerMux)
	return &following{Sources: &ingest.Sources{Logs: match.Logs{Index: index, Filler: filler}, Opened: time.Now()}}, nil
}
