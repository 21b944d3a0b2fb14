package raftlog

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/meridian-network/belay/internal/base/crashpoint"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
)

const (
	chunkBytes    = 128 << 10
	chunksPerRead = 16
)

// manifest describes a checkpoint. Writing it is what makes the chunks count.
type manifest struct {
	Index uint64
	// Revision divides the entries up to Index from the later ones. 0 stands for the manifest's own.
	Revision int64
	Voters   []config.Voter
	Bytes    int
	SHA256   [sha256.Size]byte
}

func (m manifest) chunks() int { return (m.Bytes + chunkBytes - 1) / chunkBytes }

// chunksOf is where the chunks of checkpoints at index begin. They sort by index.
func (k layout) chunksOf(index uint64) string { return fmt.Sprintf("%s%016x/", k.chunks, index) }

// chunk has the hash in its key, so that two validators saving at once cannot mix their pieces.
func (k layout) chunk(m manifest, n int) string {
	return fmt.Sprintf("%s%x/%06d", k.chunksOf(m.Index), m.SHA256[:8], n)
}

// SaveCheckpoint stores the state as of index, all or nothing, and drops the entries
// that it stands for. It does nothing if a checkpoint as new exists.
func (l *Log) SaveCheckpoint(ctx context.Context, index uint64, data []byte) error {
	err := l.saveCheckpoint(ctx, manifest{Index: index, Bytes: len(data), SHA256: sha256.Sum256(data)}, data)
	if errors.Is(err, rpctypes.ErrCompacted) { // overtaken by another
		return nil
	}
	return err
}

func (l *Log) saveCheckpoint(ctx context.Context, m manifest, data []byte) error {
	h, err := ask(ctx, l, l.keys.readHead)
	if err != nil || h.checkpoint.Index >= m.Index {
		return err
	}
	if m.Index > h.index {
		return fmt.Errorf("a checkpoint at %d is beyond the log's end at %d", m.Index, h.index)
	}
	if m.Revision, m.Voters, err = l.locate(ctx, h, m.Index); err != nil {
		return err
	}
	if err := l.putChunks(ctx, m, data); err != nil {
		return err
	}
	if err := l.putManifest(ctx, m); err != nil {
		return err
	}
	crashpoint.Reach("checkpoint-before-compaction")
	_, err = ask(ctx, l, func(ctx context.Context, e endpoint) (*clientv3.CompactResponse, error) {
		return e.kv.Compact(ctx, m.Revision)
	})
	return err
}

// locate finds the revision of an entry, and the voters as of then.
func (l *Log) locate(ctx context.Context, h head, index uint64) (int64, []config.Voter, error) {
	for revision := h.revision; ; {
		resp, err := ask(ctx, l, txn(nil,
			clientv3.OpGet(l.keys.entry, clientv3.WithKeysOnly(), clientv3.WithRev(revision)),
			clientv3.OpGet(l.keys.seats, clientv3.WithRev(revision))))
		if err != nil {
			return 0, nil, err
		}
		entry := found(resp.Responses[0])
		excess := entry.GetVersion() - int64(index-h.epoch)
		if excess < 0 {
			return 0, nil, fmt.Errorf("entry %d is gone", index)
		}
		if excess == 0 {
			var then seats
			err := decode(found(resp.Responses[1]), &then)
			return entry.ModRevision, then.Voters, err
		}
		revision = entry.ModRevision - excess // each entry takes a revision, so this never overshoots
	}
}

// putChunks leaves the log idle at least half of the time, for the appends.
func (l *Log) putChunks(ctx context.Context, m manifest, data []byte) error {
	for n := range m.chunks() {
		began := time.Now()
		piece := data[n*chunkBytes : min((n+1)*chunkBytes, len(data))]
		if _, err := ask(ctx, l, txn(nil, put(l.keys.chunk(m, n), piece))); err != nil {
			return err
		}
		crashpoint.Reach("checkpoint-chunk")
		sleep.For(ctx, min(time.Since(began), 20*time.Millisecond))
	}
	return nil
}

// putManifest also deletes all older chunks, those of abandoned checkpoints among them.
// It returns ErrCompacted if another validator has saved a newer checkpoint.
func (l *Log) putManifest(ctx context.Context, m manifest) error {
	for {
		h, err := ask(ctx, l, l.keys.readHead)
		switch {
		case err != nil || h.checkpoint.Index == m.Index:
			return err
		case h.checkpoint.Index > m.Index:
			return rpctypes.ErrCompacted
		}
		resp, err := ask(ctx, l, txn([]clientv3.Cmp{unchanged(l.keys.checkpoint, h.checkpointAt)},
			put(l.keys.checkpoint, encode(m)),
			clientv3.OpDelete(l.keys.chunks, clientv3.WithRange(l.keys.chunksOf(m.Index)))))
		if err != nil || resp.Succeeded {
			return err
		}
	}
}

// loadCheckpoint reads at the head's revision, where no newer checkpoint has deleted the chunks.
func (l *Log) loadCheckpoint(ctx context.Context, h head) ([]byte, error) {
	m := h.checkpoint
	if m.Bytes == 0 {
		return nil, nil
	}
	data := make([]byte, 0, m.Bytes)
	for n := 0; n < m.chunks(); n += chunksPerRead {
		resp, err := ask(ctx, l, txn(nil, clientv3.OpGet(l.keys.chunk(m, n),
			clientv3.WithRange(l.keys.chunk(m, n+chunksPerRead)), clientv3.WithRev(h.revision))))
		if err != nil {
			return nil, err
		}
		for _, kv := range resp.Responses[0].GetResponseRange().GetKvs() {
			piece, err := unseal(string(kv.Key), kv.Value)
			if err != nil {
				return nil, err
			}
			data = append(data, piece...)
		}
	}
	if sha256.Sum256(data) != m.SHA256 {
		return nil, fmt.Errorf("%w: checkpoint %d is incomplete", ErrDamaged, m.Index)
	}
	return data, nil
}
