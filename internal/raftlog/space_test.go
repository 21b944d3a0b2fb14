package raftlog

import (
	"os"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.uber.org/zap"
)

// terabyte is a database that has grown that large.
type terabyte struct{ backend.Backend }

func (terabyte) Size() int64 { return 1 << 40 }

func TestNoSizeOfDatabaseRefusesAWrite(t *testing.T) {
	limit := startCluster(t, 1)[0].member().server.Cfg.QuotaBackendBytes
	if !storage.NewBackendQuota(zap.NewNop(), limit, terabyte{}, "").Available(&pb.PutRequest{Key: []byte("halt")}) {
		t.Fatal("etcd has a quota")
	}
}

func TestDatabaseShrinksAfterALargeCheckpoint(t *testing.T) {
	nodes := startCluster(t, 3)
	large := func(n *node) bool {
		info, err := os.Stat(datadir.ToBackendFileName(n.member().path))
		must(t, err)
		return info.Size() >= shrinkAboveBytes
	}
	nodes[0].append("a")
	nodes[0].saveCheckpoint(shrinkAboveBytes)
	eventually(t, "the database is large", func() bool { return large(nodes[0]) })
	for _, record := range []string{"b", "c"} { // one checkpoint deletes the chunks, and the next compacts them away
		nodes[1].append(record)
		nodes[1].saveCheckpoint(0)
	}
	eventually(t, "every database is small", func() bool {
		nodes[2].append("d") // etcd counts its free pages when it writes
		return !slices.ContainsFunc(nodes, large)
	})
	stop(nodes...)
	start(nodes...)
	wantRecords("a b c d", nodes...)
}
