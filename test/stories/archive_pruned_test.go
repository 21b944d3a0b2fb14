package stories

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestArchive_ANewDiskCopiesLogsThatTheNodesHavePruned(t *testing.T) {
	n := newNetwork(t)
	v := n.found(1)[0].start()
	a := n.finalize(1500, hello)
	v.shows("finalized", a[len(a)-1])
	reader := n.configure("reader")
	v.endpoints[n.A].Tamper(chaintest.Receipts, notFound)
	reader.endpoints[n.A].Tamper(chaintest.Receipts, notFound)
	reader.start()
	v.kill()
	must(t, os.RemoveAll(filepath.Join(v.config.DataDir, "index")))
	v.start()
	reader.says(a[0].Message(0), "valid finalized")
}

// One voter has a new disk, and is still filling it. A's nodes have pruned their receipts.
func TestArchive_AVoterIsNotRemovedUntilTheOthersHoldTheirShares(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(2)
	stays, goes := voters[0], voters[1]
	start(stays, goes)
	a := n.finalize(3, hello)
	goes.says(a[0].Message(0), "valid finalized")
	goes.hasFilled()
	stays.hasFilled()
	stays.stop()
	for _, v := range voters {
		v.endpoints[n.A].Tamper(chaintest.Receipts, notFound)
	}
	makeRoom := stays.hasNoRoomFor(n.A)
	stays.launch()
	stays.shows("cross-unsafe", n.C.Add(hello))
	remove := func() error { return stays.admin.Call(t.Context(), nil, "admin_removeMember", goes.config.Name) }
	waitFor(t, "a refusal", func() bool {
		err := remove()
		if err == nil {
			t.Fatal("the voter with the only copies was removed")
		}
		return strings.Contains(err.Error(), "may have the last copy")
	})
	makeRoom()
	succeeds(t, "the removal", remove)
	goes.stop()
	stays.stop()
	stays.config.Voters = stays.config.Voters[:1]
	stays.launch()
	stays.says(a[0].Message(0), "valid finalized")
}

// hasNoRoomFor deletes a stopped validator's logs of a chain, and puts a file in the place of their folder.
func (v *node) hasNoRoomFor(chain *chaintest.Chain) (makeRoom func()) {
	folders, _ := filepath.Glob(filepath.Join(v.config.DataDir, "index", "format-*"))
	folder := filepath.Join(folders[0], chain.ID.String())
	must(v.t, os.RemoveAll(folder))
	must(v.t, os.WriteFile(folder, nil, 0o600))
	return func() { must(v.t, os.Remove(folder)) }
}

// The new chain's older receipts are not to be had, and a voter is down.
func TestArchive_AnAddedChainMakesNoValidatorUnready(t *testing.T) {
	_, voters := threeVoters(t)
	voters[2].kill()
	d := chaintest.New("D", 4, genesisTime-100)
	d.Add(hello)
	anchor, through := d.Add(hello), d.Serve(t)
	through.Tamper(chaintest.Receipts, notFound)
	request := api.ChainRequest{
		ChainID: d.ID, Endpoints: []string{through.URL}, Anchor: anchor.Block, AnchorTimestamp: hexutil.Uint64(anchor.Time),
	}
	voters[0].status()
	must(t, voters[0].admin.Call(t.Context(), nil, "admin_addChain", request))
	waitFor(t, "the new chain to be followed", func() bool {
		node, err := voters[0].client.Node(t.Context())
		if strings.Contains(node.Problem, "copying") {
			t.Fatalf("it is not ready: %s", node.Problem)
		}
		return err == nil && node.Ready && len(node.History) == 4
	})
}
