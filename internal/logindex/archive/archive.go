package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/singleflight"

	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/message"
)

const readTimeout = 2 * time.Second

// Options configure the archive. Zero means the default.
type Options struct {
	Bucket *bucket.Bucket
	// Key is the index's, and Digests are too.
	Key     [32]byte
	Digests logindex.Digests
	// Blocks may be nil. No block is then archived singly.
	Blocks BlockDigests
	// Rank gives this validator's place, from 0, in the queue of live validators for a ticket.
	Rank func(ticket uint64) int
	// CacheBytes bounds the pages and tables held in memory. The default is 64 MiB.
	CacheBytes int64
	// ReadsPerSecond bounds the reads for anonymous checks. The default is 5,000.
	// Those with keys share twice as many, and digests' reads are not counted.
	ReadsPerSecond float64
	// BackfillCores bounds the work of fetching blocks for the archive. Filling the disk takes a quarter as much. The default is 1.
	BackfillCores float64
}

// Archive reads the bucket in which the cluster keeps its final segments, and knows what it holds. A [Writer] fills it.
type Archive struct {
	Options
	format logindex.Format

	tables       *lru.Cache[common.Hash, *table] // by digest
	readingTable singleflight.Group
	// failing is set if the store did not answer the last read.
	failing atomic.Bool
	// shelves has each chain's [*Shelf].
	shelves sync.Map
	chains  atomic.Int64
	singles *singles
}

// New reads nothing, so the store need not be up.
func New(o Options) *Archive {
	o.CacheBytes, o.ReadsPerSecond = cmp.Or(o.CacheBytes, 64<<20), cmp.Or(o.ReadsPerSecond, 5000)
	o.BackfillCores = cmp.Or(o.BackfillCores, 1)
	a := &Archive{Options: o, format: logindex.NewFormat(o.Key), singles: newSingles()}
	a.tables = lru.NewCache[common.Hash, *table](a.PageCacheBytes() / (TableBytes + logindex.CacheEntryBytes))
	return a
}

// PageCacheBytes implements [logindex.Archive]. The tables have as much.
func (a *Archive) PageCacheBytes() int { return int(a.CacheBytes / 2) }

// Has implements [logindex.Archive].
func (a *Archive) Has(id logindex.SegmentID) bool {
	s, known := a.shelves.Load(id.Chain)
	return known && a.Digests.HasReceipt(id.Chain, id.First) && !s.(*Shelf).lacks(id.First)
}

// ShelfOf returns what is known of a chain's objects. A nil archive gives a shelf that stays empty.
func (a *Archive) ShelfOf(chain message.ChainID) *Shelf {
	if a == nil {
		return newShelf()
	}
	s, known := a.shelves.Load(chain)
	if !known {
		if s, known = a.shelves.LoadOrStore(chain, newShelf()); !known {
			a.chains.Add(1)
		}
	}
	return s.(*Shelf)
}

// IsFailing reports whether the store did not answer the last read.
func (a *Archive) IsFailing() bool { return a.failing.Load() }

// HasDigest reports whether the store serves a segment's object with a digest. It fails if the store does not answer.
func (a *Archive) HasDigest(ctx context.Context, id logindex.SegmentID, digest common.Hash) (bool, error) {
	data, err := a.read(ctx, id, 0, TableBytes)
	if err == nil {
		_, err = openTable(digest, data)
	}
	if Unusable(err) {
		return false, nil
	}
	return err == nil, err
}

func (a *Archive) Digest(id logindex.SegmentID) common.Hash { return a.Digests.Of(id.Chain, id.First) }

// Unusable reports whether the store answered, but not with what was written.
func Unusable(err error) bool {
	return errors.Is(err, bucket.ErrAbsent) || errors.Is(err, bucket.ErrShort) || errors.Is(err, logindex.ErrDamaged)
}

func (a *Archive) ReadPage(ctx context.Context, id logindex.PageID) (_ *logindex.Page, spent pace.Cost, err error) {
	if !a.tables.Contains(a.Digest(id.Segment())) {
		spent += pace.Read
	}
	t, err := a.table(ctx, id.Segment())
	if err != nil {
		return nil, spent, err
	}
	leaf, err := a.readLeaf(ctx, t, id)
	if err != nil {
		return nil, spent + pace.Read, err
	}
	p, err := t.openPage(id, leaf)
	return p, spent + pace.Read, err
}

// readLeaf returns the leaf with a page, unverified.
func (a *Archive) readLeaf(ctx context.Context, t *table, id logindex.PageID) ([]byte, error) {
	offset, sizeBytes := t.locate(id)
	return a.read(ctx, id.Segment(), offset, sizeBytes)
}

// table returns the table whose digest is agreed for a segment.
func (a *Archive) table(ctx context.Context, id logindex.SegmentID) (*table, error) {
	digest := a.Digest(id)
	if t, ok := a.tables.Get(digest); ok {
		return t, nil
	}
	found, err, _ := a.readingTable.Do(ObjectName(a.format, id)+string(digest[:]), func() (any, error) {
		data, err := a.read(ctx, id, 0, TableBytes)
		if err != nil {
			return nil, err
		}
		t, err := openTable(digest, data)
		if err == nil {
			a.tables.Add(digest, t)
		}
		return t, err
	})
	t, _ := found.(*table)
	return t, err
}

func (a *Archive) read(ctx context.Context, id logindex.SegmentID, offset, sizeBytes int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	data := make([]byte, sizeBytes)
	err := a.Bucket.ReadAt(ctx, ObjectName(a.format, id), data, offset)
	a.failing.Store(CountRequest("read", err))
	return data, err
}

// CountRequest adds a request to the metrics, and reports whether the store failed to answer it.
func CountRequest(operation string, err error) (failed bool) {
	archiveRequestsTotal.WithLabelValues(operation).Inc()
	if failed = err != nil && !Unusable(err); failed {
		archiveFailuresTotal.Inc()
	}
	return failed
}

// HasReading reports whether the archive has exactly that reading of a block. The first leaf
// is enough to tell, as its path in the block depends on all the others.
func (a *Archive) HasReading(ctx context.Context, p *logindex.Packed) (bool, error) {
	id := logindex.PageID{BlockID: p.ID()}
	t, err := a.table(ctx, id.Segment())
	if err != nil {
		return false, err
	}
	leaf, err := a.readLeaf(ctx, t, id)
	if err != nil {
		return false, err
	}
	stored, err := t.openPage(id, leaf)
	if err != nil {
		return false, err
	}
	right, _ := encodeLeaves(p)
	return stored.Logs == p.Logs && bytes.HasPrefix(right, leaf[:len(leaf)-outerPathBytes]), nil
}
