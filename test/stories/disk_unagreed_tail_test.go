package stories

import (
	"testing"

	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/known"
)

// returnsWithAnUnagreedHalt has a voter's log end in a halt that no other has, and that is some terms beyond the rest.
// The others elect a leader, stop, and skip that voter, which then returns.
func returnsWithAnUnagreedHalt(t *testing.T, termsBeyond uint64) {
	voters := newNetwork(t).found(3)
	startArchived(voters...)
	skipped, others := voters[2], voters[:2]
	skipped.resume(skipped.halt("a drill"))
	skipped.stop()
	skipped.editLog(func(log *protocol.Log) {
		end, halt := log.Last(), &safety.Halt{Key: "unagreed", Act: quorum.Act("a story", "its reply was lost"), After: 1}
		end.Term += termsBeyond
		log.Entries = append(log.Entries, protocol.NewLog(end, protocol.Membership{}, nil, [][]byte{safety.Encode(halt)}).Entries...)
	})
	for _, v := range others { // One of them is the leader.
		v.stop()
		v.start().resume(v.halt("at " + v.config.Name))
	}
	stopAll(others...)
	startSkipping(skipped, others...)
	cursor := others[0].status().Notice

	skipped.start()
	waitFor(t, "its old log to be reviewed", func() bool {
		return len(skipped.displacedLogs()) == 0 || len(skipped.status().Halts) > 0
	})
	if status := skipped.status(); len(status.Halts) > 0 || status.Notice != cursor {
		t.Errorf("nothing was lost, yet the halts are %v, and the latest notice is %d", status.Halts, status.Notice)
	}
}

func TestDisk_ASkippedVoterHaltsNothingForATailThatALaterLeaderHadReplaced(t *testing.T) {
	returnsWithAnUnagreedHalt(t, 0)
}

// The others' logs would be the same if they had acknowledged that halt, and had then gone back to old disks.
func TestDisk_ASkippedVoterHaltsNothingForAnUnagreedTailOfTheLastTerm(t *testing.T) {
	if known.Bug(t, "unagreed-tail", `nothing was lost, yet the halts are`) {
		return
	}
	returnsWithAnUnagreedHalt(t, 100)
}
