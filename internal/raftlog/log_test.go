package raftlog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func newReader(t testing.TB, name string, of []*node) *node {
	return newNode(t, newVoter(t, name), of[0].cfg.Voters)
}

func TestEveryValidatorSeesOneOrder(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes = append(nodes, newReader(t, "r", nodes))
	start(nodes[3])
	if latest, err := nodes[3].Latest(deadline(t)); latest != 0 || err != nil {
		t.Fatalf("a new log ends at %d, %v", latest, err)
	}
	var writers sync.WaitGroup
	var acknowledged sync.Map
	for i, n := range nodes {
		writers.Go(func() {
			for j := range 50 {
				record := fmt.Sprint(i, "-", j)
				index, err := n.Append(deadline(t), []byte(record))
				latest, err2 := nodes[(i+1)%len(nodes)].Latest(deadline(t))
				if err != nil || err2 != nil || latest < index {
					t.Errorf("appended at %d (%v), and then the log ends at %d (%v)", index, err, latest, err2)
				}
				acknowledged.Store(index, record)
			}
		})
	}
	writers.Wait()
	for _, n := range nodes {
		records := n.caughtUp().records
		for index, record := range acknowledged.Range {
			if got := records[index.(uint64)-1]; got != record {
				t.Fatalf("%s has %q at %d, want %q", n.cfg.Name, got, index, record)
			}
		}
	}
}

func TestLoneValidatorNeedsNoVoters(t *testing.T) {
	n := newNode(t, newVoter(t, "only"), nil)
	must(t, Found(n.cfg))
	start(n)
	n.append("a")
	stop(n)
	start(n)
	n.append("b")
	wantRecords("a b", n)
	if want := []Member{{"only", n.cfg.Peer, true}}; !slices.Equal(n.Members(), want) || n.Leader() != "only" {
		t.Fatalf("members %v, leader %q", n.Members(), n.Leader())
	}
	_, err := n.Append(deadline(t), make([]byte, MaxRecordBytes+1))
	wantError(t, err, "over the limit")
	n.append(string(make([]byte, MaxRecordBytes)))
	stop(n)
	if _, err := n.Latest(deadline(t)); !errors.Is(err, ErrClosed) {
		t.Fatalf("a closed log gives %v", err)
	}
}

func TestCheckpointReplacesTheEntriesBeforeIt(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes[0].append("a", "b")
	early, earlyData := nodes[0].caughtUp().checkpoint(0)
	nodes[0].append("c")
	index, data := nodes[0].caughtUp().checkpoint(20 * chunkBytes)
	nodes[0].append("d")
	var savers sync.WaitGroup
	for _, n := range nodes {
		savers.Go(func() {
			if err := n.SaveCheckpoint(deadline(t), index, data); err != nil {
				t.Error(err)
			}
		})
	}
	savers.Wait()
	must(t, nodes[1].SaveCheckpoint(deadline(t), early, earlyData))
	wantError(t, nodes[1].SaveCheckpoint(deadline(t), index+1000, nil), "beyond the log's end")

	late := newReader(t, "r", nodes)
	start(late)
	wantRecords("a b c d", late)
	h, err := ask(deadline(t), late.Log, late.keys.readHead)
	if err != nil || h.checkpoint.Index != index {
		t.Fatalf("the checkpoint is at %d (%v), want %d", h.checkpoint.Index, err, index)
	}
	_, err = ask(deadline(t), late.Log, txn(nil, clientv3.OpGet(late.keys.entry, clientv3.WithRev(h.checkpoint.Revision-1))))
	if !errors.Is(err, rpctypes.ErrCompacted) {
		t.Fatalf("reading an entry before the checkpoint gives %v", err)
	}

	late.saveCheckpoint(0)
	resp, err := ask(deadline(t), late.Log, txn(nil, clientv3.OpGet(late.keys.chunks, clientv3.WithPrefix(), clientv3.WithCountOnly())))
	must(t, err)
	if count := resp.Responses[0].GetResponseRange().Count; count != 1 {
		t.Fatalf("%d chunks are kept, want only the last checkpoint's one", count)
	}
}

func TestFollowerLeftBehindACheckpointIsRestored(t *testing.T) {
	nodes := startCluster(t, 3)
	reader := newReader(t, "r", nodes)
	start(reader)
	nodes[0].append("a")
	wantRecords("a", reader)

	connected := reader.route.Load()
	cut := newRoute(patience, connected.endpoints...)
	reader.route.Store(cut)
	behind := &tape{}
	ctx, cancel := context.WithCancel(deadline(t))
	followed := make(chan error)
	go func() { followed <- reader.Follow(ctx, behind) }()
	eventually(t, "a is applied", func() bool { return behind.copy().index > 0 })
	cut.close()
	nodes[0].append("b")
	nodes[0].saveCheckpoint(0)
	last := nodes[0].append("c")
	reader.route.Store(connected)

	eventually(t, "c is applied", func() bool { return behind.copy().index >= last })
	if got := behind.copy(); got.restores != 2 || !slices.Equal(slices.Compact(got.records), []string{"a", "b", "c"}) {
		t.Fatalf("%d restores gave %v", got.restores, got.records)
	}
	cancel()
	if err := <-followed; !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}

// The new member cannot be sent the entries, for the leader has dropped them.
func TestVoterRejoinsByEtcdSnapshot(t *testing.T) {
	nodes := startCluster(t, 3)
	stop(nodes[2])
	var writers sync.WaitGroup
	for range 50 {
		writers.Go(func() {
			for range 3 * entriesInMemory / 2 / 50 {
				if _, err := nodes[0].Append(deadline(t), []byte("a")); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	nodes[0].saveCheckpoint(chunkBytes)
	start(nodes[2])
	nodes[2].append("b")
	stop(nodes...)
	if log := nodes[2].diskLog(); log == nil || log.snapshot.GetIndex() < entriesInMemory {
		t.Fatalf("the voter's log is %+v, want one that begins with a snapshot", log)
	}
	swapDisk(t, nodes[0].cfg.Dir, "")
	start(nodes...)
	wantRecords("a b", nodes...)
}

func TestReadersRegisterAndOutliveEachVoter(t *testing.T) {
	nodes := startCluster(t, 3)
	reader := newReader(t, "r", nodes)
	start(reader)
	registered := func() bool { return slices.Contains(nodes[0].Members(), Member{"r", reader.cfg.Peer, false}) }
	eventually(t, "the reader is a member", registered)
	for i, n := range nodes {
		stop(n)
		reader.append(fmt.Sprint(i))
		start(n)
		awaitServing(n)
	}
	wantRecords("0 1 2", reader)
	eventually(t, "the reader knows the leader", func() bool { return reader.Leader() == nodes[0].Leader() })
	if restores := reader.tape.copy().restores; restores != 1 {
		t.Fatalf("the reader was restored %d times", restores)
	}
	stop(reader)
	must(t, nodes[1].RemoveReader(deadline(t), "r"))
	eventually(t, "the reader is forgotten", func() bool { return !registered() })
	wantError(t, nodes[1].RemoveReader(deadline(t), "r"), "no reader")
}

func TestFolderOfAnotherIsRefusedUnchanged(t *testing.T) {
	n := newCluster(t, 1)[0]
	wantError(t, Found(n.cfg), "used already")
	start(n)
	_, err := Open(n.cfg)
	wantError(t, err, "in use")
	n.append("a")
	stop(n)
	wantError(t, Found(n.cfg), "used already")

	before, err := os.ReadFile(filepath.Join(n.cfg.Dir, stateFile))
	must(t, err)
	otherCluster, otherName := n.cfg, n.cfg
	otherCluster.Cluster, otherName.Name = "other", "other"
	for _, cfg := range []Config{otherCluster, otherName} {
		_, err := Open(cfg)
		wantError(t, err, `belongs to validator "v0" of cluster "test"`)
	}
	if after, _ := os.ReadFile(filepath.Join(n.cfg.Dir, stateFile)); !slices.Equal(before, after) {
		t.Fatal("the folder was changed")
	}
}
