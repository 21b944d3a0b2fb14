package stories

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/test/chaintest"
)

// restoreWithoutA has A's node die, and restores a backup with `--skip A --copy none`, or other settings.
func (v *node) restoreWithoutA(backup string, settings ...string) {
	v.stop()
	v.endpoints[v.A].Tamper(chaintest.Everything, func(string) string { return "" })
	must(v.t, os.RemoveAll(v.config.DataDir))
	restore := exec.Command(os.Args[0], backup, v.configPath)
	restore.Env = append([]string{skipVariable + "=1", copyVariable + "=none"}, settings...)
	if said, err := restore.CombinedOutput(); err != nil {
		v.t.Fatalf("%v: %s", err, said)
	}
	v.start().confirm()
}

// A1 is final in the backup, but its logs went with the disk. B1 consumed one later, and was finalized.
func TestAnAbandonAfterARestoreSparesTheConsumerOfLogsThatWereLost(t *testing.T) {
	n, v := alone(t)
	a1, backup := n.A.Add(hello), filepath.Join(t.TempDir(), "backup")
	n.S.Finalize(n.S.Add(post(a1)))
	v.shows("finalized", a1)
	v.saveBackup(backup)
	b1 := n.B.Add(consume(a1.Message(0)))
	n.S.Finalize(n.S.Add(post(b1)))
	v.shows("finalized", b1)

	v.restoreWithoutA(backup)
	waitFor(t, "the abandon", func() bool { return v.abandon(n.A) == nil })
	for until := time.Now().Add(2 * verdict.AbandonedLogsPatience); time.Now().Before(until); time.Sleep(lookPace) {
		if v.standing(b1) == "invalid" {
			t.Fatal("B1 was finalized, and is now invalid")
		}
	}
	v.endpoints[n.A].Heal()
	v.shows("finalized", b1)
}

// askedAboutRivals returns a restored cluster that waits to be told whether A1 fell. A1 is cross-safe in the backup. It was voided, and its rival was finalized.
func askedAboutRivals(t *testing.T) (v *node, a1, rival *block, void func()) {
	n, v := alone(t)
	a1, backup := n.A.Add(hello), filepath.Join(t.TempDir(), "backup")
	n.S.Add(post(a1))
	v.shows("cross-safe", a1)
	v.saveBackup(backup)
	void = func() {
		_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: a1.Hash, Reason: "a story"})
		must(t, err)
	}
	void()
	rival = replace(a1)
	n.S.Finalize(n.S.Add(post(rival)))
	v.shows("finalized", rival)

	v.restoreWithoutA(backup)
	v.endpoints[n.A].Heal()
	waitFor(t, "the question", func() bool {
		status := v.status()
		if head := status.Chains[0].Heads.Finalized; head != nil {
			t.Fatalf("%v was finalized, and now the finalized head is %s", rival, n.A.NameOf(*head))
		}
		return slices.ContainsFunc(status.Diagnosis, func(trouble api.Trouble) bool { return strings.Contains(trouble.Text, rival.Hash.Hex()) })
	})
	return v, a1, rival, void
}

func TestARestoreThatSkipsAChainAsksWhichOfTwoPostedBlocksItKept(t *testing.T) {
	v, _, rival, void := askedAboutRivals(t)
	void()
	v.neverShowsLess(rival)
}

func TestASecondRestoreFinalizesNeitherRivalBeforeItHasComparedThem(t *testing.T) {
	v, a1, rival, _ := askedAboutRivals(t)
	v.backUp()(a1)
	v.confirm()
	v.neverShowsLess(rival)
}

// The backup has the digests of A1 and B1, though their batches came later.
func TestARestoreFromBeforeADeadChainsLastBatchFinalizesItsConsumer(t *testing.T) {
	v, b1 := withDeadSource(t, "cross-unsafe", 0)
	v.neverShowsLess(b1)
}

// The backup is older than A1, and no node serves it. The archive's copy of the log has B1's judgment.
func TestARestoreFromBeforeADeadChainsLastBlocksFinalizesTheirConsumer(t *testing.T) {
	v, b1 := withDeadSource(t, "empty", 0, withStore)
	v.reachesIn(20*time.Second, "finalized", b1)
}

// With no archive, B1 may have consumed a log that never was. So it neither rises nor falls by itself.
func TestARestoreWithNoArchiveLeavesTheConsumerOfLostLogsToTheOperator(t *testing.T) {
	v, b1 := withDeadSource(t, "empty", 0)
	waitFor(t, "the abandon", func() bool { return v.abandon(v.A) == nil })
	for until := time.Now().Add(20 * time.Second); time.Now().Before(until); time.Sleep(lookPace) {
		if got := v.standing(b1); slices.Contains([]string{"invalid", "cross-unsafe", "cross-safe", "finalized"}, got) {
			t.Fatalf("B1 is %s, and does not wait", got)
		}
	}
	_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: v.B.ID, Hash: b1.Hash, Reason: "its logs are lost"})
	must(t, err)
	v.shows("invalid", b1)
}

// `belay chains add` writes only one validator's file, and the backup is restored for another.
func TestAValidatorWhoseFileNamesAChainThatTheBackupLacksStarts(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	all, backup := v.config.Network.Chains, filepath.Join(t.TempDir(), "backup")
	v.config.Network.Chains = all[:2]
	v.start().saveBackup(backup)
	v.stop()
	v.restoreFrom(backup)
	v.config.Network.Chains = all
	if !v.start().status().AwaitsConfirmation {
		t.Fatal("the cluster does not wait for its chains to be confirmed")
	}
	if err := v.admin.ConfirmChains(t.Context(), votersStopped); err == nil || !strings.Contains(err.Error(), "belay chains add") {
		t.Fatalf("confirming the chains without C gives %v", err)
	}
	other := n.C.Add(hello)
	if err := v.addChain(n.C, v.endpoints[n.C]); err == nil || !strings.Contains(err.Error(), "before the restore its anchor was block 0") {
		t.Fatalf("adding C from %v gives %v", other, err)
	}
	anchor := n.anchors[n.C]
	must(t, v.admin.Call(t.Context(), nil, "admin_addChain", api.ChainRequest{
		ChainID: n.C.ID, Endpoints: []string{v.endpoints[n.C].URL}, Anchor: anchor.Block, AnchorTimestamp: hexutil.Uint64(anchor.Time),
	}))
	v.confirm()
	v.shows("cross-unsafe", n.C.Add(hello))
}

// A1 is rolled back in the backup. It returned, and was finalized.
func TestARestoredClusterReportsNothingOfWhatItHasYetToRead(t *testing.T) {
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
func TestARestoreWaitsForAsLongAsSettlementsNodeWillNotSayWhatIsFinal(t *testing.T) {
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
func TestARestoreStopsAtAFrozenSettlement(t *testing.T) {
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
	if said, err := restore.CombinedOutput(); err == nil || !strings.Contains(string(said), "frozen") {
		t.Fatalf("the restore ends with %v, having said: %s", err, said)
	}
}

// A1 fell after the backup, and B1 consumed the same log from its rival. After the restore A's node restarts on its old head,
// and shows A1 while the batch of the rival is still being read.
func TestANodeThatIsBackOnTheBackupsBranchFellsNoFinalizedBlock(t *testing.T) {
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
func TestARestoredClusterShowsNoLowerFinalityThoughSettlementsNodeIsCatchingUp(t *testing.T) {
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
	v.neverShowsLess(a2)
}
