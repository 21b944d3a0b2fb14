package recovery

import (
	"context"
	"fmt"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/logcopy"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// storedCountsTimeout bounds a start's wait for a store that hangs.
	storedCountsTimeout = time.Second
	// storedRestoreTimeout bounds a confirmation's.
	storedRestoreTimeout = 3 * time.Second
)

// LogCopy keeps what outlasts the log's folder: its copy in the archive, and the count of its notices.
type LogCopy struct {
	// Writer is nil without an archive.
	Writer *logcopy.Writer
	// Replica must be set before Writer runs.
	Replica *cluster.Replica

	name   string
	agreed *raftlog.Log
}

// copyOwner returns nil unless this validator is to copy the log.
func (c *LogCopy) copyOwner() *logcopy.Owner {
	snapshot := c.Replica.Load()
	isCurrent := snapshot.Network() != nil && snapshot.Generation == c.agreed.Admission().Generation
	if !isCurrent || !snapshot.HasVoter(c.name) || snapshot.Drill() {
		return nil
	}
	return &logcopy.Owner{
		Key: snapshot.Network().Key, Restore: snapshot.NoticeBase(), History: snapshot.Generation,
		Provisional: snapshot.Provisional(),
	}
}

// hurryCopy has a notice, a halt, a resume or a route's level copied at once.
func (c *LogCopy) hurryCopy(before, after *safety.State) {
	if !after.SameDemands(before) || after.LatestNotice() != before.LatestNotice() {
		c.Writer.Hurry(raftlog.Count(after.NoticeRun()))
	}
}

// StoreRestore must succeed before a restored cluster is confirmed.
func (c *LogCopy) StoreRestore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storedRestoreTimeout)
	defer cancel()
	if err := c.Writer.TakeOver(ctx); err != nil {
		return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf(
			"the archive must hold the restored log first, or a later restore would miss this one: %v", err)}
	}
	return nil
}
