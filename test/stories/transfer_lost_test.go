package stories

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/s3test"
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

func TestTransfer_PeersCopyTheUndoneTransactionsOfARestore(t *testing.T) {
	n := newNetwork(t)
	v := n.found(1)[0].start()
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
	reader := n.configure("reader-0").start()
	saved([]*node{reader}, source)
	reader.undid(1, "A1")
	reader.followsTransaction(source, "rolled-back; sent rolled-back by 1")
}

func TestTransfer_ALargeBlocksTransactionsOutlastTheDiskOfItsReader(t *testing.T) {
	n := newNetwork(t)
	v := n.found(1)[0].start()
	large := n.A.Add(slices.Repeat([]chaintest.Log{hello}, 2100)...)
	v.shows("cross-unsafe", large)
	saved([]*node{v}, large)
	saved([]*node{n.configure("reader-0").start()}, large) // It comes too late to read the block itself.
	v.stop()
	must(t, os.RemoveAll(v.config.TransfersDir()))
	drop(large)
	v.start().shows("rolled-back", large)
	v.undid(1, "A1")
}

// The block stands when the backup is taken.
func TestTransfer_TransactionsThatAreUndoneAfterABackupOutlastARestore(t *testing.T) {
	n, v := alone(t)
	source, backup := n.A.Add(hello), filepath.Join(t.TempDir(), "backup")
	v.shows("cross-unsafe", source)
	saved([]*node{v}, source)
	v.saveBackup(backup)
	v.stop()
	v.restoreFrom(backup)
	drop(source)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.start().confirm()
	v.shows("rolled-back", source)
	v.undid(uint64(v.status().Notice), "A1")
}

func TestTransfer_TransactionsOfABlockThatIsLaterThanTheBackupOutlastARestore(t *testing.T) {
	n, backup := newNetwork(t), filepath.Join(t.TempDir(), "backup")
	v := n.configure("validator-0")
	v.config.Archive = &s3test.Start(t).Archive
	v.start().saveBackup(backup)
	source := n.A.Add(hello)
	v.shows("cross-unsafe", source)
	saved([]*node{v}, source)
	v.saveBackup(backup + "-lost") // That waits until the log's copy has the block.
	v.stop()
	v.restoreFrom(backup)
	drop(source)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.start().confirm()
	v.shows("rolled-back", source)
	v.undid(uint64(v.status().Notice), "A1")
}
