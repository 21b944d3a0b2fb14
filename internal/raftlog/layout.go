package raftlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/go-json-experiment/json"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// layout names the log's keys in etcd, all under /belay/CLUSTER/:
//
//	entry                 every entry is a write of this one key: a kind byte, then the data
//	epoch                 entry's index = epoch + the key's version; raised by a restore
//	seats                 the voters now; changed together with an entry that says so
//	checkpoint            the manifest of the latest checkpoint
//	chunk/INDEX/HASH/N    the pieces of a checkpoint
//	reader/NAME           a reader's peer address
//
// With one key, etcd numbers the entries itself, so appenders never contend,
// and its compaction is the log's.
type layout struct {
	root, entry, epoch, seats, checkpoint, chunks, readers string
}

func layoutOf(cluster string) layout {
	root := "/belay/" + cluster + "/"
	return layout{root, root + "entry", root + "epoch", root + "seats", root + "checkpoint", root + "chunk/", root + "reader/"}
}

// The kinds of entry.
const (
	kindRecord byte = 'r'
	kindSeats  byte = 's'
)

// ErrDamaged is returned for stored data that fails its checksum.
var ErrDamaged = errors.New("the agreed log is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// seal adds a checksum of key and value. etcd's database has none of its own, and
// would hand a flipped bit to every voter that rejoins.
func seal(key string, value []byte) []byte {
	return binary.BigEndian.AppendUint32(value[:len(value):len(value)], checksum(key, value))
}

func unseal(key string, sealed []byte) ([]byte, error) {
	end := len(sealed) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(sealed[end:]) != checksum(key, sealed[:end]) {
		return nil, fmt.Errorf("%w: bad checksum in %q", ErrDamaged, key)
	}
	return sealed[:end:end], nil
}

func checksum(key string, value []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(key), castagnoli), castagnoli, value)
}

func put(key string, value []byte) clientv3.Op {
	return clientv3.OpPut(key, string(seal(key, value)))
}

func (k layout) putEntry(kind byte, data []byte) clientv3.Op {
	return put(k.entry, append([]byte{kind}, data...))
}

// encode is for this package's own plain structs, which always have a JSON form.
func encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}

// decode reads a sealed JSON value. A missing key leaves v alone.
func decode(kv *mvccpb.KeyValue, v any) error {
	if kv == nil {
		return nil
	}
	data, err := unseal(string(kv.Key), kv.Value)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, v)
}

// found returns the key that a transaction's read found, or nil.
func found(op *pb.ResponseOp) *mvccpb.KeyValue {
	if kvs := op.GetResponseRange().GetKvs(); len(kvs) > 0 {
		return kvs[0]
	}
	return nil
}

// unchanged holds if key was last written at revision, or for 0, if it is missing.
func unchanged(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// head is the state of the log at one of etcd's revisions.
type head struct {
	revision     int64
	epoch, index uint64
	checkpoint   manifest
	checkpointAt int64 // the revision of the manifest; 0 before the log is begun
}

func (k layout) readHead(ctx context.Context, e endpoint) (head, error) {
	resp, err := e.kv.Txn(ctx).Then(append(k.indexOps(), clientv3.OpGet(k.checkpoint))...).Commit()
	if err != nil {
		return head{}, err
	}
	stored := found(resp.Responses[2])
	h := head{revision: resp.Header.Revision, checkpointAt: stored.GetModRevision()}
	if h.epoch, h.index, err = indexFrom(resp.Responses); err != nil {
		return head{}, err
	}
	err = decode(stored, &h.checkpoint)
	if h.checkpoint.Revision == 0 {
		h.checkpoint.Revision = h.checkpointAt
	}
	return h, err
}

// indexOps are the reads from which indexFrom gives the index of the latest entry.
func (k layout) indexOps() []clientv3.Op {
	return []clientv3.Op{clientv3.OpGet(k.entry, clientv3.WithKeysOnly()), clientv3.OpGet(k.epoch)}
}

func indexFrom(reads []*pb.ResponseOp) (epoch, index uint64, err error) {
	err = decode(found(reads[1]), &epoch)
	return epoch, epoch + uint64(found(reads[0]).GetVersion()), err
}

// begin makes an empty log with the given seats, unless there is a log already.
// It must come before any append: followers start from the manifest's revision.
func (k layout) begin(ctx context.Context, r *route, first seats) error {
	first.Version++
	_, err := race(ctx, r, txn([]clientv3.Cmp{unchanged(k.checkpoint, 0)},
		put(k.checkpoint, encode(manifest{Voters: first.Voters})), put(k.seats, encode(first))))
	return err
}
