package stories

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/config/provision"
	"github.com/meridian-network/belay/internal/validator"
	"github.com/meridian-network/belay/test/chaintest"
)

// restoreVariable makes the test binary act as `belay restore FILE --config FILE --yes`. That needs a
// process of its own, as the children that other stories start would inherit its locks.
const restoreVariable = "BELAY_STORY_RESTORE"

func restore(backupPath, configPath string) error {
	cfg, err := config.Load(configPath)
	if err != nil {
		return err
	}
	backup, err := os.Open(backupPath)
	if err != nil {
		return err
	}
	defer backup.Close()
	approve := func(left []provision.Left) error {
		for _, l := range left {
			fmt.Println("voided", l.First.Hash)
		}
		return nil
	}
	r := validator.Restoration{Config: cfg, By: "a story", Logger: slog.Default(), Approve: approve}
	r.Takeover, r.Drill = printTakeover, os.Getenv(drillVariable) != ""
	r.Copy = os.Getenv(copyVariable)
	return r.FromBackup(context.Background(), backup)
}

// saveBackup writes a backup to a file.
func (v *node) saveBackup(path string) {
	v.status()
	backup, err := os.Create(path)
	must(v.t, err)
	must(v.t, errors.Join(v.admin.Backup(v.t.Context(), backup), backup.Close()))
}

// restoreFrom gives a stopped voter a backup in place of its disk, and demands that just these blocks are voided.
func (v *node) restoreFrom(path string, voided ...*block) {
	v.t.Helper()
	v.writeConfig()
	must(v.t, os.RemoveAll(v.config.DataDir))
	restore := exec.Command(cmp.Or(os.Getenv("BELAY_BIN"), os.Args[0]), "restore", path, "--config", v.configPath, "--yes")
	restore.Env = []string{restoreVariable + "=1"}
	said, err := restore.CombinedOutput()
	right := err == nil && strings.Count(string(said), "0x") == len(voided)
	for _, b := range voided {
		right = right && strings.Contains(string(said), b.Hash.Hex())
	}
	if !right {
		v.t.Fatalf("the restore was to void %v, and ended with %v, having said: %s", voided, err, said)
	}
}

// backUp returns a function that takes the validator back to its present state. The cluster then waits for [node.confirm].
func (v *node) backUp() func(voided ...*block) {
	path := filepath.Join(v.t.TempDir(), "backup")
	v.saveBackup(path)
	return func(voided ...*block) {
		v.t.Helper()
		v.stop()
		v.restoreFrom(path, voided...)
		v.start()
	}
}

// votersStopped confirms a restored cluster without a takeover.
var votersStopped = api.ConfirmRequest{VotersStopped: true}

func (v *node) confirm() {
	v.t.Helper()
	waitFor(v.t, "the chains to be confirmed", func() bool {
		request := votersStopped
		for _, c := range v.status().Chains {
			if c.Abandoned {
				request.StillAbandoned = append(request.StillAbandoned, c.ChainID)
			}
		}
		_ = v.admin.ConfirmChains(v.t.Context(), request)
		return !v.status().AwaitsConfirmation
	})
}

// neverShowsLess waits until blocks are the finalized heads, and demands that no lower one is shown meanwhile.
func (v *node) neverShowsLess(finalized ...*block) {
	v.t.Helper()
	waitFor(v.t, fmt.Sprint("the finalized heads ", finalized), func() bool {
		shown := 0
		for _, c := range v.status().Chains {
			for _, b := range finalized {
				if head := c.Heads.Finalized; c.ChainID != b.Chain.ID || head == nil {
					continue
				} else if shown++; *head != b.Block {
					v.t.Fatalf("%v was finalized, and now the finalized head is %s", b, b.Chain.NameOf(*head))
				}
			}
		}
		return shown == len(finalized)
	})
}

// An ordinary cascade invalidates B1, which was already posted. Everyone obeys, and all is
// finalized. The cluster then replays that from an earlier backup, and must come to the same end.
func TestAReplayFromABackupFinalizesTheSameBlocks(t *testing.T) {
	for name, how := range map[string]struct{ slow, dropped, reappears, orphansInBackup, returns bool }{
		"the nodes keep the orphans":                   {},
		"the nodes are slow to serve them":             {slow: true},
		"the nodes have dropped them":                  {dropped: true},
		"the lost log has reappeared":                  {reappears: true},
		"the backup has the orphans":                   {orphansInBackup: true},
		"the backup has them, and the log reappeared":  {orphansInBackup: true, reappears: true},
		"the backup has them, and the source returned": {orphansInBackup: true, returns: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			restore := v.backUp()
			a1, b1 := n.pair()
			n.S.Add(post(b1))
			v.shows("cross-unsafe", b1)
			waitFor(t, "the batch", func() bool { head := v.status().Settlement.Head; return head != nil && *head == n.S.Head().Block })
			if how.orphansInBackup {
				restore = v.backUp()
			}

			log := emit("other")
			if how.reappears {
				log = hello
			}
			a := []*block{n.A.Move(a1.Parent.Child(log))}
			v.shows("invalid", b1)
			if how.returns {
				a = []*block{a1, n.A.Move(a1.Child())}
			}
			rebuilt := n.B.Move(b1.Parent.Child(emit("rebuilt")))
			b2 := n.B.Add(consume(a[0].Message(0)))
			c1 := n.C.Add(consume(a[0].Message(0)))
			c2 := n.C.Add(consume(rebuilt.Message(0)))
			v.shows("cross-unsafe", a[0])
			n.S.Finalize(n.S.Add(post(a...), post(rebuilt, b2), post(c1, c2)))
			v.shows("finalized", a[0], rebuilt, b2, c2)

			if how.dropped {
				n.A.Forget(a1)
				n.B.Forget(b1)
			}
			slowly := func(reply string) string { time.Sleep(200 * time.Millisecond); return reply }
			if how.slow {
				v.endpoints[n.B].Tamper(chaintest.Calls(b1.Hash.Hex()), slowly)
			}
			if how.orphansInBackup {
				v.endpoints[n.S].Tamper(chaintest.Receipts, slowly) // C's new blocks come while the orphans are still live.
			}
			restore(b1)
			v.confirm()
			v.neverShowsLess(c2, b2, a[len(a)-1])
			v.shows("finalized", c2, b2, rebuilt, a[0])
			v.owes(n.B, "nothing")
		})
	}
}

// B1's batch is final, and in the backup it still waits for its source. A leaves that source, and returns to it.
func TestARestoreVoidsABlockWhoseBatchWasFinalBeforeTheBackup(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	n.S.Add(post(b1))
	n.S.Finalize(n.S.Add())
	v.shows("cross-unsafe", b1)
	waitFor(t, "finality", func() bool {
		final := v.status().Settlement.Finalized
		return final != nil && *final == n.S.Head().Block
	})
	restore := v.backUp()
	replace(a1)
	v.shows("invalid", b1)
	rebuilt, a2 := replace(b1), n.A.Move(a1.Child())
	v.shows("cross-unsafe", a2)
	n.S.Finalize(n.S.Add(post(a1, a2), post(rebuilt)))
	v.shows("finalized", a2, rebuilt)

	restore(b1)
	v.confirm()
	v.neverShowsLess(a2, rebuilt)
}

// The later backup knows that B1 drew on A1. The cluster from the earlier one finds the same log in A1's rival.
func TestASecondRestoreUndoesNothingThatTheFirstFinalized(t *testing.T) {
	n, v := alone(t)
	earlier := v.backUp()
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	later := v.backUp()
	earlier()
	rival := n.A.Move(a1.Parent.Child(hello))
	n.S.Finalize(n.S.Add(post(rival), post(b1)))
	v.confirm()
	v.shows("finalized", rival, b1)
	later()
	v.confirm()
	v.neverShowsLess(rival, b1)
}

// A's rollback comes while the cluster is down, and the log does not reappear.
func TestAConsumerInTheBackupFallsWithASourceThatWasRolledBackSince(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.backUp()()
	replace(a1)
	v.confirm()
	v.shows("invalid", b1)
}

// A's rollback comes while the cluster is down, and the same log reappears. B1 had been reported cross-unsafe, so it is to fall all the same.
func TestAConsumerInTheBackupFallsThoughItsLogHasReappeared(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.backUp()()
	rival := n.A.Move(a1.Parent.Child(hello))
	v.confirm()
	v.shows("cross-unsafe", rival)
	var got string
	waitFor(t, "B1 to be judged", func() bool { got = v.standing(b1); return got == "invalid" || got == "cross-unsafe" })
	if got != "invalid" {
		t.Errorf("B1 is %s, and not invalid", got)
	}
}

// The backup is older than chain C, which was added while the cluster ran.
func TestARestoreDoesNotUndoWhatConsumedFromAChainAddedSince(t *testing.T) {
	for name, configured := range map[string]bool{"the operator adds it again": false, "the configuration names it": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			all := v.config.Network.Chains
			v.config.Network.Chains = all[:2]
			c1 := n.C.Add(hello)
			n.S.Add(post(c1))
			dropped := n.S.Add()
			v.start()
			waitFor(t, "the batch", func() bool { head := v.status().Settlement.Head; return head != nil && *head == n.S.Head().Block })
			restore, anchor := v.backUp(), n.anchors[n.C]
			add := func() {
				must(t, v.admin.Call(t.Context(), nil, "admin_addChain", api.ChainRequest{
					ChainID: n.C.ID, Endpoints: []string{v.endpoints[n.C].URL}, Anchor: anchor.Block, AnchorTimestamp: hexutil.Uint64(anchor.Time),
				}))
			}
			add()
			replace(dropped) // The backup's head of settlement can no longer be searched for C's batches.
			n.S.Forget(dropped)
			b1 := n.B.Add(consume(c1.Message(0)))
			a1 := n.A.Add(consume(b1.Message(0)))
			n.S.Finalize(n.S.Add(post(b1), post(a1)))
			v.shows("finalized", c1, b1, a1)

			if configured {
				v.config.Network.Chains = all
			}
			restore()
			before := v.status().Notice
			time.Sleep(2 * time.Second) // An operator is not quicker than this.
			for _, c := range v.status().Chains {
				if c.Heads != (api.Heads{}) {
					t.Errorf("chain %v shows %+v before the chains are confirmed", c.ChainID, c.Heads)
				}
			}
			if !configured {
				add()
			}
			v.confirm()
			v.neverShowsLess(a1, b1, c1)
			if after := v.status().Notice; after != before+1 {
				t.Errorf("there were %d notices, and not only that of settlement's reorganization", after-before)
			}
		})
	}
}

func TestFollowRebuildsMissesNothingAfterARestore(t *testing.T) {
	n, v := alone(t)
	restore := v.backUp()
	var told atomic.Pointer[api.Rebuild]
	sequencer := v.withKey("")
	go func() { _ = sequencer.FollowRebuilds(t.Context(), n.B.ID, func(r api.Rebuild) { told.Store(&r) }) }()
	cascade := func() (cursor uint64) {
		source, consumer := n.pair()
		v.shows("cross-unsafe", consumer)
		replace(source)
		waitFor(t, "B to be told", func() bool { r := told.Load(); return r != nil && r.FirstReplaced == consumer.Block })
		v.shows("cross-unsafe", replace(consumer))
		return uint64(v.status().Notice)
	}
	cascade()
	cursor := cascade()

	for range 2 { // The second time, the lost notices are those that followed the first restore.
		restore()
		v.confirm()
		next := cascade()
		for _, lost := range []uint64{cursor, next + 1} {
			notices, err := v.client.Notices(t.Context(), lost)
			if refusal, _ := errors.AsType[*api.Error](err); refusal == nil || refusal.Code != api.CodeCursorTooOld {
				t.Fatalf("the latest notice is %d, and the cursor %d gives %v and %v", next, lost, notices, err)
			}
		}
		cursor = next
	}
}
