package stories

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// An ordinary cascade invalidates B1, which was already posted. Everyone obeys, and all is
// finalized. The cluster then replays that from an earlier backup, and must come to the same end.
func TestRestore_AReplayFromABackupFinalizesTheSameBlocks(t *testing.T) {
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
			v.hasRead(n.S.Head())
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
func TestRestoreVoidsABlockWhoseBatchWasFinalBeforeTheBackup(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	n.S.Add(post(b1))
	finalized := n.S.Add()
	n.S.Finalize(finalized)
	v.shows("cross-unsafe", b1)
	v.hasFinalized(finalized)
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

// A's rollback comes while the cluster is down, and the log does not reappear.
func TestRestore_AConsumerInTheBackupFallsWithASourceThatWasRolledBackSince(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.backUp()()
	replace(a1)
	v.confirm()
	v.shows("invalid", b1)
}

// A's rollback comes while the cluster is down, and the same log reappears. B1 had been reported cross-unsafe, so it is to fall all the same.
func TestRestore_AConsumerInTheBackupFallsThoughItsLogHasReappeared(t *testing.T) {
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
func TestRestoreDoesNotUndoWhatConsumedFromAChainAddedSince(t *testing.T) {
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
			v.hasRead(n.S.Head())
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
