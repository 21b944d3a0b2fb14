package stories

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestRestore_ABacklogHoldsNoOtherChainBackAfterARestore(t *testing.T) {
	n, v := alone(heavy(t))
	restore := v.backUp()
	b1 := n.B.Add(hello)
	n.S.Finalize(n.S.Add(post(b1), junk(n.A.Head(), 40000)))
	v.shows("finalized", b1)
	restore()
	v.confirm()
	for _, halt := range v.status().Halts {
		v.resume(api.ResumeRequest{Halt: halt.Number})
	}
	v.says(n.B.Add(hello).Message(0), "valid cross-unsafe")
}

// Settlement's first node refuses batches of requests, and would take ten minutes over these headers.
func TestRestore_OneSlowNodeHoldsUpNoRestore(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes, backup := n.threeNodes(n.S, v), filepath.Join(t.TempDir(), "backup")
	v.start().saveBackup(backup)
	v.stop()
	grow(n.S, 300)
	v.follows(n.S).BlockTime = noBlockTime // With one, the restore first polls for a new head, which would use up the slow replies.
	var served atomic.Int64
	nodes[0].Tamper("eth_getBlockBy", func(reply string) string {
		if reply[0] == '[' {
			return ""
		} else if served.Add(1) < 20 { // After that it hurries, so that a failure ends.
			time.Sleep(2 * time.Second)
		}
		return reply
	})
	if v.restoreFrom(backup); served.Load() >= 300 {
		t.Error("the restore read every header from the slow node")
	}
}

// An off-by-one batch was skipped. After the restore, its header takes longer than a running cluster would wait.
func TestRestore_ASlowHeaderUndoesNoFinalityAfterARestore(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	restore, skipped := v.backUp(), a1.Child()
	n.S.Add(misnumbered(a1.Parent, skipped))
	n.S.Finalize(n.S.Add(post(a1), post(b1)))
	v.shows("finalized", a1, b1)
	restore()
	delay(v.endpoints[n.A], chaintest.Calls(skipped.Hash.Hex()), 1500*time.Millisecond)
	v.confirm()
	v.shows("finalized", b1, a1)
}

// A1 is rolled back in the backup. It returned, and was finalized.
func TestRestoredClusterReportsNothingOfWhatItHasYetToRead(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	rival := replace(a1)
	v.shows("cross-unsafe", rival)
	restore := v.backUp()
	n.S.Finalize(n.S.Add(post(a1, n.A.Move(a1.Child()))))
	v.shows("finalized", a1)

	restore()
	_, block := v.client.BlockByHash(t.Context(), n.A.ID, a1.Hash)
	_, settlement := v.client.BlockByHash(t.Context(), n.S.ID, n.S.Head().Hash)
	_, exposure := v.client.Exposure(t.Context(), n.A.ID, rival.Number)
	for what, err := range map[string]error{"A1": block, "settlement's finalized block": settlement, "the exposure of A1's height": exposure} {
		if failure, _ := errors.AsType[*api.Error](err); failure == nil || failure.Code != api.CodeRetry {
			t.Errorf("asking about %s gives the error %v, and not retry", what, err)
		}
	}
	v.confirm()
	v.shows("finalized", a1)
}

// The node limits the rate of that one request, for longer than any patience.
func TestRestoreWaitsForAsLongAsSettlementsNodeWillNotSayWhatIsFinal(t *testing.T) {
	n, v := alone(t)
	restore, a1 := v.backUp(), n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(a1)))
	v.shows("finalized", a1)
	restore()
	v.stop()
	v.endpoints[n.S].Tamper(chaintest.Calls("finalized"), func(string) string {
		return `{"jsonrpc":"2.0","id":1,"error":{"code":-32005,"message":"rate limit exceeded"}}`
	})
	v.start().confirm()
	defer time.AfterFunc(8*time.Second, v.endpoints[n.S].Heal).Stop()
	v.neverShowsLess(a1)
}

// The frozen node hides both batches, so nothing would be voided. The cluster would then finalize the first, and undo its rival.
func TestRestoreStopsAtAFrozenSettlement(t *testing.T) {
	n, v := alone(t)
	backup := filepath.Join(t.TempDir(), "backup")
	v.saveBackup(backup)
	v.stop()
	v.endpoints[n.S].Lag(n.S.Head())
	left := n.A.Head().Child()
	n.S.Finalize(n.S.Add(post(left), post(n.A.Move(left.Parent.ChildAt(left.Time+600)))))

	v.follows(n.S).BlockTime = 250 * time.Millisecond
	v.writeConfig()
	must(t, os.RemoveAll(v.config.DataDir))
	restore := exec.Command(os.Args[0], "restore", backup, "--config", v.configPath)
	restore.Env = []string{restoreVariable + "=1"}
	if said, err := outputOf(restore); err == nil || !strings.Contains(string(said), "frozen") {
		t.Fatalf("the restore ends with %v, having said: %s", err, said)
	}
}

// A1 fell after the backup, and B1 consumed the same log from its rival. After the restore A's node restarts on its old head,
// and shows A1 while the batch of the rival is still being read.
func TestRestore_ANodeThatIsBackOnTheBackupsBranchInvalidatesNoFinalizedBlock(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	restore := v.backUp()
	rival := n.A.Move(a1.Parent.Child(hello, hello))
	v.shows("cross-unsafe", rival)
	b1 := n.B.Add(consume(rival.Message(0)))
	batch := n.S.Add(post(rival), post(b1))
	n.S.Finalize(batch)
	v.shows("finalized", rival, b1)

	restore()
	v.endpoints[n.A].Lag(a1)
	v.endpoints[n.S].Hold(chaintest.Calls(batch.Hash.Hex()))
	v.confirm()
	time.Sleep(2 * time.Second) // Time enough to link B1 to A1, if that is allowed.
	v.endpoints[n.S].Heal()
	waitFor(t, "the fall of A1", func() bool { return v.standing(a1) == "rolled-back" })
	if v.standing(b1) == "invalid" {
		t.Fatal("B1 was finalized, and is now invalid")
	}
	v.endpoints[n.A].Lag(nil)
	v.neverShowsLess(rival, b1)
}

// Settlement's only node is healthy while the restore runs. It then restarts on an old head, and rises by a block after the confirmation.
func TestRestoredClusterShowsNoLowerFinalityThoughSettlementsNodeIsCatchingUp(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime = 6 * time.Second
	backup := filepath.Join(t.TempDir(), "backup")
	v.start().saveBackup(backup)
	low := n.S.Add(post(n.A.Add(hello)))
	a2 := n.A.Add(hello)
	grow(n.S, 3)
	n.S.Finalize(n.S.Add(post(a2)))
	v.shows("finalized", a2)
	v.kill()
	stop := n.keepProducing(n.S, 500*time.Millisecond)
	v.restoreFrom(backup)
	stop()
	v.endpoints[n.S].Lag(low.Parent)
	v.start().hears(n.S)
	v.confirm()
	time.Sleep(time.Second)
	v.endpoints[n.S].LagFor(3*time.Second, low)
	n.S.KeepFilling(t)
	v.neverShowsLess(a2)
}

// An off-by-one batch was skipped. After the restore, the node says at first that it lacks the header.
func TestRestore_ADeniedHeaderUndoesNoFinalityAfterARestore(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	restore, skipped := v.backUp(), a1.Child()
	n.S.Add(misnumbered(a1.Parent, skipped))
	n.S.Finalize(n.S.Add(post(a1), post(b1)))
	v.shows("finalized", a1, b1)
	restore()
	v.endpoints[n.A].Tamper(chaintest.Calls(skipped.Hash.Hex()), notFound)
	v.confirm()
	v.meetsFault(n.A, 60) // for some seconds
	v.endpoints[n.A].Heal()
	v.shows("finalized", b1, a1)
}
