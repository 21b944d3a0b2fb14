package recovery

import (
	"context"
	"math"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/cluster"
)

// A notice is told only once a restore would find it in the archive, unless the store is down. Checks and the gate do
// not wait.

// ErrNoticeUncopied is the answer to a caller who may wait no longer.
var ErrNoticeUncopied = &api.Error{Code: api.CodeRetry, Message: "the archive has yet to take the latest notice"}

// CopiedNotice returns the number of the last notice that may be told.
func (c *LogCopy) CopiedNotice() uint64 {
	if !c.isArchived() {
		return math.MaxUint64
	}
	return c.copiedNotice.Load()
}

// AwaitNotice waits until a notice may be told, for as long as a client gives one call.
func (c *LogCopy) AwaitNotice(ctx context.Context, number uint64) error {
	if number <= c.CopiedNotice() {
		return nil
	}
	defer admit.Pause(ctx).Resume()
	ctx, cancel := context.WithTimeout(ctx, storedTimeout)
	defer cancel()
	if _, err := c.copiedNotice.Await(ctx, func(copied uint64) bool { return number <= copied }); err != nil {
		return ErrNoticeUncopied
	}
	return nil
}

// FollowNotices raises [LogCopy.CopiedNotice] until ctx ends. The validator must have joined.
func (c *LogCopy) FollowNotices(ctx context.Context) {
	isNew := func(p cluster.Published) bool { return p.Number > c.copiedNotice.Load() }
	for {
		notice, err := c.replica.Notice.Await(ctx, isNew)
		if err != nil || (c.isArchived() && c.awaitStored(ctx, notice.Index) != nil) {
			return
		}
		c.copiedNotice.Store(notice.Number)
	}
}
