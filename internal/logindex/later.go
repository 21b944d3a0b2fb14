package logindex

import (
	"os"

	"github.com/meridian-network/belay/internal/base/absent"
	formats "github.com/meridian-network/belay/internal/base/format"
)

// folderVersion is that of the index's folder. A later release marks the folder before it writes what this one cannot read.
const folderVersion = 1

// CheckFormat fails if a later release has marked the index in dir.
func CheckFormat(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if err := formats.CheckMark("the log index in "+dir, entry.Name(), folderVersion); err != nil {
			return err
		}
	}
	return absent.Ignore(err)
}
