package raftlog

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
)

// A link to itself cannot be opened, even by root. It stands for a wrong owner, or no file descriptors.
func TestALogOutOfReachIsNotTakenForLost(t *testing.T) {
	for name, part := range map[string]func(string) string{"database": datadir.ToBackendFileName, "write-ahead log": datadir.ToWALDir} {
		t.Run(name, func(t *testing.T) {
			nodes, _ := holdByTwoAndSwapOne(t, start)
			path, aside := part(nodes[0].diskLog().path), filepath.Join(t.TempDir(), "aside")
			must(t, errors.Join(os.Rename(path, aside), os.Symlink(path, path)))
			start(nodes[0])
			eventually(t, "v0 says what is wrong, or the cluster goes on without its log", func() bool {
				return nodes[1].Serving() || strings.Contains(nodes[0].Problem(), "cannot read")
			})
			answersNothing(nodes...)
			stop(nodes[0])
			must(t, errors.Join(os.Remove(path), os.Rename(aside, path)))
			start(nodes[0])
			wantRecords("early halt", nodes...)
		})
	}
}

// After replaying over 100 entries of a log without a snapshot, etcd drops the first from
// memory. A campaign just then panics, so this one is tried as often as it is allowed.
func TestCampaignDuringAReplay(t *testing.T) {
	cfg := newCluster(t, 1)[0].cfg.withDefaults()
	for range *stressRounds * 4 {
		log, err := createFirstLog(t.TempDir(), cfg.etcdMember(newID(), cfg.Name, cfg.Voters[0].Raft))
		must(t, err)
		var entries []*raftpb.Entry
		for range 200 {
			log.last.Index++
			entries = append(entries, &raftpb.Entry{Term: new(log.term), Index: new(log.last.Index)})
		}
		w, err := log.openToWrite()
		must(t, err)
		must(t, errors.Join(w.Save(&raftpb.HardState{}, entries), w.Close(), log.commitAll(log.term+1)))
		m, err := startMember(cfg, log.path, anyLoopbackPort, true)
		must(t, err)
		for ctx := deadline(t); !m.leads(); must(t, ctx.Err()) {
			if m.mayCampaign() {
				m.campaign(ctx)
			}
		}
		m.stop()
	}
}

func TestARejoinThatRunsOutOfTimeGetsLonger(t *testing.T) {
	n := startCluster(t, 1)[0]
	m := n.member()
	s := &seat{log: n.Log, cfg: n.cfg, folder: n.folder, catchUpLimit: time.Microsecond}
	s.pulse.Store(pulseOrphaned) // so that it never catches up
	wantError(t, s.becomeVoter(context.Background(), m), "took over 1µs")
	wantError(t, s.becomeVoter(context.Background(), m), "took over 2µs")
}

// While two of five seats are learners, two voters make etcd's quorum. Either one's disk is enough.
func TestWriteHeldByTwoOfFiveSurvivesOnEither(t *testing.T) {
	for lost := range 2 {
		nodes := startCluster(t, 5)
		for _, n := range nodes[3:] {
			stop(n)
			release := occupy(t, n.seat.Raft)
			start(n)
			n.awaitProblem("address already in use")
			stop(n)
			must(t, release())
		}
		stop(nodes[2])
		nodes[0].append("halt")
		stop(nodes...)
		swapDisk(t, nodes[lost].cfg.Dir, "")
		start(nodes...)
		wantRecords("halt", nodes...)
		stop(nodes...)
	}
}
