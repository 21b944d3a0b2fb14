package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/s3test"
)

// A has one whole segment, and ten blocks more. It dies, the store stays up, and then the only disk is lost.
func TestArchive_ADeadChainsLastBlocksOutlastEveryDisk(t *testing.T) {
	n, v, past, backup := archivedAfterABackup(t)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.start().hasNotLost(past[260].Message(0))
	v.abandonsDead(n.A)
	time.Sleep(20 * time.Second) // That is the archive's chance.
	v.restoreAndRetireA(backup, latestCopy)
	v.hasNotLost(past[7].Message(0))
	t.Log("the last segment is asked for")
	v.hasNotLost(past[260].Message(0))
}

func TestArchive_OnlyADeadChainsLastBlocksAreArchivedSingly(t *testing.T) {
	n, store := newNetwork(t), s3test.Start(t)
	past := grow(n.A, 256+10)
	n.B.Move(n.B.Head().ChildAt(n.A.Head().Time))
	v := n.configure("validator-0")
	v.config.Archive = &store.Archive
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.start().hasFilled()
	v.hasNotLost(past[len(past)-1].Message(0))
	time.Sleep(20 * time.Second) // That is the archive's chance.
	if singles := store.Singles(); len(singles) > 0 {
		t.Fatalf("every chain is alive, and the archive has %v", singles)
	}
	v.abandonsDead(n.A)
	time.Sleep(20 * time.Second)
	tail := int(n.A.Head().Number) - 255
	waitFor(t, "A's last blocks to be archived", func() bool { return len(store.Singles()) >= tail })
	if singles := store.Singles(); len(singles) != tail {
		t.Fatalf("A has %d blocks above its whole segment, and the archive has %v", tail, singles)
	}
}
