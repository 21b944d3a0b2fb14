package stories

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/chaintest"
)

// What settlement's node first called final is too low. In the first two cases it is healthy again before the chains are confirmed.
func TestRestoreShowsNoLowerFinalizedHeadWhateverSettlementsNodeSaidFirst(t *testing.T) {
	refuse := func(string) string {
		return `{"jsonrpc":"2.0","id":1,"error":{"code":-32005,"message":"rate limit exceeded"}}`
	}
	for _, how := range []string{"it had restarted behind", "it refused to say", "it is frozen"} {
		t.Run(how, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			settlement, frozen := v.endpoints[n.S], how == "it is frozen"
			if frozen {
				v.follows(n.S).BlockTime = 12 * time.Second
			}
			path := filepath.Join(t.TempDir(), "backup")
			v.start().saveBackup(path)
			a1, old := n.A.Add(hello), n.S.Add()
			batch := n.S.Add(post(a1))
			n.S.Finalize(batch)
			v.shows("finalized", a1)
			v.stop()
			stop := n.S.KeepFilling(t)
			v.restoreFrom(path)
			stop()

			if how == "it refused to say" {
				settlement.Tamper(chaintest.Calls("finalized"), refuse)
			} else {
				settlement.Lag(old)
				settlement.CallFinal(old.Parent)
			}
			v.start()
			time.Sleep(2 * time.Second)
			heal := func() { settlement.Heal(); settlement.CallFinal(nil); settlement.Lag(nil) } // It is the move that vouches for its tag.
			if !frozen {
				heal()
				time.Sleep(3 * time.Second)
				settlement.Hold(chaintest.Calls(batch.Hash.Hex())) // Some blocks always take time to read.
			}
			defer time.AfterFunc(3*time.Second, heal).Stop()
			n.S.KeepFilling(t)
			v.confirm()
			v.neverShowsLess(a1)
		})
	}
}

// A's node is slow to come back after the disaster. No operator decrees anything.
func TestRestore_AnAutomaticAbandonAfterARestoreUndoesNothingThatWasFinalized(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.AbandonAfter = 5 * time.Second
	restore := v.start().backUp()
	a1, b1 := n.pair()
	n.S.Finalize(n.S.Add(post(a1), post(b1)))
	v.shows("finalized", a1, b1)

	restore()
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.confirm()
	for began := time.Now(); time.Since(began) < 12*time.Second; time.Sleep(lookPace) {
		if v.standing(b1) == "invalid" {
			gate, _ := v.client.Gate(t.Context(), n.B.ID)
			t.Fatalf("%v was finalized, and is now invalid for ever; B owes %+v", b1, gate.Rebuild)
		}
	}
	v.endpoints[n.A].Heal()
	v.neverShowsLess(a1, b1)
}

// B's node froze on the block that fell, and has stood still for far more than four block times.
func TestRestoreVoidsNothingOnTheWordOfAFrozenNode(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	path := filepath.Join(t.TempDir(), "backup")
	v.start().saveBackup(path)
	a1, b1 := n.pair()
	n.S.Add(post(b1))
	v.shows("cross-unsafe", b1)
	replace(a1)
	v.shows("invalid", b1)
	rebuilt := replace(b1)
	n.S.Finalize(n.S.Add(post(rebuilt)))
	v.shows("finalized", rebuilt)
	v.stop()

	v.follows(n.B).BlockTime = 250 * time.Millisecond
	v.endpoints[n.B].Lag(b1)
	v.writeConfig()
	must(t, os.RemoveAll(v.config.DataDir))
	restore := exec.Command(os.Args[0], "restore", path, "--config", v.configPath, "--yes")
	restore.Env = []string{restoreVariable + "=1"}
	if said, _ := outputOf(restore); strings.Contains(string(said), rebuilt.Hash.Hex()) {
		t.Fatalf("%v was finalized, and the restore says: %s", rebuilt, said)
	}
}

// The backup was taken while B owed a rebuild. B obeyed that one and the next, and is final far above both.
func TestRestoredClusterTellsNoChainToRebuildBelowWhatItHadFinalized(t *testing.T) {
	n, v := alone(t)
	beforeSeal := func() client.Decision { return v.client.BeforeSeal(t.Context(), client.Draft{ChainID: n.B.ID}) }
	var restore func(...*block)
	var rebuilt []*block
	for range 2 {
		source, consumer := n.pair()
		v.shows("cross-unsafe", consumer)
		replace(source)
		waitFor(t, "B to be told", func() bool { return beforeSeal().Action == client.Rebuild })
		if restore == nil {
			restore = v.backUp()
		}
		rebuilt = append(rebuilt, replace(consumer))
		v.owes(n.B, "nothing")
	}
	n.S.Finalize(n.S.Add(post(rebuilt...)))
	v.shows("finalized", rebuilt...)

	restore()
	if d := beforeSeal(); d.Action == client.Rebuild {
		t.Fatalf("%v was finalized, and B is told to rebuild on %s", rebuilt[1], n.B.NameOf(d.Rebuild.RebuildOn))
	}
}

// The core has forgotten A1, and after a restore it takes a void of any block that it does not know.
func TestRestoredClusterVoidsNoBlockBelowItsFinalizedHead(t *testing.T) {
	n, v := alone(t)
	a := n.finalize(3, hello)
	v.shows("finalized", a[2])
	v.stop()
	restore := v.start().backUp()
	restore()
	v.hears(n.A)
	if notice, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: a[0].Hash, Reason: "a story"}); err == nil {
		t.Errorf("notice %d says that the finalized A1 is void", notice)
	}
}

// The backup is from before the abandon. "Begin again any halt or abandon that was lost", says the guide, and `abandon_after` needs no telling.
func TestRestore_AnAbandonAfterARestoreMakesNoFinalizedBlockInvalid(t *testing.T) {
	for _, backupWhen := range []string{"empty", "cross-safe"} {
		for by, abandonAfter := range map[string]time.Duration{"the operator": 0, "abandon_after": 5 * time.Second} {
			t.Run(backupWhen+", by "+by, func(t *testing.T) {
				v, b1 := withDeadSource(t, backupWhen, abandonAfter)
				restored := v.status().Notice
				waitFor(t, "the abandon", func() bool { return abandonAfter == 0 && v.abandon(v.A) == nil || v.status().Notice > restored })
				for until := time.Now().Add(3 * time.Second); time.Now().Before(until); time.Sleep(lookPace) {
					if v.standing(b1) == "invalid" {
						gate, _ := v.client.Gate(t.Context(), v.B.ID)
						t.Fatalf("B1 was finalized, and is now invalid; B is told to rebuild: %+v", gate.Rebuild)
					}
				}
			})
		}
	}
}

// A has done nothing wrong, and was never abandoned. Its node is only out of reach for a while after the restore.
func TestRestore_AnOutageOfASourceAfterARestoreMakesNoFinalizedBlockInvalid(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.AbandonAfter = 5 * time.Second
	a1, b1 := n.pair()
	restore := v.start().backUp()
	n.S.Finalize(n.S.Add(post(a1), post(b1)))
	v.shows("finalized", a1, b1)

	restore()
	restored := v.status().Notice
	v.endpoints[n.A].Tamper(chaintest.Everything, func(string) string { return "" })
	v.confirm()
	for until := time.Now().Add(15 * time.Second); time.Now().Before(until) && v.status().Notice == restored; {
		time.Sleep(lookPace)
	}
	time.Sleep(time.Second)
	v.endpoints[n.A].Heal()
	v.shows("finalized", a1, b1)
}

// The backup holds the abandon, and all that is needed to finalize B1.
func TestRestoreFinalizesAgainTheConsumerOfAChainThatHasDied(t *testing.T) {
	v, b1 := withDeadSource(t, "abandoned", 0)
	v.reachesIn(20*time.Second, "finalized", b1)
	v.reachesIn(20*time.Second, "cross-unsafe", v.B.Add(hello))
}
