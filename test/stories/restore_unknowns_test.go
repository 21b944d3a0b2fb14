package stories

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestRestoreRefusesBesideAServingClusterAtOtherAddressesUnlessItIsADrill(t *testing.T) {
	n, old := alone(t)
	v, backup := n.elsewhere(), filepath.Join(t.TempDir(), "backup")
	old.saveBackup(backup)
	if said, err := v.tryRestore(backup, "none"); err == nil || !strings.Contains(said, "the cluster is serving") {
		t.Fatalf("the restore ends with %v, having said: %s", err, said)
	}
	v.takeOver(backup, drillVariable+"=1")
}

func TestRestore_ADrillBesideAServingClusterMustListEveryVoterAtANewAddress(t *testing.T) {
	n, voters := threeVoters(t)
	v, backup := n.elsewhere(), filepath.Join(t.TempDir(), "backup")
	voters[0].saveBackup(backup)
	if said, err := v.tryRestore(backup, "none", drillVariable+"=1"); err == nil || !strings.Contains(said, "the cluster is serving") {
		t.Fatalf("with one voter of three, the drill ends with %v, having said: %s", err, said)
	}
	v.config.Voters = []config.Voter{{Name: v.config.Name, Peer: v.config.Listen.Peer}}
	for _, old := range voters[1:] {
		v.config.Voters = append(v.config.Voters, config.Voter{Name: old.config.Name, Peer: n.elsewhere().config.Listen.Peer})
	}
	v.takeOver(backup, drillVariable+"=1")
}

func TestRestore_ALostChainComesBackOnlyAsItWas(t *testing.T) {
	_, v := alone(t)
	restore, d := v.backUpWithoutLaterNodes(), chaintest.New("D", 4, genesisTime)
	rollupNodes := map[bool][]string{true: {d.ServeRollupNode(t, v.S).URL}}
	add := func(derived bool, activation uint64) error {
		return v.admin.Call(t.Context(), nil, "admin_addChain", api.ChainRequest{
			ChainID: d.ID, Endpoints: []string{d.Serve(t).URL}, Anchor: d.Head().Block, AnchorTimestamp: hexutil.Uint64(genesisTime),
			Derived: derived, RollupNodes: rollupNodes[derived], Activation: hexutil.Uint64(activation),
		})
	}
	activation := genesisTime + 5
	must(t, add(false, activation))
	restore()
	for _, err := range []error{add(true, activation), add(false, 0), add(false, activation+1)} {
		if !strings.Contains(fmt.Sprint(err), fmt.Sprint("it was not derived, with the activation ", activation)) {
			t.Fatalf("adding the chain on other terms gives %v", err)
		}
	}
	must(t, add(false, activation))
	v.confirm()
}

// D was added before its fork had a date.
func TestRestore_ALostDerivedChainComesBackWithItsNodesActivation(t *testing.T) {
	_, v := alone(t)
	restore, d := v.backUpWithoutLaterNodes(), chaintest.New("D", 4, genesisTime)
	op := d.ServeRollupNode(t, v.S)
	request := api.ChainRequest{
		ChainID: d.ID, Endpoints: []string{d.Serve(t).URL}, Anchor: d.Head().Block,
		AnchorTimestamp: hexutil.Uint64(d.Head().Time), Derived: true, RollupNodes: []string{op.URL}, Activation: config.Undated,
	}
	add := func() error { return v.admin.Call(t.Context(), nil, "admin_addChain", request) }
	if err := add(); !strings.Contains(fmt.Sprint(err), "given as undated, but its rollup nodes have 0") {
		t.Fatalf("adding the chain with another activation than its nodes' gives %v", err)
	}
	op.ScheduleForks(nil)
	must(t, add())

	restore()
	request.Derived, request.RollupNodes = false, nil
	if err := add(); !strings.Contains(fmt.Sprint(err), "it was derived") {
		t.Fatalf("adding the chain on other terms gives %v", err)
	}
	op.ScheduleForks(map[string]uint64{"lagoon_time": d.Head().Time + 5})
	request.Derived, request.RollupNodes, request.Activation = true, []string{op.URL}, hexutil.Uint64(d.Head().Time+5)
	must(t, add())
	v.confirm()
}

func TestRestore_NoFinalizedBlockIsVoidedWhileItsNodesCannotShowIt(t *testing.T) {
	eachCase(t, []string{"down", "behind"}, func(t *testing.T, how string) {
		n, v := alone(t)
		final := n.finalize(2, hello)
		open := n.A.Add(hello)
		v.shows("finalized", final...)
		v.shows("cross-unsafe", open)
		v.backUp()()
		v.stop()
		if how == "down" {
			refusesAll(v.endpoints[n.A])
		} else {
			v.follows(n.A).RPC = chaintest.New("A", 1, genesisTime).Serve(t).URL
		}
		v.start().status()
		void := func(b *block) error {
			_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: b.Hash, Reason: "a story"})
			return err
		}
		wantCode(t, void(final[0]), api.CodeRetry)
		must(t, void(open))
	})
}

// The node has the saved log's finalized head, and has yet to catch up with the block that was finalized next.
func TestRestore_NoBlockIsVoidedBecauseANodeThatIsBehindLacksIt(t *testing.T) {
	n, v := alone(t)
	restore := v.backUp()
	final := n.finalize(1, hello)[0]
	v.shows("finalized", final)
	restore()
	v.stop()
	v.follows(n.A).RPC = chaintest.New("A", 1, genesisTime).Serve(t).URL
	v.start().status()
	_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: final.Hash, Reason: "a story"})
	wantCode(t, err, api.CodeRetry)
}

// Every index is lost too, so only the chain's node knows of the finality.
func TestRestore_NoBlockThatItsNodesShowAsFinalizedIsVoidedBeforeTheConfirmation(t *testing.T) {
	n, v := alone(t)
	saved := n.A.Add(hello)
	v.shows("cross-unsafe", saved)
	restore := v.backUp()
	later := n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(saved, later)))
	v.shows("finalized", saved, later)
	n.A.Finalize(later)
	open := n.A.Add(hello)
	v.stop()
	must(t, os.RemoveAll(v.config.IndexDir()))
	restore()
	v.status()
	void := func(b *block) error {
		_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: b.Hash, Reason: "a story"})
		return err
	}
	for _, b := range []*block{saved, later} {
		waitFor(t, "the void to be refused", func() bool {
			err := void(b)
			if err == nil {
				t.Fatalf("%v was finalized, and is voided", b)
			}
			return strings.Contains(err.Error(), "as finalized, as the lost log may have")
		})
	}
	waitFor(t, "the void of a block above those", func() bool { return void(open) == nil })
}

// Derived A waits for finality. B has caught up, and consumes nothing. A cross-safe block of A is then voided.
func TestRestore_AChainThatHasCaughtUpShowsNoLowerHeadWithoutANotice(t *testing.T) {
	n, v, _ := withOpNode(t, chainA)
	n.ticks(n.S)
	a1 := n.A.Add(hello)
	n.derive(a1)
	v.shows("cross-safe", a1)
	v.backUp()()
	v.confirm()
	b1 := n.B.Add(hello)
	head := func() *api.Block { return v.status().Chains[1].Heads.CrossUnsafe }
	showsB1 := func() bool { shown := head(); return shown != nil && *shown == b1.Block }
	waitFor(t, "B's head", showsB1)

	v.endpoints[n.B].Hold(chaintest.Receipts)
	_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: a1.Hash, Reason: "a story"})
	must(t, err)
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(lookPace) {
		if shown := head(); shown != nil && *shown != b1.Block {
			t.Fatalf("B's cross-unsafe head has fallen to %v", shown)
		}
		if report, err := v.client.BlockByHash(t.Context(), n.B.ID, b1.Hash); err == nil && report.Level < api.CrossUnsafe {
			t.Fatalf("B1 has fallen to %v", report.Level)
		}
	}
	v.endpoints[n.B].Heal()
	waitFor(t, "B's head again", showsB1)
}
