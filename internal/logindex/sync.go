package logindex

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/meridian-network/belay/message"
)

// syncInterval is how long an only copy stays unsynced. Other segments are left to the kernel, as nodes have them too.
const syncInterval = 2 * time.Second

// onlyCopies lists a chain's segments on the disk that its nodes may never serve again, the lowest first.
func (x *Index) onlyCopies(chain message.ChainID) (firsts []uint64) {
	if x.isUnserved(chain) {
		return x.disk.catalog.firsts(chain)
	}
	if x.fallen != nil {
		for b := range x.fallen(chain) {
			if id := (height{chain, b.Number}).segment(); x.disk.catalog.mayHold(id) {
				firsts = append(firsts, id.first)
			}
		}
	}
	slices.Sort(firsts)
	return slices.Compact(firsts)
}

// keepSyncing is apart from the writer, which would lose blocks if it waited for a slow disk.
func (x *Index) keepSyncing() {
	for {
		select {
		case <-time.After(syncInterval):
			x.syncAll()
		case <-x.closing:
			return
		}
	}
}

func (x *Index) syncAll() {
	for _, chain := range x.disk.catalog.chains() {
		x.syncChain(chain)
	}
}

// syncNow writes all that waits, and reports whether a chain's only copies on the disk would outlast a loss of power.
func (x *Index) syncNow(ctx context.Context, chain message.ChainID) bool {
	_ = x.inWriter(ctx, x.flush) // The caller has saved each block that it needs.
	return ctx.Err() == nil && x.disk.catalog.complete.Load() && x.syncChain(chain)
}

// syncChain syncs the only copies that have grown, and those that an earlier process left. It reports whether it could.
func (x *Index) syncChain(chain message.ChainID) bool {
	firsts, d := x.onlyCopies(chain), x.disk
	if len(firsts) == 0 {
		return true
	}
	var failure error
	sizes := d.catalog.sizesOf(chain)
	for _, first := range firsts {
		id := segmentID{chain, first}
		if synced, _ := d.catalog.synced.Load(id); synced == sizes[first] {
			continue
		}
		if err := d.syncSegment(id); err != nil {
			failure = err
			d.distrust(id) // The kernel may have dropped the pages, and the next sync would not say so.
		} else {
			d.catalog.synced.Store(id, sizes[first])
		}
	}
	if failure != nil {
		x.syncComplaints.Do(func() {
			x.log.Warn("log index cannot sync what may be the only copy of a block", "chain", chain, "err", failure)
		})
	}
	return failure == nil
}

// syncSegment syncs a segment's files, and the folders that lead to them from the data folder.
func (d *disk) syncSegment(id segmentID) error {
	files, index := d.path(id), filepath.Dir(d.root)
	paths := []string{files + pagesSuffix, files + recordsSuffix, filepath.Dir(files), d.root, index, filepath.Dir(index)}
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
