package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

// A has one whole segment, and ten blocks more. It dies, the store stays up, and then the only disk is lost.
func TestArchive_ADeadChainsLastBlocksOutlastEveryDisk(t *testing.T) {
	if known.Bug(t, "dead-tail", `the last segment is asked for\s+\S+ a finalized log is lost, and gets retry not-indexed`) {
		return
	}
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
