package replica

import (
	"context"
	"time"
)

const (
	// A checkpoint is due once the log has grown by this much, or by twice the last
	// checkpoint if that is more. So checkpoints are at most a third of all writing.
	checkpointEveryBytes = 1 << 20
	// entryOverheadBytes is roughly what etcd adds to an entry.
	entryOverheadBytes = 128

	checkpointPace    = time.Second
	checkpointTimeout = 2 * time.Minute
)

// KeepCheckpoints bounds the log until ctx ends. It saves a checkpoint when one is
// due and mine says that it is this validator's turn.
func (r *Replica) KeepCheckpoints(ctx context.Context, mine func() bool) {
	ticker := time.NewTicker(checkpointPace)
	defer ticker.Stop()
	due := int64(checkpointEveryBytes)
	for {
		// The snapshot is a tick old when it is saved. By then the peers have compared
		// fingerprints, and a replica that has diverged no longer gets a turn.
		snapshot, applied := r.Load(), r.appliedBytes.Load()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if applied < due || !mine() {
			continue
		}
		if size, err := r.saveCheckpoint(ctx, snapshot); err != nil {
			r.logger.Warn("could not save a checkpoint", "index", snapshot.Index, "error", err)
		} else {
			due = applied + max(checkpointEveryBytes, 2*size)
		}
	}
}

func (r *Replica) saveCheckpoint(ctx context.Context, snapshot *Snapshot) (bytes int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	data := snapshot.Checkpoint()
	return int64(len(data)), r.log.SaveCheckpoint(ctx, snapshot.Index, data)
}
