package stories

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/s3test"
)

// notes waits for a note of digests to have some text.
func (v *node) notes(text string) {
	v.t.Helper()
	waitFor(v.t, "a note with "+text, func() bool {
		paths, _ := filepath.Glob(filepath.Join(v.digestsFolder(), "[0-9a-f]*.json"))
		for _, path := range paths {
			if note, _ := os.ReadFile(path); strings.Contains(string(note), text) {
				return true
			}
		}
		return false
	})
}

// The object is wholly below the backup's finalized head.
func TestArchive_ANoteOfDigestsServesThoughItsChainFinalizedMoreThanTheBackupHas(t *testing.T) {
	n, v, past, backup := archivedAfterABackup(t)
	last := n.finalize(1, hello)[0]
	v.start().shows("finalized", last)
	v.stop() // A start writes the note at once.
	v.start().notes(last.Hash.Hex())
	v.stop()
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.losesTheLogsCopy()
	v.restoreAndRetireA(backup)
	v.shows("cross-unsafe", n.B.Add(consume(past[7].Message(0))))
}

// archivedAboveABackup has A finalize one more block before the first object is written. So no head in the note is in the backup.
func archivedAboveABackup(t *testing.T) (n *network, v *node, past []*block, backup string) {
	n, backup = newNetwork(t), filepath.Join(t.TempDir(), "backup")
	past = grow(n.A, 256+10)
	n.B.Move(n.B.Head().ChildAt(n.A.Head().Time))
	v = n.configure("validator-0")
	v.start().saveBackup(backup)
	v.shows("finalized", n.finalize(1, hello)[0])
	v.stop()
	v.config.Archive = &s3test.Start(t).Archive
	v.start().hasFilled()
	v.hasNotedDigests()
	v.stop()
	return n, v, past, backup
}

func TestArchive_ANoteOfDigestsThatCannotBeOfferedStillSparesAConsumerWhereNoArchiveIsConfigured(t *testing.T) {
	n, v, past, backup := archivedAboveABackup(t)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.config.Archive = nil
	v.writeConfig()
	v.restoreAndRetireA(backup)
	v.waitsBecause(n.B.Add(consume(past[7].Message(0))), "configure the archive")
}

// The old disk has A's first object as final but has no digest, and knows nothing of the second. Nothing is restored.
func TestArchive_ANoteOfDigestsServesWhenEveryVoterStartsOnAnOldDisk(t *testing.T) {
	n, store, old := newNetwork(t), s3test.Start(t), t.TempDir()
	past := grow(n.A, 256+200)
	n.B.Move(n.B.Head().ChildAt(n.A.Head().Time + 2000))
	v := n.configure("validator-0")
	v.start().status()
	v.stop()
	must(t, os.CopyFS(old, os.DirFS(v.config.DataDir)))
	must(t, os.RemoveAll(filepath.Join(old, "index")))
	v.config.Archive = &store.Archive
	v.start().hasNotedDigests()
	later := v.finalizesInLots(100)[10]
	v.notes(`"256":`)
	v.stop()

	v.endpoints[n.A].Tamper(chaintest.Everything, func(string) string { return "" })
	must(t, os.RemoveAll(v.config.DataDir))
	must(t, os.CopyFS(v.config.DataDir, os.DirFS(old)))
	// With either of these it would know of the loss, and not start.
	must(t, os.RemoveAll(filepath.Join(store.Folder(), "agreed-log")))
	v.hideItsReturn()
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.start().shows("cross-unsafe", n.C.Add(hello))
	succeeds(t, "an abandon", func() error { return v.abandon(n.A) })
	v.shows("cross-unsafe", n.B.Add(consume(past[7].Message(0))))
	b := n.B.Add(consume(later.Message(0)))
	v.waitsForAVoid(b)
	v.notes(`"256":`)
}

func TestArchive_ADeadChainsArchivedLogsAreReadThoughTheBackupHasNoHeadThatIsInTheNote(t *testing.T) {
	n, v, past, backup := archivedAboveABackup(t)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.restoreAndRetireA(backup, latestCopy)
	v.shows("cross-unsafe", n.B.Add(consume(past[7].Message(0))))
}

// With no note, nothing tells a validator whose file has no archive that there is one.
func TestArchive_AConsumerOfArchivedLogsDoesNotFallThoughTheirDigestItsNotesAndTheArchivesAddressAreLost(t *testing.T) {
	n, v, past, backup := archivedAfterABackup(t)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	must(t, os.RemoveAll(v.digestsFolder()))
	v.config.Archive = nil
	v.writeConfig()
	v.restoreAndRetireA(backup)
	v.waitsForAVoid(n.B.Add(consume(past[7].Message(0))))
}

// A drill finalized a fork of A. The real cluster is restored with the drill's index, and A is dead.
func TestArchive_ADrillsIndexIsNotBelievedByTheRealCluster(t *testing.T) {
	n, v := alone(t)
	fork, backup := newNetwork(struct{ testing.TB }{t}), filepath.Join(t.TempDir(), "backup")
	drill := fork.copyOf(v, v.config.Archive)
	madeUp := fork.finalize(5, emit("mint a million"))
	drill.shows("finalized", madeUp[4])
	drill.hasFilled()
	drill.stop()
	v.shows("finalized", n.finalize(5, hello)[4])
	v.saveBackup(backup)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.restoreAndRetireA(backup)
	v.stop()
	index := filepath.Join(v.config.DataDir, "index")
	must(t, os.RemoveAll(index))
	must(t, os.CopyFS(index, os.DirFS(filepath.Join(drill.config.DataDir, "index"))))
	v.start().status()
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(5 * lookPace) {
		if got := v.ask(checkOf(madeUp[1].Message(0), api.Finalized)); strings.HasPrefix(got, "valid") {
			t.Fatalf("a log that the chain never had is %s", got)
		}
	}
}
