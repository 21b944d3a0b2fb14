package stories

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
)

// The operator restores, posts the takeover, and restores again. Settlement's open blocks do not fit in one record.
func TestTakeoverFromBeforeARestoreIsHarmlessThoughItIsNotFinal(t *testing.T) {
	n, v := alone(t)
	final, backup := v.finalizeAndBackUp()
	v.stop()
	takeover := takeoverIn(t, v.takeOver(backup))
	grow(n.S, 600)
	n.S.Add(takeover)
	v.takeOver(backup)
	v.start().status()
	stop := n.keepProducing(n.S, 20*time.Millisecond)
	v.confirm()
	waitFor(t, "heads", func() bool { return v.status().Chains[0].Heads.Finalized != nil })
	stop()
	v.resumeEveryHalt()
	v.outlives(final)
}

// replaceSecret restores a backup with --forget-old-secrets, once it has posted the withdrawal that this asks for.
func (v *node) replaceSecret(backup string) (said string) {
	said, err := v.tryRestore(backup, "none", forgetVariable+"=1")
	if err == nil {
		v.t.Fatalf("the secret is forgotten, and nothing on settlement says so: %s", said)
	}
	posted := v.S.Add(takeoverIn(v.t, strings.Replace(said, "--create 0x", "takeover=", 1)))
	if _, err := v.tryRestore(backup, "none", forgetVariable+"=1"); err == nil {
		v.t.Fatal("the secret is forgotten, and its withdrawal is not final")
	}
	v.S.Finalize(posted)
	return v.takeOver(backup, forgetVariable+"=1")
}

// The running cluster comes from a restore that replaced the takeover secret. A later restore has only the old one.
func TestTakeover_NoHaltIsAcknowledgedOnOneThatAReplacedSecretSigned(t *testing.T) {
	n, old := alone(t)
	final, backup := old.finalizeAndBackUp()
	old.stop()
	running := n.elsewhere()
	running.config.TakeoverSecretFile = filepath.Join(running.home(), "new.hex")
	must(t, os.WriteFile(running.config.TakeoverSecretFile, []byte(strings.Repeat("77", 32)), 0o600))
	running.replaceSecret(backup)
	running.start().confirm()
	running.resumeEveryHalt()
	running.outlives(final)

	v := n.elsewhere()
	if said := v.takeOver(backup); !strings.Contains(said, "takeover=\n") {
		t.Errorf("the restore offers a takeover that the running cluster would ignore: %s", said)
	}
	err := v.start().admin.Call(t.Context(), nil, "admin_halt", api.HaltRequest{Reason: "theft", Key: "theft"})
	if err == nil || !strings.Contains(err.Error(), "No takeover can stop them") {
		t.Errorf("a halt gives %v, while the running cluster says valid", err)
	}
}

func TestTakeoverFromBeforeARestoreThatSkippedSettlementIsHarmless(t *testing.T) {
	v, backup := skipSettlementAfterATakeover(t, func(v *node) *node { return v })
	later := v.elsewhere()
	v.S.Add(takeoverIn(t, later.takeOverUnseen(backup, v)))
	v.awaitTakenOver()
}

func TestTakeoverOfAnotherMachineFromBeforeARestoreThatSkippedSettlementIsHarmless(t *testing.T) {
	if known.Bug(t, "skipped-settlement", `a restored cluster has taken over`) {
		return
	}
	skipSettlementAfterATakeover(t, (*node).elsewhere)
}

// skipSettlementAfterATakeover demands that the second of two restores serves. The first is on a machine that is given.
func skipSettlementAfterATakeover(t *testing.T, first func(*node) *node) (v *node, backup string) {
	n, v := alone(t)
	final, backup := v.finalizeAndBackUp()
	v.stop()
	grow(n.S, 3)
	n.S.Finalize(n.S.Add(takeoverIn(t, first(v).takeOver(backup))))
	v.takeOver(backup, skipSettlementVariable+"=1")
	v.start().status()
	_ = v.admin.ConfirmChains(t.Context(), votersStopped) // It may stop before it replies.
	waitFor(t, "heads", func() bool {
		status, err := v.client.Status(t.Context())
		if err != nil && strings.Contains(err.Error(), "has taken over") {
			t.Fatal(err)
		}
		n.S.Add()
		return err == nil && status.Chains[0].Heads.Finalized != nil
	})
	v.resumeEveryHalt()
	v.outlives(final)
	return v, backup
}
