package stories

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// A backup of de916af3 has no key. Its heir lacks the secret that the cluster came to have.
func TestTakeover_NoneIsOfferedThatTheHeirOfABackupWithNoKeyWouldIgnore(t *testing.T) {
	n, old := alone(t)
	_, newer := old.finalizeAndBackUp()
	old.stop()
	keyless := withRecordReplaced[*safety.TakeoverKey](t, newer, new(safety.TakeoverKey))
	heir := n.elsewhere().withAnotherSecret()
	heir.restoreIsRefused(keyless, "names no takeover secret")
	heir.replaceSecret(keyless)
	n.elsewhere().restoreIsRefused(newer, "has been withdrawn")
	heir.yieldsToItsOwnBackup(n.elsewhere().withAnotherSecret())
}

func TestTakeover_ARestoreFromBeforeASecretWasReplacedHeedsTheNewOne(t *testing.T) {
	n, old := alone(t)
	before, after := old.backUpAroundANewSecret()
	heir := n.elsewhere().withAnotherSecret()
	heir.restoreIsRefused(before, "has been withdrawn")
	heir.restoreIsRefused(before, "settlement cannot be skipped", skipSettlementVariable+"=1")
	heir.takeOver(before, forgetVariable+"=1")
	heir.yieldsTo(n.elsewhere().withAnotherSecret(), after)
}

func TestTakeover_NoRestoreBringsBackAWithdrawnSecret(t *testing.T) {
	n, old := alone(t)
	before, after := old.backUpAroundANewSecret()
	heir := n.elsewhere()
	heir.restoreIsRefused(before, "has been withdrawn")
	heir.restoreIsRefused(before, "has been withdrawn", forgetVariable+"=1")
	heir.withAnotherSecret().takeOver(before, forgetVariable+"=1")
	heir.yieldsTo(n.elsewhere().withAnotherSecret(), after)
}

// The withdrawal that spared the second secret is still recent when that is replaced by a third.
func TestTakeover_NoRestoreTakesAsItsNewSecretOneThatHasBeenWithdrawn(t *testing.T) {
	n, old := alone(t)
	first, second := old.backUpAroundANewSecret()
	heir, third := n.elsewhere().withTakeoverSecret("33"), second+".newer"
	heir.replaceSecret(second)
	heir.start().confirm()
	heir.saveBackup(third)
	heir.stop()
	for _, backup := range []string{first, third} {
		n.elsewhere().withAnotherSecret().restoreIsRefused(backup, "has been withdrawn", forgetVariable+"=1")
	}
	n.elsewhere().withTakeoverSecret("33").takeOver(first, forgetVariable+"=1")
}

// The secret was replaced twice. A stranger then posts again the withdrawal that spared the second.
func TestTakeover_AWithdrawalThatIsPostedAgainBringsBackNoSecret(t *testing.T) {
	eachCase(t, []string{"at-once", "long-after"}, func(t *testing.T, when string) {
		n, old := alone(t)
		_, first := old.finalizeAndBackUp()
		old.stop()
		stale := n.elsewhere().withAnotherSecret()
		said, _ := stale.tryRestore(first, "none", forgetVariable+"=1")
		replayed := withdrawalIn(t, said)
		n.S.Finalize(n.S.Add(replayed))
		heir := n.elsewhere().withTakeoverSecret("33")
		heir.replaceSecret(first)
		if when == "long-after" {
			n.S.Finalize(grow(n.S, 256)[255])
		}
		heir.start().confirm()
		heir.resumeEveryHalt()
		_, third := heir.finalizeAndBackUp()
		heir.stop()

		n.S.Finalize(n.S.Add(replayed))
		for _, backup := range []string{first, third} {
			stale.restoreIsRefused(backup, "nothing was changed", forgetVariable+"=1")
		}
		if when == "long-after" { // Nor does it withdraw the third.
			heir.restoreFrom(third)
		}
	})
}

// withAnUndatedWithdrawal returns a backup, and what 12f1ce31 had its operator post when the cluster took an earlier secret.
func withAnUndatedWithdrawal(t *testing.T) (n *network, backup string, undated chaintest.Log) {
	n, old := alone(t)
	_, backup = old.finalizeAndBackUp()
	old.stop()
	var saved struct{ Records [][]byte }
	must(t, json.NewDecoder(strings.NewReader(gunzipped(t, backup))).Decode(&saved))
	for _, data := range saved.Records {
		record, err := safety.Decode(data)
		must(t, err)
		if dated, ok := record.(*safety.Dated); ok {
			record = dated.Record
		}
		if network, ok := record.(*safety.Network); ok && undated.Data == nil {
			var none, spared safety.PublicKey
			spared[0] = 1
			undated.Topics = []common.Hash{crypto.Keccak256Hash([]byte("belay withdrawal topic"), network.Key[:], none[:])}
			undated.Data = append(spared[:], crypto.Keccak256([]byte("belay only key"), network.Key[:], spared[:])...)
		}
	}
	return n, backup, undated
}

// A stranger posts it after each of the operator's.
func TestTakeover_AnUndatedWithdrawalThatIsPostedAgainKeepsNoNewSecretOut(t *testing.T) {
	n, backup, undated := withAnUndatedWithdrawal(t)
	n.S.Finalize(n.S.Add(undated))
	n.elsewhere().restoreIsRefused(backup, "has been withdrawn")
	heir := n.elsewhere().withAnotherSecret()
	heir.forgetOldSecrets(func(env ...string) (string, error) {
		n.S.Add(undated)
		return heir.tryRestore(backup, "none", env...)
	})
}

func TestTakeover_AnUndatedWithdrawalThatIsPostedAgainWithdrawsNoLaterSecret(t *testing.T) {
	if known.Bug(t, "undated-withdrawal", `the saved log's takeover secret has been withdrawn`) {
		return
	}
	n, backup, undated := withAnUndatedWithdrawal(t)
	heir := n.elsewhere().withAnotherSecret()
	heir.replaceSecret(backup)
	heir.start().confirm()
	heir.saveBackup(backup)
	heir.stop()
	n.S.Finalize(n.S.Add(undated))
	if said, err := heir.tryRestore(backup, "none"); err != nil {
		t.Fatal(said)
	}
}

// The second secret is not at hand when an older backup is restored, so the operator makes a third.
func TestTakeover_NoneIsOfferedThatAnHeirWithAThirdSecretWouldIgnore(t *testing.T) {
	n, old := alone(t)
	before, after := old.backUpAroundANewSecret()
	heir := n.elsewhere().withTakeoverSecret("33")
	heir.replaceSecret(before)
	n.elsewhere().withAnotherSecret().restoreIsRefused(after, "has been withdrawn")
	heir.start().confirm()
}

// A drill takes a new secret with no withdrawal, and its backup is then restored in earnest.
func TestTakeover_NoneIsOfferedThatTheHeirOfADrillWouldIgnore(t *testing.T) {
	n, old := alone(t)
	_, backup := old.finalizeAndBackUp()
	old.stop()
	drill, ofDrill := n.elsewhere().withAnotherSecret(), backup+".drill"
	drill.takeOver(backup, drillVariable+"=1", forgetVariable+"=1")
	drill.start().confirm()
	drill.saveBackup(ofDrill)
	drill.stop()

	heir := n.elsewhere().withAnotherSecret()
	heir.restoreIsRefused(ofDrill, "is a drill's")
	heir.replaceSecret(ofDrill)
	n.elsewhere().restoreIsRefused(backup, "has been withdrawn")
}

// The voter has no takeover secret, as after an upgrade. A former operator has a backup and the first admin secret.
func TestTakeover_AnAdminSecretThatWasRotatedStopsNoCluster(t *testing.T) {
	withNoSecret := func(v *node) { must(t, os.Remove(v.takeoverFile())) }
	n, v := alone(t, withNoSecret)
	v.warnsOf(api.TroubleTakeoverSecret)
	final, backup := v.finalizeAndBackUp()
	must(t, os.WriteFile(v.config.JWTSecretFile, []byte(strings.Repeat("77", 32)), 0o600))
	waitFor(t, "the first secret to be refused", func() bool {
		_, err := v.admin.Admins(t.Context())
		return errors.Is(err, client.ErrUnauthorized)
	})
	former := n.elsewhere()
	withNoSecret(former)
	whileDown([]*node{v}, func() {
		former.restoreIsRefused(backup, "names no takeover secret")
		former.restoreIsRefused(backup, "other than its admin secret", forgetVariable+"=1")
	})
	v.outlives(final)

	// Once it has a secret of its own, a later backup's takeover stops it.
	v.stop()
	v.admin = v.adminWith(config.Secret(strings.Repeat("77", 32)))
	v.withTakeoverSecret("33").start().saveBackup(backup)
	heir := n.elsewhere().withTakeoverSecret("33")
	must(t, os.WriteFile(heir.config.JWTSecretFile, []byte(strings.Repeat("77", 32)), 0o600))
	n.S.Add(takeoverIn(t, heir.takeOverUnseen(backup, v)))
	v.awaitTakenOver()
}

// yieldsToItsOwnBackup starts a restored voter, and demands that it stops at the takeover of another.
func (v *node) yieldsToItsOwnBackup(later *node) {
	defer v.keepProducing(v.S, 300*time.Millisecond)()
	backup := filepath.Join(v.t.TempDir(), "backup")
	v.start().confirm()
	v.saveBackup(backup)
	v.S.Add(takeoverIn(v.t, later.takeOverUnseen(backup, v)))
	v.awaitTakenOver()
}

// backUpAroundANewSecret leaves every voter stopped.
func (v *node) backUpAroundANewSecret() (before, after string) {
	_, before = v.finalizeAndBackUp()
	v.stop()
	replaced, after := v.elsewhere().withAnotherSecret(), before+".newer"
	replaced.replaceSecret(before)
	replaced.start().confirm()
	replaced.saveBackup(after)
	replaced.stop()
	return before, after
}

// yieldsTo starts a restored voter, and demands that it stops at the takeover of another, which restores a backup.
func (v *node) yieldsTo(later *node, backup string) {
	stop := v.keepProducing(v.S, 300*time.Millisecond)
	v.start().confirm()
	v.resumeEveryHalt()
	takeover := takeoverIn(v.t, later.takeOverUnseen(backup, v))
	stop()
	v.S.Add(takeover)
	b := v.finalize(1, hello)[0]
	goOn := addsEachSecond(v.S)
	waitFor(v.t, "the takeover to be read", func() bool {
		goOn()
		status, err := v.client.Status(v.t.Context())
		if err != nil {
			return strings.Contains(err.Error(), "has taken over")
		}
		if final := status.Chains[0].Heads.Finalized; final != nil && final.Hash == b.Hash {
			v.t.Fatal("WRONG: it finalizes blocks after the takeover")
		}
		return false
	})
}
