package stories

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/test/chaintest"
)

// The first restore posts no takeover that stops anybody, and leaves memory files like an old voter's.
func TestTakeover_AMachineThatHasRunARestoreDoesNotPassForAnOldVoters(t *testing.T) {
	eachCase(t, []string{"drill", "wrong-secret", "wrong-secret-confirmed"}, func(t *testing.T, first string) {
		n, old := alone(t)
		_, backup := old.finalizeAndBackUp()
		old.stop()
		heir := n.elsewhere()
		secret, err := os.ReadFile(old.takeoverFile())
		must(t, err)
		if first == "drill" {
			heir.takeOver(backup, drillVariable+"=1")
		} else {
			heir.withAnotherSecret().takeOver(backup, copyVariable+"=none")
		}
		if heir.start().status(); first != "wrong-secret" {
			heir.confirm()
		}
		waitFor(t, "the memory of an act", notes.Place{Config: heir.configPath}.Mark().MayExist)
		heir.stop()

		must(t, os.WriteFile(heir.takeoverFile(), secret, 0o600))
		heir.takeOver(backup, copyVariable+"=none")
		heir.start().takesNoWordForItsTakeover()
	})
}

func TestTakeover_ARestoreOnAnOldVotersMachineNeedsNone(t *testing.T) {
	_, voters := threeVoters(t)
	backup := filepath.Join(t.TempDir(), "backup")
	voters[0].saveBackup(backup)
	for _, v := range voters[:2] {
		v.halt("at " + v.config.Name)
		stopAll(voters...)
		for _, other := range voters {
			other.moveLogAway()
		}
		v.restoreFrom(backup)
		start(voters...)
		succeeds(t, "the confirmation", func() error { return v.admin.ConfirmChains(t.Context(), votersStopped) })
		v.saveBackup(backup)
	}
}

func TestRestore_AVoterWithANewDiskVoidsNoBlockThatAnothersIndexShowsAsFinalized(t *testing.T) {
	n, voters := threeVoters(t)
	fresh, backup := voters[0], filepath.Join(t.TempDir(), "backup")
	fresh.saveBackup(backup)
	a1, b1, a2 := fresh.finalizeAPair()
	for _, v := range voters {
		v.shows("finalized", a1, b1)
		v.hasFilled()
	}
	stopAll(voters...)
	for _, v := range voters {
		v.endpoints[n.A].Tamper(chaintest.Everything, func(string) string { return "" })
		v.moveLogAway()
	}
	holder := voters[2]
	for _, v := range voters[:2] {
		must(t, os.RemoveAll(v.config.DataDir))
	}
	fresh.restoreSkippingA(backup)
	start(voters...)
	fresh.confirm()
	fresh.resumeEveryHalt()
	fresh.listsTrouble(api.TroubleKind(api.ProblemUnreadable), "cannot be read")
	refuses := func(words string) {
		waitFor(t, "the refusal: "+words, func() bool {
			err := fresh.voidAsAdvised(a1)
			if err == nil {
				t.Fatal("a finalized block is voided")
			}
			return strings.Contains(err.Error(), words)
		})
	}
	holder.stop()
	refuses(holder.config.Name + " has not said")
	holder.start()
	refuses("the index shows that block")
	waitFor(t, "the abandon", func() bool { return fresh.abandon(n.A) == nil })
	fresh.shows("finalized", a1, b1)
	succeeds(t, "the void of a block that was not final", func() error { return fresh.voidAsAdvised(a2) })
}

func (v *node) refusesToVoidAsFinal(b *block) {
	v.t.Helper()
	waitFor(v.t, "the void to be refused", func() bool {
		err := v.voidAsAdvised(b)
		if err == nil {
			v.t.Fatalf("%v was finalized, and is voided", b)
		}
		return strings.Contains(err.Error(), "the index shows that block")
	})
}

// The saved log lacks the block at first. Later it has been read, and waits for its dead source.
func TestRestore_AConsumerThatAnIndexShowsAsFinalizedIsNeverVoided(t *testing.T) {
	n, v := alone(t)
	backup := filepath.Join(t.TempDir(), "backup")
	v.saveBackup(backup)
	a1, b1, _ := v.finalizeAPair()
	v.hasFilled()
	v.stop()
	v.endpoints[n.A].Tamper(chaintest.Everything, func(string) string { return "" })
	v.moveLogAway()
	v.restoreSkippingA(backup)
	v.start().refusesToVoidAsFinal(b1)
	v.confirm()
	v.resumeEveryHalt()
	v.listsTrouble(api.TroubleKind(api.ProblemUnreadable), "cannot be read")
	v.refusesToVoidAsFinal(b1)
	waitFor(t, "the abandon", func() bool { return v.abandon(n.A) == nil })
	v.shows("finalized", a1, b1)
}
