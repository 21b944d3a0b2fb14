package stories

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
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
		err := v.admin.ConfirmChains(t.Context(), api.ConfirmRequest{})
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
