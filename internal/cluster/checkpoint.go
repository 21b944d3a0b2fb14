package cluster

import (
	"context"
	"time"

	"github.com/meridian-network/belay/api"
)

const (
	// A checkpoint is due once the log has grown by this much, or by twice the checkpoint's
	// expected size if that is more. So checkpoints are about a third of all writing, at most.
	checkpointEveryBytes = 1 << 20
	// entryOverheadBytes is roughly what etcd adds to an entry.
	entryOverheadBytes = 128

	checkpointPace = time.Second
)

// KeepCheckpoints bounds the log until ctx ends. It saves a checkpoint when one is
// due and mine says that it is this validator's turn.
func (r *Replica) KeepCheckpoints(ctx context.Context, mine func() bool) {
	ticker := time.NewTicker(checkpointPace)
	defer ticker.Stop()
	var last saved
	for {
		// The snapshot is a tick old when it is saved. By then the peers have compared
		// fingerprints, and a replica that has diverged no longer gets a turn.
		snapshot, applied := r.Load(), r.appliedBytes.Load()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		blocks := snapshot.unfinalizedBlocks()
		if !last.outgrown(applied, blocks) || !mine() {
			continue
		}
		// Each piece has a deadline, and the whole has none. Only a finished checkpoint frees
		// the pieces of abandoned ones, so giving up on a large one would fill the disk.
		data := snapshot.Checkpoint()
		if err := r.log.SaveCheckpoint(ctx, snapshot.Index, data); err != nil {
			r.logger.Warn("could not save a checkpoint", "index", snapshot.Index, "error", err)
		} else {
			last = saved{appliedBytes: applied, bytes: int64(len(data)), blocks: blocks}
		}
	}
}

// saved describes the last checkpoint that this validator saved.
type saved struct{ appliedBytes, bytes, blocks int64 }

// outgrown reports whether another checkpoint is due. A checkpoint is mostly blocks that are
// not final, so when finality returns after a stall, a small one soon replaces the large one.
func (s saved) outgrown(appliedBytes, blocks int64) bool {
	expectedBytes := s.bytes
	if blocks < s.blocks {
		expectedBytes = s.bytes * blocks / s.blocks
	}
	return appliedBytes-s.appliedBytes >= max(checkpointEveryBytes, 2*expectedBytes)
}

func (s *Snapshot) unfinalizedBlocks() (count int64) {
	for i := range s.Network().Chains {
		count += int64(s.Chain(i).Top() - s.Chain(i).Height(api.Finalized))
	}
	return count
}
