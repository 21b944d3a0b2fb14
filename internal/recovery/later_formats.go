package recovery

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/transfers"
)

// A validator or a command looks at all that it has stored before it changes any of it, and stops at a later format.
// The agreed log checks its own files. See docs/internals/formats.md.

const archiveCheckTimeout, archiveCheckPace = 30 * time.Second, 5 * time.Second

// checkFiles fails if a later release has written a validator's log index, its record of transfers,
// or any of its side files.
func checkFiles(cfg *config.Config) error {
	return errors.Join(notes.Of(cfg).CheckFormat(), notes.Of(cfg).CheckReadable(), logindex.CheckFormat(cfg.IndexDir()),
		transfers.CheckFormat(cfg.TransfersDir()))
}

// CheckArchive fails if a later release has written the archive. The store may be down, so the validator starts
// without waiting for this. The bucket takes no write meanwhile.
func CheckArchive(ctx context.Context, archive *config.Archive) error {
	if archive == nil {
		return nil
	}
	b, err := bucket.Open(archive)
	if err != nil {
		return fmt.Errorf("opening the archive: %w", err)
	}
	defer b.Close()
	for {
		asking, cancel := context.WithTimeout(ctx, archiveCheckTimeout)
		err := b.CheckFormat(asking)
		cancel()
		if err == nil || errors.Is(err, format.ErrLater) {
			return err
		}
		if !sleep.For(ctx, archiveCheckPace) {
			return nil
		}
	}
}
