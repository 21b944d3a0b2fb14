package recovery

import (
	"context"
	"log/slog"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/logcopy"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/rpc/admit"
	"github.com/meridian-network/belay/internal/safety"
)

// LogCopy keeps what outlasts the log's folder: its copy in the archive, and how far its notices and acts have gone.
type LogCopy struct {
	// Writer is nil without an archive.
	Writer *logcopy.Writer
	// Replica must be set before Writer runs.
	Replica *cluster.Replica

	name   string
	logger *slog.Logger
	agreed *raftlog.Log
	store  *logcopy.Store // nil without an archive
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

// hurryCopy has a notice, a halt or an operator's act copied at once.
func (c *LogCopy) hurryCopy(before, after *safety.State) {
	hasNews := after.LatestNotice() != before.LatestNotice() || after.LatestAct() != before.LatestAct()
	if hasNews || !after.SameDemands(before) {
		c.Writer.Hurry(raftlog.Count(after.NoticeRun()))
	}
}

// MayAcknowledge fails unless a restore would find the log up to an index in the archive, or that is down.
func (c *LogCopy) MayAcknowledge(ctx context.Context, index uint64, what string) error {
	defer admit.Pause(ctx).Resume()
	if c.Writer.AwaitStored(ctx, index) != nil {
		return &api.Error{Code: api.CodeRetry, Message: what + " is in force, but the archive lacks it; it is safe to repeat"}
	}
	return nil
}
