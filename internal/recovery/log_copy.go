package recovery

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"log/slog"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/logcopy"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// LogCopy keeps what outlasts the log's folder: its copy in the archive, and how far its notices and acts have gone.
type LogCopy struct {
	// Writer is nil without an archive.
	Writer *logcopy.Writer

	replica *cluster.Replica
	signer  ed25519.PrivateKey
	digests func() *LostDigests
	peers   func() cluster.Asker
	name    string
	notes   notes.Place
	logger  *slog.Logger
	agreed  *raftlog.Log
	store   *logcopy.Store // nil without an archive
	// news is the state that was last hurried to the store, which is before the replica shows it.
	news latest.Value[*safety.State]
	// skipsFrom is [safety.Restarted.From], as of the last review of a start.
	skipsFrom latest.Value[safety.LogEnd]
	// awaited is for [LogCopy.AwaitActs].
	awaited latest.Value[actsAt]
	// copiedNotice is the last notice that may be told.
	copiedNotice latest.Value[uint64]
	// neverShown is the set of the retired chains' next blocks that no voter's index shows as finalized.
	neverShown sync.Map
}

// Run copies the log, and halts if a copy shows that it has lost something, until ctx ends.
func (c *LogCopy) Run(ctx context.Context, access *quorum.Access) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { c.Writer.Run(ctx) })
	workers.Go(func() { c.haltOnLoss(ctx, access) })
	workers.Go(func() { c.haltIfGivenUp(ctx, access) })
	workers.Go(func() { c.keepReviewingDisplaced(ctx, access) })
}

// isArchived is also true at a validator whose own file lacks the cluster's archive. It then waits for the voters' copies.
func (c *LogCopy) isArchived() bool { return c.Writer != nil || c.replica.Load().Archived() }

// copyOwner returns nil unless this validator is to copy the log.
func (c *LogCopy) copyOwner() *logcopy.Owner {
	snapshot := c.replica.Load()
	isCurrent := snapshot.Network() != nil && snapshot.Generation == c.agreed.Admission().Generation
	if !isCurrent || !snapshot.HasVoter(c.name) || snapshot.Drill() {
		return nil
	}
	owner := &logcopy.Owner{
		Key: snapshot.Network().Key, Restore: snapshot.NoticeBase(), History: snapshot.Generation,
		Provisional: snapshot.Provisional(),
	}
	if snapshot.Rules() >= safety.Rules3 { // Earlier releases read neither of these.
		owner.Signer, owner.Summary = c.signer, summaryOf(cmp.Or(c.news.Load(), snapshot.State))
	}
	return owner
}

// hurryCopy has a notice, a halt or an operator's act copied at once.
func (c *LogCopy) hurryCopy(before, after *safety.State) {
	hasNews := after.LatestNotice() != before.LatestNotice() || after.LatestAct() != before.LatestAct()
	if hasNews || !after.SameDemands(before) {
		c.news.Store(after)
		c.Writer.Hurry(raftlog.Count(after.NoticeRun()))
	}
}

// storedTimeout lets a caller learn what it waits for, within the 2 s that a client gives one call.
const storedTimeout = 1500 * time.Millisecond

// actsAt is an index at which the log had some acts and halts.
type actsAt struct {
	acts  actsSeen
	index uint64
}

type actsSeen struct {
	history, latest uint64
	halts           int
}

// AwaitActs waits until a restore would find a snapshot's acts in the archive, or that is down.
// A repeat waits for no more than the first call did, as a slow store never catches up with the log's end.
func (c *LogCopy) AwaitActs(ctx context.Context, snapshot *cluster.Snapshot) error {
	if !c.isArchived() {
		return nil
	}
	defer admit.Pause(ctx).Resume()
	awaited, acts := c.awaited.Load(), actsSeen{snapshot.Generation, snapshot.LatestAct(), snapshot.HaltCount()}
	if awaited.acts != acts {
		awaited = actsAt{acts, snapshot.Index}
		c.awaited.Store(awaited)
	}
	return c.awaitStored(ctx, awaited.index)
}

// MayAcknowledge is [LogCopy.AwaitActs] for an urgent act, whose caller soon learns that it is in force.
func (c *LogCopy) MayAcknowledge(ctx context.Context, snapshot *cluster.Snapshot, what string) error {
	ctx, cancel := context.WithTimeout(ctx, storedTimeout)
	defer cancel()
	if c.AwaitActs(ctx, snapshot) != nil {
		return &api.Error{Code: api.CodeRetry, Message: what + " is in force, but the archive lacks it; it is safe to repeat"}
	}
	return nil
}
