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

// The backup holds a block of A as rolled back by an abandon. It has since returned, and B has consumed it.
func TestANodeThatIsBrieflyBehindAfterARestoreDoesNotBearOutAnEndedAbandon(t *testing.T) {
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
	start(voters...)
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

func TestAVoterThatWasDownWhenAChainWasAddedLearnsOfItFromItsPeers(t *testing.T) {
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
	start(voters...)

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

func TestAChainWithTwoAnchorsInTheNotesIsAddedWithNeitherUntilTheOperatorChooses(t *testing.T) {
	voters, d, through, backup := withAnOldAnchor(t)
	v, last := voters[0], d.Head()
	v.restoreFrom(backup)
	start(voters...)
	d.Move(last.Parent)
	refusesTwoAnchors(t, "adding the chain", func() error { return v.addChain(d, through) })
	v.editNote(func(note map[string]any) { delete(note, "chains") })
	d.Move(last)
	waitFor(t, "the chain to be added", func() bool { return v.addChain(d, through) == nil || len(v.status().Chains) == 4 })
	v.confirm()
}

// The voter's configuration is as old as its note, so the restore itself adds the chain.
func TestARestoreThatTookAnOldAnchorIsNotConfirmed(t *testing.T) {
	voters, d, through, backup := withAnOldAnchor(t)
	v, first := voters[0], d.Head().Parent
	v.config.Network.Chains = append(v.config.Network.Chains, config.Chain{
		ID: d.ID, RPC: through.URL, Anchor: config.Anchor{Number: first.Number, Hash: first.Hash, Timestamp: first.Time},
	})
	v.restoreFrom(backup)
	start(voters...)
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
