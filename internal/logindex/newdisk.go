package logindex

import (
	"errors"
	"os"
	"path/filepath"
)

// unfilledName is an empty file beside the segments' folder. It stands from a disk's first start until it has copied
// its share, so that a disk which restarts meanwhile is still new.
const unfilledName = "unfilled"

func (d *disk) unfilledPath() string { return filepath.Join(filepath.Dir(d.root), unfilledName) }

// isNew reports whether the disk has no segment, or has never had its share.
func (d *disk) isNew() bool {
	_, noSegments := os.Stat(d.root)
	_, noMark := os.Stat(d.unfilledPath())
	return noSegments != nil || noMark == nil
}

// markUnfilled comes before the first segment is written.
func (d *disk) markUnfilled() error {
	return errors.Join(os.WriteFile(d.unfilledPath(), nil, 0o600), syncPath(filepath.Dir(d.root)))
}

// noteCopied says that the disk has what it is to copy of a chain.
func (f *Filler) noteCopied(c *chainFiller) {
	if c.copied.Swap(true) {
		return
	}
	for _, other := range f.chains.Range {
		if !other.(*chainFiller).copied.Load() {
			return
		}
	}
	_ = os.Remove(f.index.disk.unfilledPath()) // If it stays, the next start only waits as this one has.
}
