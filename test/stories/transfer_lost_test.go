package stories

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

func TestTransfer_UndoneTransactionsOutlastARestore(t *testing.T) {
	n, v := alone(t)
	source, backup := n.A.Add(hello), filepath.Join(t.TempDir(), "backup")
	v.shows("cross-unsafe", source)
	saved([]*node{v}, source)
	drop(source)
	v.shows("rolled-back", source)
	v.followsTransaction(source, "rolled-back; sent rolled-back by 1")
	v.saveBackup(backup)
	v.stop()
	v.restoreFrom(backup)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.start().confirm()
	v.undid(1, "A1")
}

func TestTransfer_ALargeBlocksTransactionsOutlastTheDiskOfItsReader(t *testing.T) {
	if known.Bug(t, "undone-hashes-lost", `notice 1 undid \(1 unavailable\)`) {
		return
	}
	n, voters := threeVoters(t)
	large := n.A.Add(slices.Repeat([]chaintest.Log{hello}, 2100)...)
	voters[0].shows("cross-unsafe", large)
	saved(voters, large)
	lost := voters[slices.IndexFunc(voters, func(v *node) bool { return v.hasSaved(large) })]
	passesUnstalled(t, time.Second) // for a peer to copy it
	lost.stop()
	must(t, os.RemoveAll(lost.config.TransfersDir()))
	drop(large)
	lost.start().shows("rolled-back", large)
	lost.undid(1, "A1")
}
