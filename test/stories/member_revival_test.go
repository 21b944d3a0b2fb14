package stories

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/s3test"
)

// -crashes makes a longer search. It is 12 by default, which takes under a minute. See journal/bugs/second-crash.md.
var crashes = flag.Int("crashes", 12, "how many times a voter crashes beside a dead one")

// In each round the chains build, and a halt and a rollback come just before the crash.
func TestMember_AVoterThatCrashesBesideADeadOneServesAgainButOnlyOnItsOwnDisk(t *testing.T) {
	n, voters := threeVoters(t)
	defer n.keepProducing(n.C, time.Second)()
	voters[0].shows("cross-unsafe", n.A.Add(hello))
	voters[0].kill()
	var fallen []*block
	for round := range *crashes {
		v, other := voters[1+round%2], voters[2-round%2]
		log, old := filepath.Join(v.config.DataDir, "log"), filepath.Join(t.TempDir(), "log")
		must(t, os.CopyFS(old, os.DirFS(log)))
		source := n.A.Add(hello)
		v.shows("cross-unsafe", source)
		n.A.Move(source.Parent.Child().Child())
		v.shows("rolled-back", source)
		fallen = append(fallen, source)
		v.halt(fmt.Sprint("before ", round))
		v.kill()
		switch round % 6 {
		case 2:
			v.waitsWithLogFrom(old, other)
		case 5:
			v.waitsWithLogFrom(t.TempDir(), other)
		}
		began := time.Now()
		v.launch()
		other.halt(fmt.Sprint("after ", round))
		t.Logf("a halt was acknowledged %d ms after the start", time.Since(began).Milliseconds())
		v.ready()
		v.resumeEveryHalt()
	}
	voters[0].start().shows("rolled-back", fallen...)
	halts, err := voters[0].client.Halts(t.Context())
	if must(t, err); len(halts) != 2**crashes {
		t.Errorf("of %d halts, %d are left", 2**crashes, len(halts))
	}
}

// waitsWithLogFrom starts a voter on another log, with which neither it nor its peer may serve. It then gets its own back.
func (v *node) waitsWithLogFrom(wrong string, peer *node) {
	log := filepath.Join(v.config.DataDir, "log")
	must(v.t, os.Rename(log, log+".own"))
	must(v.t, os.CopyFS(log, os.DirFS(wrong)))
	v.launch()
	time.Sleep(3 * time.Second)
	for _, one := range []*node{v, peer} {
		if node, err := one.client.Node(v.t.Context()); err == nil && node.Ready {
			v.t.Fatalf("%s serves, though %s has lost a halt", one.config.Name, v.config.Name)
		}
	}
	v.kill()
	must(v.t, os.RemoveAll(log))
	must(v.t, os.Rename(log+".own", log))
}

func TestMember_AVoterThatWentOnInAnotherFolderIsNotRevivedOnItsFirst(t *testing.T) {
	voters, between := newNetwork(t).foundLinked(3, 0)
	shareStore(voters...)
	wantNoReturnAfterASkip(voters, between, (*node).kill, func(v *node, folder string) {
		must(t, os.CopyFS(folder, os.DirFS(v.config.DataDir)))
	})
}

// toASnapshot keeps the files' times of birth, as a renaming does. The first machine's memory files learn nothing.
func toASnapshot(v *node, folder string) {
	must(v.t, os.Rename(v.config.DataDir, folder))
	must(v.t, os.CopyFS(v.config.DataDir, os.DirFS(folder)))
	v.configPath = filepath.Join(v.t.TempDir(), "belay.yaml")
}

func TestMember_AVoterThatWentOnFromASnapshotIsNotRevivedOnItsFirstMachine(t *testing.T) {
	voters, between := newNetwork(t).foundLinked(3, 0)
	shareStore(voters...)
	moved := wantNoReturnAfterASkip(voters, between, (*node).kill, toASnapshot)
	moved.refusesToServe("the cluster has begun again without this voter's disk")
}

// The store takes no copy of the later history, so its halt is acknowledged without one.
func TestMember_AVoterThatWentOnFromASnapshotIsNotRevivedThoughTheArchiveLacksTheLaterHistory(t *testing.T) {
	voters, between := newNetwork(t).foundLinked(3, 0)
	var refusesTheLog atomic.Bool
	var skipWrites atomic.Int32
	behindGateway(s3test.Start(t), voters, func(w http.ResponseWriter, r *http.Request) bool {
		isTaken := strings.Contains(r.URL.Path, "/skips/") && skipWrites.Add(1) > 30 // That outlasts one review.
		return r.Method == http.MethodPut && refusesTheLog.Load() && !isTaken && slowDown(w)
	})
	moved := wantNoReturnAfterASkip(voters, between, (*node).kill, func(v *node, folder string) {
		toASnapshot(v, folder)
		refusesTheLog.Store(true)
	})
	moved.refusesToServe("the cluster has begun again without this voter's disk")
}

// Only the skipped voter hears the stop, and the snapshot lacks its ticket.
func TestMember_AVoterThatWentOnFromASnapshotDoesNotResumeOnItsFirstMachine(t *testing.T) {
	voters, between := newNetwork(t).foundLinked(3, 0)
	shareStore(voters...)
	state := filepath.Join(voters[1].config.LogDir(), "state")
	var beforeTheStop []byte
	stop := func(v *node) {
		var err error
		beforeTheStop, err = os.ReadFile(state)
		must(t, err)
		between.mend(v, voters[2])
		time.Sleep(2 * time.Second)
		v.stop()
		between.sever(v, voters[2])
	}
	moved := wantNoReturnAfterASkip(voters, between, stop, func(v *node, folder string) {
		toASnapshot(v, folder)
		must(t, os.WriteFile(filepath.Join(folder, "log", "state"), beforeTheStop, 0o600))
	})
	moved.refusesToServe("the cluster has begun again without this voter's disk")
}

func TestMember_WithNoArchiveAVoterThatWentOnFromASnapshotIsNotRevivedOnItsFirstMachine(t *testing.T) {
	voters, between := newNetwork(t).foundLinked(3, 0)
	wantNoSkip(voters, between, toASnapshot)
}

func TestMember_WithNoArchiveASnapshotIsNotRevivedBesideAVoterThatAFirewallShowsAsDead(t *testing.T) {
	voters, between := newNetwork(t).foundLinked(3, 0)
	wantNoSkip(voters, between, func(v *node, folder string) {
		toASnapshot(v, folder)
		between.reject(voters[0], voters[2])
	})
}

// The first machine's file has no archive, so it would never look there.
func TestMember_AnArchiveThatIsSetUpForASkipAllowsNone(t *testing.T) {
	voters, between := newNetwork(t).foundLinked(3, 0)
	moveBesideACutOffVoter(voters, between, (*node).kill, func(v *node, folder string) {
		toASnapshot(v, folder)
		shareStore(voters[:2]...)
	})
	voters[0].refusesToSkip(voters[2])
}

func (v *node) refusesToSkip(silent *node) {
	v.t.Helper()
	waitFor(v.t, "a refusal of the skip", func() bool {
		err := v.admin.Call(v.t.Context(), nil, "admin_skipVoters", []string{silent.config.Name})
		if err == nil {
			v.t.Fatal("a voter that is only cut off has been skipped")
		}
		return strings.Contains(err.Error(), "only if the cluster's archive already has a copy")
	})
}

// wantNoSkip demands that the snapshot acknowledges nothing, and that a halt at its first machine reaches every voter.
func wantNoSkip(voters []*node, between links, move func(v *node, folder string)) {
	other, moved, cutOff := voters[0], voters[1], voters[2]
	t := other.t
	a1, goBack := moveBesideACutOffVoter(voters, between, (*node).kill, move)
	other.refusesToSkip(cutOff)
	wantCode(t, other.admin.Call(t.Context(), nil, "admin_halt", api.HaltRequest{Reason: "too soon"}), api.CodeRetry)
	goBack()
	cutOff.halt("an exploit")
	between.mend(other, moved)
	between.mend(other, cutOff)
	for _, v := range voters {
		v.says(a1.Message(0), "retry halted")
	}
}

// moveBesideACutOffVoter cuts the third voter off, ends the second, and starts it in a folder that move fills.
// goBack starts it again on its first, where it reaches only the third. That one still counts its member.
func moveBesideACutOffVoter(
	voters []*node, between links, end func(*node), move func(v *node, folder string),
) (a1 *block, goBack func()) {
	other, moved, cutOff := voters[0], voters[1], voters[2]
	a1, _ = other.startWithPair(voters...)
	between.sever(other, cutOff)
	between.sever(moved, cutOff)
	time.Sleep(2 * time.Second) // The other two elect a leader meanwhile.
	other.kill()
	end(moved)
	first, firstConfig, second := moved.config.DataDir, moved.configPath, filepath.Join(other.t.TempDir(), "data")
	move(moved, second)
	moved.config.DataDir = second
	launchAll(other, moved)
	return a1, func() {
		moved.stop()
		moved.config.DataDir, moved.configPath = first, firstConfig
		between.sever(other, moved)
		between.mend(moved, cutOff)
		moved.launch()
	}
}

// wantNoReturnAfterASkip skips the voter that is cut off, and halts, before the moved one goes back.
func wantNoReturnAfterASkip(voters []*node, between links, end func(*node), move func(v *node, folder string)) *node {
	other, moved, skipped := voters[0], voters[1], voters[2]
	t := other.t
	a1, goBack := moveBesideACutOffVoter(voters, between, end, move)
	waitFor(t, "a skip", func() bool {
		return other.admin.Call(t.Context(), nil, "admin_skipVoters", []string{skipped.config.Name}) == nil
	})
	other.halt("an exploit")
	goBack()
	moved.neverSays(5*time.Second, "valid", a1.Message(0), api.CrossUnsafe)
	return moved
}

func TestMember_AVoterThatCrashesBesideADeadOneServesAgainOnceTheArchiveAnswers(t *testing.T) {
	voters := newNetwork(t).found(3)
	var down atomic.Bool
	behindGateway(s3test.Start(t), voters, func(w http.ResponseWriter, _ *http.Request) bool {
		return down.Load() && slowDown(w)
	})
	start(voters...)
	voters[0].kill()
	voters[1].halt("before")
	down.Store(true)
	voters[1].kill()
	voters[1].launch()
	voters[1].refusesToServe("waiting for the other voters, or for the archive")
	down.Store(false)
	voters[2].halt("after")
}
