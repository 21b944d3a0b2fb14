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
)

func newReader(t testing.TB, name string, of []*node) *node {
	return newNode(t, newVoter(t, name), of[0].cfg.Voters)
}

func TestEveryValidatorSeesOneOrder(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes = append(nodes, newReader(t, "r", nodes))
	start(nodes[3])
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
			if !slices.Contains(records, fmt.Sprintf("%d:%s", index, record)) {
				t.Fatalf("%s does not have %q at %d", n.cfg.Name, record, index)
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

func (n *node) logBytes() int64 {
	info, err := os.Stat(filepath.Join(n.cfg.Dir, "log"))
	must(n.t, err)
	return info.Size()
}

func TestCheckpointReplacesTheEntriesBeforeIt(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes[0].append("a", "b")
	early, earlyData := nodes[0].caughtUp().checkpoint(0)
	nodes[0].append("c")
	index, data := nodes[0].caughtUp().checkpoint(largeBytes)
	nodes[0].append("d")
	for _, n := range nodes {
		n.caughtUp()
		must(t, n.SaveCheckpoint(index, data))
		must(t, n.SaveCheckpoint(early, earlyData))
		eventually(t, "the checkpoint is on disk", func() bool { return n.logBytes() > largeBytes })
	}
	wantError(t, nodes[1].SaveCheckpoint(index+1000, nil), "beyond the log's end")

	late := newReader(t, "r", nodes)
	start(late)
	wantRecords("a b c d", late)
	if first := late.tape.copy().restoredAt; first != index {
		t.Fatalf("the reader began at %d, want %d", first, index)
	}
	for _, n := range nodes {
		n.saveCheckpoint(0)
		eventually(t, "the log has shrunk", func() bool { return n.logBytes() < 10_000 })
	}
	stop(nodes...)
	start(nodes...)
	wantRecords("a b c d", nodes...)
}

// stalled is a machine that stops in its first Apply, until it is told to go on.
type stalled struct {
	tape
	stopped, goOn chan struct{}
}

func (s *stalled) Apply(entries []Entry) {
	s.tape.Apply(entries)
	select {
	case s.stopped <- struct{}{}:
		<-s.goOn
	case <-s.goOn:
	}
}

func TestFollowerLeftBehindACheckpointIsRestored(t *testing.T) {
	n := startCluster(t, 1)[0]
	n.append("a")
	behind := &stalled{stopped: make(chan struct{}), goOn: make(chan struct{})}
	ctx, cancel := context.WithCancel(deadline(t))
	followed := make(chan error)
	go func() { followed <- n.Follow(ctx, behind) }()
	<-behind.stopped
	for range 2 { // the entries since the checkpoint before the last are kept
		n.append("b")
		n.saveCheckpoint(0)
	}
	last := n.append("c")
	close(behind.goOn)

	eventually(t, "c is applied", func() bool { return behind.at() >= last })
	if got := behind.copy(); got.restores != 2 || !slices.Equal(got.records, n.caughtUp().records) {
		t.Fatalf("%d restores gave %v", got.restores, got.records)
	}
	cancel()
	if err := <-followed; !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}

func TestAVoterThatRejoinedByACheckpointCanBootstrap(t *testing.T) {
	nodes := startCluster(t, 3)
	stop(nodes[2])
	old := copyDisk(t, nodes[2].cfg.Dir)
	nodes[0].append("a")
	nodes[0].saveCheckpoint(largeBytes)
	nodes[1].saveCheckpoint(largeBytes)
	start(nodes[2])
	nodes[2].append("b")
	stop(nodes[2], nodes[0], nodes[1])
	swapDisk(t, nodes[0].cfg.Dir, "")
	swapDisk(t, nodes[1].cfg.Dir, old)
	must(t, os.Remove(filepath.Join(nodes[1].cfg.Dir, "state"))) // which names v2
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
	must(t, nodes[1].Revoke(deadline(t), "r"))
	eventually(t, "the reader is forgotten", func() bool { return !registered() })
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

	before, err := os.ReadFile(filepath.Join(n.cfg.Dir, "state"))
	must(t, err)
	otherCluster, otherName := n.cfg, n.cfg
	otherCluster.Cluster, otherName.Name = "other", "other"
	for _, cfg := range []Config{otherCluster, otherName} {
		_, err := Open(cfg)
		wantError(t, err, `belongs to validator "v0" of cluster "test"`)
	}
	if after, _ := os.ReadFile(filepath.Join(n.cfg.Dir, "state")); !slices.Equal(before, after) {
		t.Fatal("the folder was changed")
	}
}
