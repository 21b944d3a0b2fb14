package logindex

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/message"
)

// syncInterval is how long an only copy stays unsynced. Other segments are left to the kernel, as nodes have them too.
const syncInterval = 2 * time.Second

// OnlyCopies lists a chain's segments on the disk that its nodes may never serve again, the lowest first.
func (x *Index) OnlyCopies(chain message.ChainID) (firsts []uint64) {
	if x.IsUnserved(chain) {
		return x.Disk.Catalog.Firsts(chain)
	}
	if x.Fallen != nil {
		for b := range x.Fallen(chain) {
			if id := SegmentOf(chain, b.Number); x.Disk.Catalog.mayHold(id) {
				firsts = append(firsts, id.First)
			}
		}
	}
	slices.Sort(firsts)
	return slices.Compact(firsts)
}

// keepSyncing is apart from the writer, which would lose blocks if it waited for a slow disk.
func (x *Index) keepSyncing(ctx context.Context) {
	for sleep.For(ctx, syncInterval) {
		x.syncAll()
	}
}

func (x *Index) syncAll() {
	for _, chain := range x.Disk.Catalog.chains() {
		x.syncChain(chain)
	}
}

// SyncNow writes all that waits, and reports whether a chain's only copies on the disk would outlast a loss of power.
func (x *Index) SyncNow(ctx context.Context, chain message.ChainID) bool {
	_ = x.InWriter(ctx, x.Flush) // The caller has saved each block that it needs.
	return ctx.Err() == nil && x.Disk.Catalog.IsComplete() && x.syncChain(chain)
}

// syncChain syncs the only copies that have grown, and those that an earlier process left. It reports whether it could.
func (x *Index) syncChain(chain message.ChainID) bool {
	firsts, d := x.OnlyCopies(chain), x.Disk
	if len(firsts) == 0 {
		return true
	}
	var failure error
	sizes := d.Catalog.sizesOf(chain)
	for _, first := range firsts {
		id := SegmentOf(chain, first)
		if synced, _ := d.Catalog.synced.Load(id); synced == sizes[first] {
			continue
		}
		if err := d.SyncSegment(id); err != nil {
			failure = err
			d.Distrust(id) // The kernel may have dropped the pages, and the next sync would not say so.
		} else {
			d.Catalog.synced.Store(id, sizes[first])
		}
	}
	if failure != nil {
		x.syncComplaints.Do(func() {
			x.Logger.Warn("log index cannot sync what may be the only copy of a block", "chain", chain, "err", failure)
		})
	}
	return failure == nil
}

// SyncSegment syncs a segment's files, and the folders that lead to them from the data folder.
func (d *Disk) SyncSegment(id SegmentID) error {
	files, index := d.Path(id), filepath.Dir(d.root)
	paths := []string{files + PagesSuffix, files + RecordsSuffix, filepath.Dir(files), d.root, index, filepath.Dir(index)}
	for _, path := range paths {
		if err := d.syncPath(path); err != nil && !errors.Is(err, fs.ErrNotExist) { // It may just have expired.
			return err
		}
	}
	return nil
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (x *Index) IsUnserved(chain message.ChainID) bool { return x.unserved != nil && x.unserved(chain) }
