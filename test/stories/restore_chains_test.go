package stories

import (
	"encoding/json"
	"errors"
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

// Until its chains are confirmed, a restored cluster does not know which chains there are.
func TestRestoredClusterCallsNoLogOfAChainAddedSinceTheBackupInvalid(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	added := *v.follows(n.C)
	v.config.Network.Chains = v.config.Network.Chains[:2]
	restore := v.start().backUp()
	must(t, v.admin.Call(t.Context(), nil, "admin_addChain", api.ChainRequest{
		ChainID: n.C.ID, Endpoints: []string{added.RPC}, Anchor: n.C.Head().Block, AnchorTimestamp: hexutil.Uint64(genesisTime),
	}))
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	n.S.Finalize(n.S.Add(post(a1), post(c1)))
	toC := checkOf(a1.Message(0), api.LocalUnsafe)
	toC.Executing.ChainID = n.C.ID
	v.shows("finalized", a1, c1)
	v.says(c1.Message(0), "valid finalized")
	v.answers(toC, "valid finalized")

	restore()
	if !v.status().AwaitsConfirmation {
		t.Fatal("the cluster does not wait for its chains to be confirmed")
	}
	for what, check := range map[string]api.Check{"from C": checkOf(c1.Message(0), api.LocalUnsafe), "to C": toC} {
		if got := v.ask(check); !strings.HasPrefix(got, "retry") {
			t.Errorf("a finalized message %s is %s", what, got)
		}
	}
	for _, method := range []string{"supervisor_localUnsafe", "supervisor_localSafe", "supervisor_crossSafe", "supervisor_finalized"} {
		if err := v.client.Call(t.Context(), nil, method, n.C.ID); !isRetry(err) {
			t.Errorf("%s of C gives %v", method, err)
		}
	}
}

// A is abandoned in the backup, and came back. Its node is down again across the restore, which is no cause to undo its consumer.
func TestRestoreDoesNotUpholdTheAbandonOfAChainThatCameBack(t *testing.T) {
	n, v := alone(t)
	v.abandonsDead(n.A, v)
	restore := v.backUp()
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", n.A.Add(hello))
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	v.endpoints[n.A].Tamper(chaintest.Everything, func(string) string { return "" })
	restore()
	v.status()
	if err := v.admin.ConfirmChains(t.Context(), votersStopped); err == nil || !strings.Contains(err.Error(), "belay chains readmit") {
		t.Fatalf("confirming the chains with A abandoned gives %v", err)
	}
	must(t, v.admin.ReadmitChain(t.Context(), api.ReadmitRequest{ChainID: n.A.ID}))
	must(t, v.admin.ConfirmChains(t.Context(), votersStopped))
	v.shows("needs source A2", b1)
	v.endpoints[n.A].Heal()
	v.seesMove(n.A)
	v.shows("cross-unsafe", b1)
}

// A was added after the backup, and its node is dead. Without A the restored cluster would make B1 invalid, so the restore must add it unasked.
func TestRestoreAddsAChainThatItIsToldToSkip(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	all, backup := v.config.Network.Chains, filepath.Join(t.TempDir(), "backup")
	v.config.Network.Chains = all[1:]
	a1 := n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(a1)))
	v.start()
	v.hasFinalized(n.S.Head())
	v.saveBackup(backup)
	anchor := n.anchors[n.A]
	must(t, v.admin.Call(t.Context(), nil, "admin_addChain", api.ChainRequest{
		ChainID: n.A.ID, Endpoints: []string{all[0].RPC}, Anchor: anchor.Block, AnchorTimestamp: hexutil.Uint64(anchor.Time),
	}))
	b1 := n.B.Add(consume(a1.Message(0)))
	n.S.Finalize(n.S.Add(post(b1)))

	v.config.Network.Chains = all
	v.writeConfig()
	v.restoreWithoutA(backup)
	v.endpoints[n.A].Heal()
	v.shows("finalized", a1, b1)
}

// The backup holds a block of A as rolled back by an abandon. It has since returned, and B has consumed it.
func TestRestore_ANodeThatIsBrieflyBehindAfterARestoreDoesNotBearOutAnEndedAbandon(t *testing.T) {
	n, voters := threeVoters(t)
	v, backup := voters[0], filepath.Join(t.TempDir(), "backup")
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	readmit := func() {
		must(t, v.admin.Call(t.Context(), nil, "admin_readmitChain", api.ReadmitRequest{ChainID: n.A.ID}))
	}
	n.A.Add(hello)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "no receipts", Force: true})
	must(t, err)
	v.saveBackup(backup)
	readmit()
	n.A.Add(hello)
	b1 := n.B.Move(n.B.Head().ChildAt(a1.Time, consume(a1.Message(0))))
	v.shows("cross-unsafe", a1, b1)
	defer n.keepProducing(n.A, 500*time.Millisecond)()
	defer n.keepProducing(n.B, 500*time.Millisecond)()

	for _, one := range voters {
		one.stop()
	}
	v.restoreFrom(backup)
	startGivingUpLaterLogs(voters...)
	v.status()
	readmit()
	for _, one := range voters {
		one.endpoints[n.A].LagFor(4*time.Second, a1.Parent)
	}
	time.Sleep(750 * time.Millisecond)
	v.confirm()
	v.outlasts(3*time.Second, b1)
	v.shows("cross-unsafe", a1, b1)
}

func TestRestore_AVoterThatWasDownWhenAChainWasAddedLearnsOfItFromItsPeers(t *testing.T) {
	n, voters := threeVoters(t)
	v, d, backup := voters[0], chaintest.New("D", 4, genesisTime-1), filepath.Join(t.TempDir(), "backup")
	through := d.Serve(t)
	v.saveBackup(backup)
	v.stop()
	waitFor(t, "the chain to be added", func() bool { return voters[1].addChain(d, through) == nil || len(voters[1].status().Chains) == 4 })
	voters[1].shows("cross-unsafe", n.B.Add(hello))
	voters[1].stop()
	voters[2].stop()
	v.restoreFrom(backup)
	startGivingUpLaterLogs(voters...)

	waitFor(t, "the restored cluster", func() bool { return v.status().AwaitsConfirmation })
	waitFor(t, "the confirmation to be refused", func() bool {
		err := v.admin.ConfirmChains(t.Context(), votersStopped)
		if err == nil {
			t.Fatal("the chains were confirmed without D")
		}
		return strings.Contains(err.Error(), "knows of chain 4, which the backup lacks")
	})
	// It takes the chain with the anchor that the others know, and no other.
	anchor := d.Head()
	d.Add(hello)
	if err := v.addChain(d, through); err == nil || !strings.Contains(err.Error(), "before the restore its anchor was block 0") {
		t.Fatalf("with another anchor, adding the chain gave %v", err)
	}
	d.Move(anchor)
	must(t, v.addChain(d, through))
	v.confirm()
}

// withAnOldAnchor returns three stopped voters that had added D at its block 1, and a backup from before that. The first voter's note
// gives block 0, as if its machine had gone back to a time before D was given up in an earlier restore, and added anew.
func withAnOldAnchor(t *testing.T) (voters []*node, d *chain, through *chaintest.Endpoint, backup string) {
	_, voters = threeVoters(t)
	d, backup = chaintest.New("D", 4, genesisTime-5), filepath.Join(t.TempDir(), "backup")
	v, first := voters[0], d.Head()
	through = d.Serve(t)
	v.saveBackup(backup)
	d.Add(hello)
	waitFor(t, "the chain to be added", func() bool { return v.addChain(d, through) == nil || len(v.status().Chains) == 4 })
	for _, v := range voters {
		waitFor(t, "its note", func() bool { _, err := os.Stat(v.configPath + ".memory.chains"); return err == nil })
	}
	for _, v := range voters {
		v.stop()
	}
	v.editNote(func(note map[string]any) {
		note["chains"] = []api.AnchoredChain{{ChainID: d.ID, Anchor: first.Block, AnchorTimestamp: hexutil.Uint64(first.Time)}}
	})
	return voters, d, through, backup
}

func (v *node) editNote(edit func(note map[string]any)) {
	path, note := v.configPath+".memory.chains", map[string]any{}
	text, err := os.ReadFile(path)
	must(v.t, errors.Join(err, json.Unmarshal(text, &note)))
	edit(note)
	text, err = json.Marshal(note)
	must(v.t, errors.Join(err, os.WriteFile(path, text, 0o600)))
}

// refusesTwoAnchors repeats a call until it is refused for that.
func refusesTwoAnchors(t *testing.T, what string, call func() error) {
	t.Helper()
	waitFor(t, what+" to be refused", func() bool {
		err := call()
		if err == nil {
			t.Fatalf("%s went by the old anchor", what)
		}
		return strings.Contains(err.Error(), "chain 4 has had two anchors")
	})
}

func TestRestore_AChainWithTwoAnchorsInTheNotesIsAddedWithNeitherUntilTheOperatorChooses(t *testing.T) {
	voters, d, through, backup := withAnOldAnchor(t)
	v, last := voters[0], d.Head()
	v.forgetsSettings()
	v.restoreFrom(backup)
	startGivingUpLaterLogs(voters...)
	d.Move(last.Parent)
	refusesTwoAnchors(t, "adding the chain", func() error { return v.addChain(d, through) })
	v.editNote(func(note map[string]any) { delete(note, "chains") })
	d.Move(last)
	waitFor(t, "the chain to be added", func() bool { return v.addChain(d, through) == nil || len(v.status().Chains) == 4 })
	v.confirm()
}

// The voter's configuration is as old as its note, so the restore itself adds the chain.
func TestRestoreThatTookAnOldAnchorIsNotConfirmed(t *testing.T) {
	voters, d, through, backup := withAnOldAnchor(t)
	v, first := voters[0], d.Head().Parent
	v.config.Network.Chains = append(v.config.Network.Chains, config.Chain{
		ID: d.ID, RPC: through.URL, Anchor: config.Anchor{Number: first.Number, Hash: first.Hash, Timestamp: first.Time},
	})
	v.restoreFrom(backup)
	startGivingUpLaterLogs(voters...)
	refusesTwoAnchors(t, "the confirmation", func() error { return v.admin.ConfirmChains(t.Context(), votersStopped) })
	for _, other := range voters[1:] {
		other.editNote(func(note map[string]any) { delete(note, "chains") })
	}
	v.confirm()
	for _, other := range voters[1:] {
		waitFor(t, "the note to be written again", func() bool {
			note, _ := os.ReadFile(other.configPath + ".memory.chains")
			return strings.Contains(string(note), first.Hash.Hex())
		})
	}
}

// The restoring voter knows no nodes of the chain.
func TestRestore_AValidatorWhoseFileNamesAChainThatTheBackupLacksStarts(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	all, backup := v.config.Network.Chains, filepath.Join(t.TempDir(), "backup")
	v.config.Network.Chains = all[:2]
	v.start().saveBackup(backup)
	must(t, v.addChain(n.C, v.endpoints[n.C]))
	v.stop()
	v.forgetsSettings()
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
	n.C.KeepFilling(t)
	v.shows("cross-unsafe", n.C.Add(hello))
}
