package logindex

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/meridian-network/belay/internal/base/absent"
)

// unfilledName is an empty file beside the segments' folder. It stands from a disk's first start until it has copied
// its share, so that a disk which restarts meanwhile is still new.
const unfilledName = "unfilled"

func (d *Disk) unfilledPath() string { return filepath.Join(filepath.Dir(d.root), unfilledName) }

// IsNew reports whether the disk has no segment, or has never had its share. It is also true if it cannot tell.
func (d *Disk) IsNew() bool {
	_, noSegments := os.Stat(d.root)
	_, noMark := os.Stat(d.unfilledPath())
	return noSegments != nil || !absent.Is(noMark)
}

// markUnfilled comes before the first segment is written.
func (d *Disk) markUnfilled() error {
	return errors.Join(os.WriteFile(d.unfilledPath(), nil, 0o600), syncPath(filepath.Dir(d.root)))
}

// MarkFilled says that the disk has had its share. If that is lost, the next start only waits as this one has.
func (d *Disk) MarkFilled() { _ = os.Remove(d.unfilledPath()) }
