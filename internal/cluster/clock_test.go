package cluster

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog"
)

// The other voter's clock is an hour ahead. 12f1ce31 ends its reply before that.
func TestABarriersReplyGivesTheTimeUnlessItIsOfAnEarlierRelease(t *testing.T) {
	for length, ahead := range map[int]time.Duration{barrierMessageBytes: time.Hour, minBarrierMessageBytes: 0} {
		now := time.Unix(1_800_000_000, 0)
		admitted := func() raftlog.Admission { return raftlog.Admission{Generation: 1, RosterAt: 1} }
		var request, reply BarrierMessage
		own := NewBarrier("own", 0, admitted, func(_ string, m BarrierMessage) { request = m })
		other := NewBarrier("other", 0, admitted, func(_ string, m BarrierMessage) { reply = m })
		voters := []config.Voter{{Name: "own"}, {Name: "other"}}
		electorate := raftlog.Electorate{Voters: voters, Generation: 1, IDs: make([]uint64, 2)}
		own.Applied(now, &Snapshot{Index: 1, Electorate: electorate, VotersSince: 1})
		other.Receive(now.Add(time.Hour), "own", request)
		decoded, ok := decodeBarrierMessage(reply.encode()[:length])
		own.Receive(now, "other", decoded)

		if !ok || (&Question{Arrived: now}).Confirmed(own.Tally()) == nil {
			t.Errorf("a reply of %d bytes confirms no snapshot", length)
		}
		got, confirmed := own.clock.At(now).Sub(now), !own.clock.Confirmed().IsZero()
		if got != ahead || confirmed != (ahead > 0) {
			t.Errorf("after a reply of %d bytes the time is %v ahead, and that it is confirmed is %v", length, got, confirmed)
		}
	}
}
