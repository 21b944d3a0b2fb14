package validator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/logindex"
)

// A validator or a command looks at all that it has stored before it changes any of it, and stops at a later format.
// The agreed log checks its own files. See docs/formats.md.

const (
	// sideFileVersion is that of the small JSON files beside the log and the configuration. A later release that changes
	// the meaning of one makes it an object with the member "format", and a higher number there.
	sideFileVersion = 1

	archiveCheckTimeout, archiveCheckPace = 30 * time.Second, 5 * time.Second
)

// checkFiles fails if a later release has written a validator's log index, or any of its side files.
func checkFiles(cfg *config.Config) error {
	paths := append(filesIn(cfg.DataDir, ""), filesIn(filepath.Join(indexFolder(cfg), "archive"), "")...)
	if cfg.Path != "" {
		paths = append(paths, filesIn(filepath.Dir(cfg.Path), filepath.Base(cfg.Path)+".memory")...)
		paths = append(paths, filesIn(cfg.Path+".memory.archive", "")...)
	}
	for _, path := range paths {
		if version := versionOfSideFile(path); version > sideFileVersion {
			return format.Later(path, version, sideFileVersion)
		}
	}
	return logindex.CheckFormat(indexFolder(cfg))
}

// filesIn returns the paths of a folder's plain files whose names have a prefix. A missing folder has none.
func filesIn(folder, prefix string) (paths []string) {
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		if entry.Type().IsRegular() && strings.HasPrefix(entry.Name(), prefix) {
			paths = append(paths, filepath.Join(folder, entry.Name()))
		}
	}
	return paths
}

// versionOfSideFile returns zero for a file that gives none. Damage is left to whoever needs the file.
func versionOfSideFile(path string) uint64 {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	var versioned struct{ Format uint64 }
	_ = json.NewDecoder(file).Decode(&versioned)
	return versioned.Format
}

// checkArchive fails if a later release has written the archive. The store may be down, so the validator starts
// without waiting for this. The bucket takes no write meanwhile.
func checkArchive(ctx context.Context, archive *config.Archive) error {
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
