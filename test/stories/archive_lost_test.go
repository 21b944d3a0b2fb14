package stories

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/s3test"
)

// hasNotLost fails unless a finalized log is valid within 10 s.
func (v *node) hasNotLost(m message.Message) {
	v.t.Helper()
	for began := time.Now(); ; time.Sleep(5 * lookPace) {
		if got := v.ask(checkOf(m, api.Finalized)); got == "valid finalized" {
			return
		} else if time.Since(began) > 10*time.Second {
			v.t.Fatalf("a finalized log is lost, and gets %s", got)
		}
	}
}

func TestArchive_LogsThatNoDiskTakesOutlastTheirChain(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.Archive = &s3test.Start(t).Archive
	v.start().shows("cross-unsafe", n.C.Add(hello))
	v.stop()
	v.hasNoRoomFor(n.A)
	v.start()
	source := n.finalize(1, hello)[0]
	v.says(source.Message(0), "valid finalized")
	v.stop()
	refusesAll(v.endpoints[n.A])
	v.start().shows("finalized", source)
	v.hasNotLost(source.Message(0))
}

func TestArchive_ObjectsAreBelievedAfterARestoreWithNeitherANoteNorTheLogsCopy(t *testing.T) {
	n, v, past, backup := archivedAfterABackup(t)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	must(t, os.RemoveAll(v.digestsFolder()))
	v.restoreAndRetireA(backup)
	v.hasNotLost(past[7].Message(0))
}

// No voter's disk takes A's logs, and a reader's does.
func TestArchive_AReadersDiskKeepsNoBlockOutOfTheArchive(t *testing.T) {
	n := newNetwork(t)
	v, reader := n.found(1)[0], n.configure("reader")
	shareStore(v, reader)
	v.start().shows("cross-unsafe", n.C.Add(hello))
	reader.start()
	v.stop()
	v.hasNoRoomFor(n.A)
	v.launch()
	waitFor(t, "the reader to be heard", func() bool {
		node, err := v.client.Node(t.Context())
		return err == nil && slices.ContainsFunc(node.Members, func(m api.Member) bool { return !m.Voter && m.Alive })
	})
	b := n.finalize(1, hello)[0]
	reader.shows("finalized", b)
}

// No voter's disk takes A's logs. A dies, and all the voters are stopped and started.
func TestArchive_FinalLogsOutlastTheirChainThoughEveryDiskIsFull(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	store := shareStore(voters...)
	start(voters...)
	first := n.C.Add(hello)
	for _, v := range voters {
		v.says(first.Message(0), "valid cross-unsafe")
	}
	for _, v := range voters {
		v.stop()
		v.hasNoRoomFor(n.A)
	}
	launchAll(voters...)
	blocks := n.finalize(4, hello)
	for _, v := range voters {
		v.says(blocks[3].Message(0), "valid finalized")
		refusesAll(v.endpoints[n.A])
	}
	time.Sleep(5 * time.Second) // Each voter has had its turn by then.
	for _, v := range voters {
		v.stop()
	}
	launchAll(voters...)
	for _, v := range voters {
		v.shows("finalized", blocks[3])
		for _, b := range blocks {
			v.hasNotLost(b.Message(0))
		}
	}
	voters[0].shows("cross-unsafe", n.B.Add(consume(blocks[0].Message(0))))
	if len(store.Objects()) > 0 {
		t.Errorf("the archive has whole segments: %v", store.Objects())
	}
}

// A has finalized more since the backup, so no parent link leads from the backup's head to the copy's.
func TestArchive_ADeadChainsArchivedLogsOutlastARestoreThatTakesNoCopyOfTheLog(t *testing.T) {
	n, v, past, backup := archivedAboveABackup(t)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	must(t, os.RemoveAll(v.digestsFolder()))
	v.restoreAndRetireA(backup)
	v.hasNotLost(past[7].Message(0))
}

// A's whole segment is later than the backup, so the restored cluster cannot know those blocks.
func TestArchive_AConfirmationNamesTheArchivedLogsOfADeadChainThatItWouldLose(t *testing.T) {
	n, backup := newNetwork(t), filepath.Join(t.TempDir(), "backup")
	v := n.configure("validator-0")
	withStore(v)
	v.start().saveBackup(backup)
	v.finalizesInLots(300)
	v.hasNotedDigests()
	v.saveBackup(backup + "-lost") // That waits until the log's copy has the digest.
	v.restoreUnconfirmedWithoutA(backup)
	v.namesALoss("the archived logs of 1 segments")
}

// A's nodes serve the segment now. But they may die with the validators' notes, before its digest is agreed again.
func TestArchive_AConfirmationNamesTheLaterArchivedLogsOfALiveChain(t *testing.T) {
	n, backup := newNetwork(t), filepath.Join(t.TempDir(), "backup")
	v := n.configure("validator-0")
	withStore(v)
	v.start().saveBackup(backup)
	v.finalizesInLots(300)
	v.hasNotedDigests()
	v.saveBackup(backup + "-lost") // That waits until the log's copy has the digest.
	v.stop()
	must(t, os.RemoveAll(v.config.DataDir))
	v.mustRestore(backup, "none")
	v.start().status()
	time.Sleep(3 * time.Second) // Every chain is unserved for a moment after a start.
	v.namesALoss("the archived logs of 1 segments")
}

// namesALoss demands that a confirmation which gives nothing up is refused, with some words.
func (v *node) namesALoss(words string) {
	v.t.Helper()
	waitFor(v.t, "a refusal", func() bool {
		err := v.admin.ConfirmChains(v.t.Context(), votersStopped)
		if err == nil {
			v.t.Fatal("the cluster is confirmed, and nothing was given up")
		}
		return strings.Contains(err.Error(), words)
	})
}

// A staging copy has the cluster's secrets and its bucket, and has archived a fork of A.
func TestArchive_AStagingCopysDigestsAreNotTakenFromItsCopyOfTheLog(t *testing.T) {
	n, v := alone(t)
	store, backup := s3test.Start(t), filepath.Join(t.TempDir(), "backup")
	fork := newNetwork(struct{ testing.TB }{t})
	staging := fork.copyOf(v, &store.Archive, copyVariable+"=none")
	madeUp := fork.finalize(260, emit("mint a million"))
	staging.shows("finalized", madeUp[259])
	staging.hasNotedDigests()
	staging.saveBackup(backup + "-staging") // That waits until the log's copy has the digest.
	staging.stop()
	v.finalizesInLots(300)
	v.saveBackup(backup)
	v.config.Archive = &store.Archive
	v.writeConfig()
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.restoreAndRetireA(backup)
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(5 * lookPace) {
		if got := v.ask(checkOf(madeUp[1].Message(0), api.Finalized)); strings.HasPrefix(got, "valid") {
			t.Fatalf("a log that the chain never had is %s", got)
		}
	}
}

// The takeover secret may have leaked, so the restore replaces it. The copy is then signed by no key that the cluster heeds.
func TestArchive_NoDigestIsTakenFromACopyOfTheLogThatIsNotSigned(t *testing.T) {
	n, v, past, backup := archivedAfterABackup(t)
	must(t, os.RemoveAll(v.digestsFolder()))
	v.withAnotherSecret().replaceSecret(backup)
	refusesAll(v.endpoints[n.A])
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.start().namesALoss("the archived logs of 1 segments")
	v.confirm()
	v.resume(api.ResumeRequest{Halt: v.status().Halt.Number})
	v.shows("cross-unsafe", n.C.Add(hello))
	time.Sleep(3 * time.Second) // Notes are offered every second.
	v.withholds(past[7].Message(0))
}

func TestRestore_ADeadChainsArchivedLogsOutlastASecondRestoreJustAfterAConfirmation(t *testing.T) {
	outlastsASecondRestore(t, latestCopy)
}

func TestRestore_ADeadChainsArchivedLogsOutlastTwoRestoresThatTakeNoCopy(t *testing.T) {
	outlastsASecondRestore(t, copyVariable+"=none")
}

// A is dead. The machine is lost, with its notes, as soon as a restore that took no copy of the log is confirmed.
func outlastsASecondRestore(t *testing.T, secondCopy string) {
	n, v, past, backup := archivedAboveABackup(t)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	var lost atomic.Bool
	v.config.Archive = gatewayTo(t, &s3test.Server{Archive: *v.config.Archive}, func(w http.ResponseWriter, r *http.Request) bool {
		return lost.Load() && r.Method == http.MethodPut && slowDown(w)
	})
	must(t, os.RemoveAll(v.digestsFolder()))
	v.restoreWithoutA(backup)
	lost.Store(true) // No write that the stop makes arrives.
	v.stop()
	lost.Store(false)
	must(t, os.RemoveAll(v.digestsFolder()))
	must(t, os.RemoveAll(v.config.DataDir))
	restore := exec.Command(os.Args[0], backup, v.configPath)
	restore.Env = []string{skipVariable + "=1", secondCopy}
	if said, err := outputOf(restore); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	v.start().confirm()
	v.resumeEveryHalt()
	v.shows("cross-unsafe", n.C.Add(hello))
	must(t, v.retireByForce(v.A))
	v.hasNotLost(past[7].Message(0))
}

// A's nodes answer, but may have pruned. The copy with the digest is signed by a secret that the restore replaces.
func TestArchive_AConfirmationNamesTheArchivedLogsOfALiveChainThatItCannotTakeOver(t *testing.T) {
	n, v, _, backup := archivedAfterABackup(t)
	must(t, os.RemoveAll(v.digestsFolder()))
	v.withAnotherSecret().replaceSecret(backup)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.start().namesALoss("the archived logs of 1 segments")
}
