package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/known"
)

func TestTakeover_StopsAnHeirThatWasGivenAFalseSameSecret(t *testing.T) {
	if known.Bug(t, "false-same-secret", `it finalizes blocks after the takeover`) {
		return
	}
	n, old := alone(t)
	_, newer := old.finalizeAndBackUp()
	old.stop()
	heir := n.elsewhere().withAnotherSecret()
	heir.takeOver(withRecordReplaced[*safety.TakeoverKey](t, newer, new(safety.TakeoverKey)), sameSecretVariable+"=1")
	heir.yieldsTo(n.elsewhere(), newer)
}

func TestTakeover_StopsAnHeirThatHadOnlyTheWithdrawnSecret(t *testing.T) {
	if known.Bug(t, "withdrawn-secret", `it finalizes blocks after the takeover`) {
		return
	}
	n, old := alone(t)
	before, after := old.backUpAroundANewSecret()
	heir := n.elsewhere()
	heir.takeOver(before)
	heir.yieldsTo(n.elsewhere().withAnotherSecret(), after)
}

func TestTakeover_StopsAnHeirThatSkippedTheWithdrawalOfItsSecret(t *testing.T) {
	if known.Bug(t, "withdrawn-secret", `it finalizes blocks after the takeover`) {
		return
	}
	n, old := alone(t)
	before, after := old.backUpAroundANewSecret()
	heir := n.elsewhere().withAnotherSecret()
	heir.takeOver(before, skipSettlementVariable+"=1")
	heir.yieldsTo(n.elsewhere().withAnotherSecret(), after)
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
	waitFor(v.t, "the takeover to be read", func() bool {
		v.S.Add()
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
