package raftlog

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/test/known"
)

// keepAppending returns a function that stops the load, and lists what was acknowledged.
func keepAppending(n *node) (finish func() string) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan string)
	go func() {
		var records []string
		for ok := true; ok; ok = sleep.For(ctx, time.Millisecond) {
			records = append(records, fmt.Sprint(len(records)))
			if _, err := n.Append(deadline(n.t), []byte(records[len(records)-1])); err != nil {
				n.t.Error(err)
			}
		}
		done <- strings.Join(records, " ")
	}()
	return func() string { cancel(); return <-done }
}

func wantVoters(want string, nodes ...*node) {
	for _, n := range nodes {
		n.t.Helper()
		var names []string
		for _, v := range n.caughtUp().voters {
			names = append(names, v.Name)
		}
		if slices.Sort(names); strings.Join(names, " ") != want {
			n.t.Fatalf("%s follows voters %v, want %s", n.cfg.Name, names, want)
		}
	}
}

// An operator may stop a reader at any time, and the cluster would stop with this one.
func TestARemovedVoterIsListedAsOneWhileItStillVotes(t *testing.T) {
	for _, votes := range []bool{true, false} {
		var l Log
		l.view.Store(protocol.View{Roster: protocol.Roster{Members: []protocol.Member{{Name: "removed", ID: 1, Votes: votes}}}})
		if got := l.Members(); !slices.Equal(got, []Member{{Name: "removed", Voter: votes}}) {
			t.Errorf("its vote counts: %t, and the members are %+v", votes, got)
		}
	}
}

func TestGrowFromOneVoterAndShrinkUnderLoad(t *testing.T) {
	if known.Bug(t, "A8-stale-list", `v1 does not serve: .*a report from v0, listed under`) {
		return
	}
	last, records := growAndShrink(t)
	start(last) // its configuration still names v0 alone
	eventually(t, "it serves, or waits", func() bool { return last.Serving() || strings.Contains(last.Problem(), "a report from") })
	if time.Sleep(6 * time.Second); !last.Serving() {
		t.Fatalf("v1 does not serve: %s", last.Problem())
	}
	wantRecords(records, last)
	wantVoters("v1", last)
}

func TestGrowFromOneVoterAndShrinkUnderLoadAndEditTheConfiguration(t *testing.T) {
	last, records := growAndShrink(t)
	start(last)
	last.awaitProblem("take it out of that list")
	last.Configure(votersOf(last))
	wantRecords(records, last)
	wantVoters("v1", last)
}

// growAndShrink leaves v1 the only voter, and all stopped.
func growAndShrink(t *testing.T) (last *node, records string) {
	nodes := startCluster(t, 1)
	for _, name := range []string{"v1", "v2"} {
		nodes = append(nodes, newReader(t, name, nodes))
	}
	wantError(t, nodes[0].AddVoter(deadline(t), nodes[1].cfg.Name), "start it as a reader first")
	start(nodes[1:]...)
	awaitServing(nodes...)
	finish := keepAppending(nodes[1])
	nodes[0].promote(nodes[1].cfg.Name)
	nodes[1].promote(nodes[2].cfg.Name)
	wantVoters("v0 v1 v2", nodes...)
	wantError(t, nodes[0].AddVoter(deadline(t), nodes[2].cfg.Name), "a voter already")
	nodes[0].saveCheckpoint(0)

	must(t, nodes[0].RemoveVoter(deadline(t), "v0")) // the leader, most likely
	wantVoters("v1 v2", nodes...)
	wantError(t, nodes[0].RemoveVoter(deadline(t), "v2"), "v0 is a reader")
	wantError(t, nodes[1].ReplaceVoter(deadline(t), "v2", "v0"), "a name cannot vote again")
	must(t, nodes[2].RemoveVoter(deadline(t), "v2"))
	wantError(t, nodes[1].RemoveVoter(deadline(t), "v1"), "1 to 7 voters")
	records = finish()
	wantRecords(records, nodes...)
	stop(nodes...)
	return nodes[1], records
}

func TestReplaceADeadVoterUnderLoad(t *testing.T) {
	nodes := startCluster(t, 3)
	fresh := newReader(t, "v3", nodes)
	start(fresh)
	finish := keepAppending(nodes[1])
	stop(nodes[0])
	awaitServing(fresh)
	wantError(t, nodes[1].RemoveVoter(deadline(t), "v2"), "too few")
	wantError(t, nodes[1].ReplaceVoter(deadline(t), "v0", "stranger"), "start it as a reader first")
	must(t, nodes[1].ReplaceVoter(deadline(t), "v0", fresh.cfg.Name))
	awaitServing(fresh)
	stop(nodes[2])
	records := finish()
	wantRecords(records, nodes[1], fresh)

	start(nodes[0], nodes[2]) // v0's disk says that it is a voter
	wantVoters("v1 v2 v3", nodes[0], nodes[2])
	wantRecords(records, nodes[0], nodes[2])
	if nodes[0].view.Load().Roster.Named("v0").Votes {
		t.Fatal("the replaced voter votes")
	}
}

func TestCheckpointCarriesTheVotersAsOfItsIndex(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes[0].append("a")
	index, data := nodes[0].caughtUp().checkpoint(0)
	must(t, nodes[0].RemoveVoter(deadline(t), "v2"))
	must(t, nodes[0].SaveCheckpoint(index, data))
	stop(nodes[0])
	if c := diskLogOf(t, nodes[0].cfg).Checkpoint; c.Index != index || len(c.Roster.Membership.Voters) != 3 {
		t.Fatalf("the checkpoint is %+v", c)
	}
}

func takeBackup(n *node) []byte {
	n.append("a")
	n.saveCheckpoint(largeBytes)
	last := n.append("b")
	var file bytes.Buffer
	if index, err := n.Backup(deadline(n.t), &file); err != nil || index < last {
		n.t.Fatalf("the backup ends at %d (%v), want %d", index, err, last)
	}
	return file.Bytes()
}

func TestRestoreGoesBackAndIndexesStillRise(t *testing.T) {
	nodes := startCluster(t, 3)
	reader := newReader(t, "r", nodes)
	start(reader)
	file := takeBackup(reader)
	lost := nodes[0].append("lost")
	wantRecords("a b lost", reader)
	restore := func(cfg Config, file []byte) error {
		return Restore(deadline(t), cfg, bytes.NewReader(file), addHalt)
	}

	stop(nodes[2])
	wantError(t, restore(nodes[2].cfg, file), "holds a log")
	swapDisk(t, nodes[2].cfg.Dir, "")
	eventually(t, "a restore would be refused", func() bool { // a failover hides the cluster for a moment
		_, _, err := survey(deadline(t), nodes[2].cfg, nil)
		return err != nil && strings.Contains(err.Error(), "the cluster is serving")
	})
	stop(nodes...)
	other := nodes[2].cfg
	other.Cluster = "other"
	wantError(t, restore(other, file), `of cluster "test"`)
	wantError(t, restore(nodes[2].cfg, file[:len(file)-3]), "not a whole backup")
	must(t, restore(nodes[2].cfg, file))

	swapDisk(t, nodes[1].cfg.Dir, "")
	start(nodes...)
	wantRecords("a b halt", append(nodes, reader)...)
	if index := reader.append("c"); index <= lost {
		t.Fatalf("index %d is used again", index)
	}
	reader.saveCheckpoint(0)
	stop(nodes...)
	start(nodes...)
	wantRecords("a b halt c", nodes...)
}

func TestRecoverFromALostMajority(t *testing.T) {
	nodes := startCluster(t, 3)
	survivor := nodes[2]
	survivor.append("a")
	survivor.saveCheckpoint(0)
	survivor.append("b")
	kept := survivor.caughtUp().index
	stop(survivor)
	nodes[0].append("lost")
	stop(nodes[0], nodes[1])
	swapDisk(t, nodes[1].cfg.Dir, "")

	start(nodes[0])
	nodes[0].awaitProblem("a report from")
	_, err := PlanRecovery(deadline(t), survivor.cfg)
	wantError(t, err, "v0 holds a later log")
	_, err = PlanRecovery(deadline(t), nodes[1].cfg)
	wantError(t, err, "no usable log")
	stop(nodes[0])
	swapDisk(t, nodes[0].cfg.Dir, "")

	start(nodes...)
	survivor.awaitProblem("stop v2 and run `belay recover` there")
	stop(survivor)
	plan, err := PlanRecovery(deadline(t), survivor.cfg)
	if err != nil || plan.Index < kept || !strings.Contains(plan.String(), "held only by v0 or v1 is lost") {
		t.Fatalf("the plan is %q (%v)", plan, err)
	}
	_, err = Recover(deadline(t), survivor.cfg, addHalt)
	must(t, err)
	start(survivor)
	wantRecords("a b halt", nodes...)
}

func TestRecoverWithoutTheVotersThatAreGone(t *testing.T) {
	nodes := startCluster(t, 3)
	survivor := nodes[0]
	survivor.append("a")
	stop(nodes...)
	survivor.cfg.Voters = []config.Voter{{Name: survivor.cfg.Name, Peer: survivor.cfg.Peer}}
	_, err := Recover(deadline(t), survivor.cfg, addHalt)
	must(t, err)
	start(survivor)
	wantRecords("a halt", survivor)
	if removed := survivor.view.Load().Membership.Removed; !slices.Equal(removed, []string{"v1", "v2"}) {
		t.Fatalf("%v are known as removed, so the others could vote again", removed)
	}

	start(nodes[1:]...) // not gone after all, and a majority of the old voters
	wantRecords("a halt", nodes...)
	wantVoters("v0", nodes...)

	stop(nodes...)
	survivor.cfg.Voters = nodes[1].cfg.Voters
	_, err = Recover(deadline(t), survivor.cfg, addHalt)
	wantError(t, err, "v1 was removed, and a name cannot vote again")
}

func TestARevokedNameStaysRevokedThroughARestore(t *testing.T) {
	n := startCluster(t, 1)[0]
	must(t, n.Revoke(deadline(t), "thief"))
	file := takeBackup(n)
	stop(n)
	swapDisk(t, n.cfg.Dir, "")
	must(t, Restore(deadline(t), n.cfg, bytes.NewReader(file), addHalt))
	start(n)
	wantRecords("a b halt", n)
	if revoked := n.view.Load().Membership.Revoked; !slices.Equal(revoked, []string{"thief"}) {
		t.Fatalf("the revoked names are %v", revoked)
	}
}

func addHalt(saved Contents) (Contents, error) {
	saved.Records = append(saved.Records, []byte("halt"))
	return saved, nil
}
