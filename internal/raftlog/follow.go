package raftlog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
)

// Entry is a record, or else a change of one seat: then Data is nil, and Voters lists them all.
type Entry struct {
	Index  uint64
	Data   []byte
	Voters []config.Voter
}

// Machine is what follows the log. Its methods are called one at a time.
type Machine interface {
	// Restore replaces the state by a checkpoint, with the voters as of its index.
	// The checkpoint is nil if none was ever saved. After the log itself has been
	// restored, the index is higher than the one at which the checkpoint was saved.
	Restore(index uint64, checkpoint []byte, voters []config.Voter) error
	// Apply takes the next entries. Their indexes have no gaps.
	Apply(entries []Entry)
}

// ErrWentBack means that entries already delivered are gone from the log, because no
// disk that held them survived.
var ErrWentBack = errors.New("the agreed log has lost entries that this validator applied")

// errBehind means that the entries after the cursor are gone, and a checkpoint stands for them.
var errBehind = errors.New("behind the checkpoint")

const rewatchPause = 50 * time.Millisecond

// cursor is how far a machine has followed. Its zero value is before the first Restore.
type cursor struct {
	epoch, index uint64
	revision     int64 // all later entries have higher revisions
}

// check reports whether a log, read after the cursor was taken, continues from it.
func (c cursor) check(h head) error {
	switch {
	case h.index < c.index:
		return fmt.Errorf("%w: it ends at %d, not %d", ErrWentBack, h.index, c.index)
	case c.revision == 0 || h.epoch != c.epoch || h.checkpoint.Index > c.index:
		return errBehind
	}
	return nil
}

// Follow restores m from the latest checkpoint and gives it each later entry, once and in
// order. It restores m again whenever the entries that it needs are gone. It returns when
// ctx ends, the log is closed or m fails, or with ErrDamaged or ErrWentBack.
func (l *Log) Follow(ctx context.Context, m Machine) error {
	f := follower{log: l, machine: m}
	for {
		err := f.restoreIfBehind(ctx)
		if err == nil {
			err = f.stream(ctx)
		}
		if !errors.Is(err, errBehind) && !errors.Is(err, errRouteClosed) && !errors.Is(err, rpctypes.ErrCompacted) {
			return err
		}
	}
}

type follower struct {
	log     *Log
	machine Machine
	cursor  latest.Value[cursor]
}

func (f *follower) restoreIfBehind(ctx context.Context) error {
	h, err := ask(ctx, f.log, f.log.keys.readHead)
	if err != nil {
		return err
	}
	if h.checkpointAt == 0 { // an operator's etcd, emptied for a restore
		sleep.For(ctx, rewatchPause)
		return errBehind
	}
	if err := f.cursor.Load().check(h); !errors.Is(err, errBehind) {
		return err
	}
	data, err := f.log.loadCheckpoint(ctx, h)
	if err != nil {
		return err
	}
	if err := f.machine.Restore(h.checkpoint.Index, data, h.checkpoint.Voters); err != nil {
		return fmt.Errorf("restoring checkpoint %d: %w", h.checkpoint.Index, err)
	}
	f.cursor.Store(cursor{h.epoch, h.checkpoint.Index, h.checkpoint.Revision})
	return nil
}

// stream watches every endpoint at once, and takes each entry from the first that
// has it. So no time is lost in finding out that one is silent.
func (f *follower) stream(ctx context.Context) error {
	r, err := f.log.awaitRoute(ctx)
	if err != nil {
		return err
	}
	var watchers sync.WaitGroup
	defer watchers.Wait()
	ctx, leave := within(ctx, r.life)
	defer leave()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	batches := make(chan []*mvccpb.Event, 64)
	for _, e := range r.endpoints {
		watchers.Go(func() {
			for ok := true; ok; ok = sleep.For(ctx, rewatchPause) {
				err := f.watch(ctx, r, e, batches)
				if errors.Is(err, errBehind) || errors.Is(err, ErrWentBack) {
					fail(err)
				}
			}
		})
	}
	for {
		select {
		case events := <-batches:
			if err := f.apply(events); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// watch passes on one endpoint's events until its stream fails.
func (f *follower) watch(ctx context.Context, r *route, e endpoint, batches chan<- []*mvccpb.Event) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Revisions mean nothing in another epoch. The stream is opened before the epoch
	// is read, so that if it lasts, both are of the same server.
	stream, err := e.watch.Watch(ctx)
	if err != nil {
		return err
	}
	from := f.cursor.Load()
	h, err := attempt(ctx, r, e, f.log.keys.readHead)
	if err != nil {
		return err
	}
	if err := from.check(h); err != nil {
		return err
	}
	create := &pb.WatchCreateRequest{Key: []byte(f.log.keys.entry), StartRevision: from.revision + 1}
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}); err != nil {
		return err
	}
	for {
		resp, err := stream.Recv()
		if err != nil {
			return err
		}
		if resp.Canceled {
			return fmt.Errorf("watch canceled: %s", resp.CancelReason)
		}
		select {
		case batches <- resp.Events:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (f *follower) apply(events []*mvccpb.Event) error {
	at := f.cursor.Load()
	entries := make([]Entry, 0, len(events))
	for _, event := range events {
		if event.Type == mvccpb.Event_DELETE { // a restore is replacing the log
			return errBehind
		}
		index := at.epoch + uint64(event.Kv.Version)
		if index <= at.index {
			continue
		}
		if index != at.index+1 {
			return fmt.Errorf("%w: entry %d follows %d", ErrDamaged, index, at.index)
		}
		entry, err := decodeEntry(index, event.Kv)
		if err != nil {
			return err
		}
		entries = append(entries, entry)
		at.index, at.revision = index, event.Kv.ModRevision
	}
	if len(entries) > 0 {
		f.machine.Apply(entries)
		f.cursor.Store(at)
	}
	return nil
}

func decodeEntry(index uint64, kv *mvccpb.KeyValue) (Entry, error) {
	entry := Entry{Index: index}
	value, err := unseal(string(kv.Key), kv.Value)
	switch {
	case err != nil:
	case len(value) > 0 && value[0] == kindRecord:
		entry.Data = value[1:]
	case len(value) > 0 && value[0] == kindSeats:
		err = json.Unmarshal(value[1:], &entry.Voters)
	default:
		err = fmt.Errorf("entry %d is of a kind that this version does not know", index)
	}
	return entry, err
}
