package protocol_test

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// The restored voter first hears the cluster while its review is under way. The cluster then acknowledges more.
func TestAReviewFromBeforeTheLeaderWasHeardStopsNoCluster(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 3, 0)
	leader, rest := w.leader()
	restored, follower := rest[0], rest[1]
	backup := restored.backUp()
	kill(restored)
	restored.disk.log, restored.disk.state = protocol.Restored(
		backup.membership, backup.membership.Memory(), 77, 1<<50, backup.checkpoint, nil)
	w.cutBetween(restored, leader)
	w.cutBetween(restored, follower)
	restored.reviewTime = 500 * ms
	start(restored)
	w.run(200 * ms)
	clear(w.cut)
	w.run(time.Second)

	w.result(leader.append("a halt"))
	restored.verdict = protocol.Verdict{Obstacle: "the others hold a halt"}
	leader.pause(2 * time.Second)
	w.run(3 * time.Second)
	w.awaitServing(leader, follower)
	w.result(follower.append("another"))
}
