package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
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

// The running cluster comes from a restore that replaced the takeover secret. A later restore has only the old one.
func TestTakeover_NoHaltIsAcknowledgedOnOneThatAReplacedSecretSigned(t *testing.T) {
	n, old := alone(t)
	final, backup := old.finalizeAndBackUp()
	old.stop()
	running := n.elsewhere().withAnotherSecret()
	running.replaceSecret(backup)
	running.start().confirm()
	running.resumeEveryHalt()
	running.outlives(final)

	v := n.elsewhere()
	v.restoreIsRefused(backup, "has been withdrawn")
	if said := v.withTakeoverSecret("33").replaceSecret(backup); !strings.Contains(said, "takeover=\n") {
		t.Errorf("the restore offers a takeover that the running cluster would ignore: %s", said)
	}
	err := v.start().admin.Call(t.Context(), nil, "admin_halt", api.HaltRequest{Reason: "theft", Key: "theft"})
	if err == nil || !strings.Contains(err.Error(), "No takeover can stop them") {
		t.Errorf("a halt gives %v, while the running cluster says valid", err)
	}
}

func TestTakeoverFromBeforeARestoreThatTriedToSkipSettlementIsHarmless(t *testing.T) {
	v, backup := skipSettlementAfterATakeover(t, func(v *node) *node { return v })
	later := v.elsewhere()
	v.S.Add(takeoverIn(t, later.takeOverUnseen(backup, v)))
	v.awaitTakenOver()
}

func TestTakeoverOfAnotherMachineFromBeforeARestoreThatTriedToSkipSettlementIsHarmless(t *testing.T) {
	skipSettlementAfterATakeover(t, (*node).elsewhere)
}

// skipSettlementAfterATakeover demands that the second of two restores serves. The first is on a machine that is given.
func skipSettlementAfterATakeover(t *testing.T, first func(*node) *node) (v *node, backup string) {
	n, v := alone(t)
	final, backup := v.finalizeAndBackUp()
	v.stop()
	grow(n.S, 3)
	n.S.Finalize(n.S.Add(takeoverIn(t, first(v).takeOver(backup))))
	v.restoreIsRefused(backup, "settlement cannot be skipped", skipSettlementVariable+"=1")
	v.takeOver(backup)
	v.start().status()
	_ = v.vouch(votersStopped) // It may stop before it replies.
	goOn := addsEachSecond(n.S)
	waitFor(t, "heads", func() bool {
		status, err := v.client.Status(t.Context())
		if err != nil && strings.Contains(err.Error(), "has taken over") {
			t.Fatal(err)
		}
		goOn()
		return err == nil && status.Chains[0].Heads.Finalized != nil
	})
	v.resumeEveryHalt()
	v.outlives(final)
	return v, backup
}

// addsEachSecond returns what adds a block, unless it has within a second. One at each look of a wait would outrun a slow validator.
func addsEachSecond(c *chain) func() {
	var added time.Time
	return func() {
		if time.Since(added) >= time.Second {
			added = time.Now()
			c.Add()
		}
	}
}
