package stories

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
)

// withPrunedLogs returns three voters that hold a finalized block, whose receipts A's nodes have since pruned.
func withPrunedLogs(t *testing.T) (n *network, voters []*node, old *block) {
	n, voters = threeVoters(t)
	return n, voters, n.pruneLogs(voters)
}

func (n *network) pruneLogs(voters []*node) (old *block) {
	a := n.finalize(3, hello)
	for _, v := range voters {
		v.shows("finalized", a[2])
		for _, b := range a {
			v.says(b.Message(0), "valid finalized")
		}
		v.hasFilled()
	}
	for _, v := range voters {
		v.endpoints[n.A].Tamper(chaintest.Receipts, notFound)
	}
	return a[0]
}

// newcomer starts a reader, whose node of A has pruned its receipts.
func (n *network) newcomer(archive *config.Archive) *node {
	next := n.configure("validator-3")
	next.config.Archive = archive
	next.endpoints[n.A].Tamper(chaintest.Receipts, notFound)
	return next.start()
}

// withTheLastCopyStopped leaves the last copy of a log on the third voter, which is stopped. A reader is running.
func withTheLastCopyStopped(t *testing.T) (voters []*node, old *block, replace api.VoterRequest) {
	n := newNetwork(t)
	voters = n.found(3)
	startArchived(voters...) // The skip needs it. It has no logs, as the chain is too short.
	old = n.pruneLogs(voters)
	voters[2].stop()
	for _, v := range voters[:2] {
		v.stop()
		folders, _ := filepath.Glob(filepath.Join(v.config.DataDir, "index", "format-*", n.A.ID.String()))
		must(t, os.RemoveAll(folders[0]))
	}
	launchAll(voters[:2]...)
	waitFor(t, "the skip", func() bool {
		return voters[0].admin.Call(t.Context(), nil, "admin_skipVoters", []string{voters[2].config.Name}) == nil
	})
	return voters, old, api.VoterRequest{Name: n.newcomer(voters[0].config.Archive).config.Name, Replaces: voters[2].config.Name}
}

func (v *node) replaces(request api.VoterRequest) {
	v.t.Helper()
	waitFor(v.t, "the replacement", func() bool {
		err := v.admin.Call(v.t.Context(), nil, "admin_addVoter", request)
		if err != nil {
			v.t.Log(err)
		}
		return err == nil
	})
}

func TestMember_AStoppedVoterIsNotReplacedWhileItHasTheLastCopyOfALog(t *testing.T) {
	voters, old, replace := withTheLastCopyStopped(t)
	v := voters[0]
	waitFor(t, "a refusal", func() bool {
		err := v.admin.Call(t.Context(), nil, "admin_addVoter", replace)
		if err == nil {
			t.Fatal("the voter with the last copy was replaced")
		}
		return strings.Contains(err.Error(), "is stopped and may have the last copy")
	})
	voters[2].start()
	v.replaces(replace)
	voters[2].stop()
	v.says(old.Message(0), "valid finalized")
}

func TestMember_AVoterWhoseDiskIsLostIsReplacedOnTheOperatorsWord(t *testing.T) {
	voters, _, replace := withTheLastCopyStopped(t)
	replace.DiskLost = true
	voters[0].replaces(replace)
}

func TestMember_AVoterWhoseDiskIsLostIsRemovedOnTheOperatorsWord(t *testing.T) {
	voters, _, replace := withTheLastCopyStopped(t)
	waitFor(t, "the removal", func() bool {
		return voters[0].admin.Call(t.Context(), nil, "admin_removeLostMember", replace.Replaces) == nil
	})
}

func TestMember_ADiskThatTakesNoLogsHoldsUpNoReplacementThatLosesNone(t *testing.T) {
	n, voters, old := withPrunedLogs(t)
	v, full, goes := voters[0], voters[1], voters[2]
	next := n.newcomer(nil)
	full.stop()
	full.hasNoRoomFor(n.A)
	full.launch()
	full.shows("cross-unsafe", n.C.Add(hello))
	v.replaces(api.VoterRequest{Name: next.config.Name, Replaces: goes.config.Name})
	goes.stop()
	next.says(old.Message(0), "valid finalized")
}

// isNotLetGo demands that a change of members is refused for the sake of some logs.
func isNotLetGo(t *testing.T, change func() error) {
	t.Helper()
	waitFor(t, "a refusal", func() bool {
		err := change()
		if err == nil {
			t.Fatal("LOST: the voter with the only copy has left")
		}
		return strings.Contains(err.Error(), "last copy") || strings.Contains(err.Error(), "still copying")
	})
}

// The old disk has all that is final. It lacks A1, of which finality awaits no further copy, and cannot get it for a while.
func TestMember_ADiskIsNotDoneWithoutTheBlocksThatAreNotYetFinal(t *testing.T) {
	n, v := alone(t)
	v.hasFilled()
	v.stop()
	old := filepath.Join(t.TempDir(), "index")
	must(t, os.CopyFS(old, os.DirFS(v.config.IndexDir())))
	b := n.A.Add(hello)
	n.S.Add(post(b))
	v.start().shows("cross-safe", b)
	v.neverShows(10*time.Second, "finalized", b) // It reports what it has saved within three turns of 2 s.
	v.stop()
	must(t, os.RemoveAll(v.config.IndexDir()))
	must(t, os.Rename(old, v.config.IndexDir()))
	v.endpoints[n.A].Tamper(chaintest.Receipts, notFound)
	v.start()
	neverFor(t, 5*time.Second, "the filling", "done", func() string {
		if node, err := v.client.Node(t.Context()); err == nil && len(node.History) > 0 && len(node.Backfill) == 0 {
			return "done"
		}
		return "under way"
	})
	v.endpoints[n.A].Heal()
	v.hasFilled()
}

// Only one disk takes A1, which finality then waits for no longer. A's nodes prune it, and its batch is not yet final.
func TestMember_AVoterDoesNotLeaveWithTheOnlyCopyOfABlockThatIsNotYetFinal(t *testing.T) {
	eachCase(t, []string{"running", "stopped"}, func(t *testing.T, leaver string) {
		n, voters := threeVoters(t)
		stays, goes := voters[:2], voters[2]
		first := n.C.Add(hello)
		var makeRoom []func()
		for _, v := range stays {
			v.says(first.Message(0), "valid cross-unsafe")
			v.stop()
			makeRoom = append(makeRoom, v.hasNoRoomFor(n.A))
			v.start()
		}
		b := n.A.Add(hello)
		batch := n.S.Add(post(b))
		goes.shows("cross-safe", b)
		goes.neverShows(10*time.Second, "finalized", b) // It reports what it has saved within three turns of 2 s.
		for _, v := range voters {
			v.endpoints[n.A].Tamper(chaintest.Receipts, notFound)
		}
		if leaver == "stopped" {
			goes.stop()
		}
		remove := func() error { return stays[0].admin.Call(t.Context(), nil, "admin_removeMember", goes.config.Name) }
		isNotLetGo(t, remove)
		if leaver == "stopped" {
			goes.start()
		}
		makeRoom[1]()
		succeeds(t, "the removal", remove)
		goes.stop()
		for _, v := range stays {
			v.stop()
			v.config.Voters = v.config.Voters[:2]
		}
		launchAll(stays...)
		n.S.Finalize(batch)
		stays[1].says(b.Message(0), "valid finalized")
	})
}
