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

// The running cluster comes from a restore that replaced the takeover secret. A later restore has only the old one.
func TestTakeover_NoHaltIsAcknowledgedOnOneThatAReplacedSecretSigned(t *testing.T) {
	if known.Bug(t, "replaced-secret", `WRONG: log 0 .* is valid`) {
		return
	}
	n, old := alone(t)
	final, backup := old.finalizeAndBackUp()
	old.stop()
	running := n.elsewhere()
	running.config.TakeoverSecretFile = filepath.Join(running.home(), "new.hex")
	must(t, os.WriteFile(running.config.TakeoverSecretFile, []byte(strings.Repeat("77", 32)), 0o600))
	running.takeOver(backup, forgetVariable+"=1")
	running.start().confirm()
	running.resumeEveryHalt()
	running.outlives(final)

	v := n.elsewhere()
	n.S.Finalize(n.S.Add(takeoverIn(t, v.takeOver(backup))))
	v.start().halt("theft")
	running.neverSays(3*time.Second, "valid", final.Message(0), api.Finalized)
}

func TestTakeoverFromBeforeARestoreThatSkippedSettlementIsHarmless(t *testing.T) {
	if known.Bug(t, "skipped-settlement", `a restored cluster has taken over`) {
		return
	}
	n, v := alone(t)
	final, backup := v.finalizeAndBackUp()
	v.stop()
	grow(n.S, 3)
	n.S.Finalize(n.S.Add(takeoverIn(t, v.takeOver(backup))))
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
}
