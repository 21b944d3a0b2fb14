package stories

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/verdict"
)

// A1 is final in the backup, but its logs went with the disk. B1 consumed one later, and was finalized.
func TestRestore_AnAbandonAfterARestoreSparesTheConsumerOfLogsThatWereLost(t *testing.T) {
	n, v := alone(t)
	a1, backup := n.A.Add(hello), filepath.Join(t.TempDir(), "backup")
	n.S.Finalize(n.S.Add(post(a1)))
	v.shows("finalized", a1)
	v.saveBackup(backup)
	b1 := n.B.Add(consume(a1.Message(0)))
	n.S.Finalize(n.S.Add(post(b1)))
	v.shows("finalized", b1)

	v.restoreWithoutA(backup)
	succeeds(t, "the abandon", func() error { return v.abandon(n.A) })
	for until := time.Now().Add(2 * verdict.AbandonedLogsWait); time.Now().Before(until); time.Sleep(lookPace) {
		if v.standing(b1) == "invalid" {
			t.Fatal("B1 was finalized, and is now invalid")
		}
	}
	v.endpoints[n.A].Heal()
	v.shows("finalized", b1)
}

// The backup has the digests of A1 and B1, though their batches came later.
func TestRestoreFromBeforeADeadChainsLastBatchFinalizesItsConsumer(t *testing.T) {
	v, b1 := withDeadSource(t, "cross-unsafe", 0)
	v.neverShowsLess(b1)
}

// The backup is older than A1, and no node serves it. The archive's copy of the log has B1's judgment.
func TestRestoreFromBeforeADeadChainsLastBlocksFinalizesTheirConsumer(t *testing.T) {
	v, b1 := withDeadSource(t, "empty", 0, withStore)
	v.reachesIn(20*time.Second, "finalized", b1)
}

// With no archive, B1 may have consumed a log that never was. So it neither rises nor falls by itself.
func TestRestoreWithNoArchiveLeavesTheConsumerOfLostLogsToTheOperator(t *testing.T) {
	v, b1 := withDeadSource(t, "empty", 0)
	succeeds(t, "the abandon", func() error { return v.abandon(v.A) })
	for until := time.Now().Add(20 * time.Second); time.Now().Before(until); time.Sleep(lookPace) {
		if got := v.standing(b1); slices.Contains([]string{"invalid", "cross-unsafe", "cross-safe", "finalized"}, got) {
			t.Fatalf("B1 is %s, and does not wait", got)
		}
	}
	_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: v.B.ID, Hash: b1.Hash, Reason: "its logs are lost"})
	must(t, err)
	v.shows("invalid", b1)
}
