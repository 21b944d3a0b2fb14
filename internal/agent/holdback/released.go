package holdback

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/ethrpc"
)

const releasedFile, releasedFormat = "released", 1

const noCeiling = math.MaxUint64

var (
	errClosed   = errors.New("the agent is stopping")
	errWithheld = errors.New("that block is being replaced")
)

// savedHeight is the content of the file.
type savedHeight struct {
	Format uint64 `json:"format"`
	Height uint64 `json:"height"`
}

// released knows the highest block that the batcher may have been given, by this process or an earlier one.
//
// The file covers the earlier ones, unless it is lost or old. The node's first head covers them too, unless the node has
// gone back. So does the time of the start, unless the clocks are wrong. Each validator adds a bound of its own.
type released struct {
	logger  *slog.Logger
	now     func() time.Time
	started time.Time
	process uint64
	// height never falls, even when the chain does: the batcher unloads nothing.
	height atomic.Uint64
	// ceiling is the highest block that may be released now. It changes only under mu.
	ceiling atomic.Uint64
	// timestamp is as in [agentlink.Released]. It is zero until the node's first head is in height.
	timestamp atomic.Uint64
	// failure is why the last save failed, or nil.
	failure latest.Value[error]

	// mu is held to raise height, and for the fields below.
	mu sync.Mutex
	// folder holds the lock. It is nil after close.
	folder       *os.File
	saved        uint64
	failingSince time.Time
}

func openReleased(dir string, logger *slog.Logger, now func() time.Time) (*released, error) {
	folder, err := durable.LockFolder(dir, "agent")
	if err != nil {
		return nil, err
	}
	r := &released{logger: logger, now: now, started: now(), process: rand.Uint64(), folder: folder}
	switch r.saved, err = readHeight(filepath.Join(dir, releasedFile)); {
	case errors.Is(err, format.ErrLater):
		return nil, errors.Join(err, folder.Close())
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		logger.Warn("going on without the saved height", "error", err)
	}
	r.height.Store(r.saved)
	r.ceiling.Store(noCeiling)
	return r, nil
}

func readHeight(path string) (uint64, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	var saved savedHeight
	err = json.Unmarshal(text, &saved)
	if saved.Format > releasedFormat {
		return 0, format.Later(path, saved.Format, releasedFormat)
	}
	return saved.Height, err
}

func (r *released) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.folder.Close()
	r.folder = nil
}

// begin counts the first head that this process sees as released. Later calls do nothing.
func (r *released) begin(head ethrpc.Header) {
	if r.timestamp.Load() != 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.height.Store(max(r.height.Load(), head.Number))
	r.timestamp.Store(max(uint64(r.started.Unix()), head.Time))
}

// bound returns nil until the node has answered.
func (r *released) bound() *agentlink.Released {
	timestamp := r.timestamp.Load()
	if timestamp == 0 {
		return nil
	}
	uptime := r.now().Sub(r.started)
	return &agentlink.Released{
		Process: r.process, Height: r.height.Load(), Timestamp: timestamp, UptimeSeconds: int64(uptime / time.Second),
	}
}

// limit sets the ceiling. Once it returns, height counts every higher block that the batcher will get.
func (r *released) limit(ceiling uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ceiling.Store(ceiling)
}

// raise must return nil before the batcher is shown a block of that height, or its hash.
func (r *released) raise(height uint64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.folder == nil {
		return errClosed
	}
	if height > r.ceiling.Load() {
		return errWithheld
	}
	if height <= r.saved {
		return nil
	}
	height = max(height, r.height.Load())
	r.height.Store(height)
	err := durable.Replace(filepath.Join(r.folder.Name(), releasedFile), func(draft *os.File) error {
		return json.NewEncoder(draft).Encode(savedHeight{releasedFormat, height})
	})
	if err == nil {
		r.saved = height
	} else if r.failure.Load() == nil {
		r.failingSince = r.now()
		r.logger.Error(troubleUnsaved, "error", err)
	}
	r.failure.Store(err)
	if err != nil && r.now().Sub(r.failingSince) < openAfter {
		return fmt.Errorf("%s: %w", troubleUnsaved, err)
	}
	return nil // If the save failed, the next process has an old file, which it allows for.
}
