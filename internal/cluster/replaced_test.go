package cluster

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog"
)

// Voter a was paused and started again elsewhere, at index 20. Its new process and b have since shown a halt at index 30.
// Voter c has that admission in its log, but has yet to give it to its state. The reader asks c, and the process that has woken.
func TestAProcessThatWasReplacedMakesNoMajorityWithAVoterThatLags(t *testing.T) {
	snapshot := func(index, idOfA uint64) *Snapshot {
		voters := []config.Voter{{Name: "a"}, {Name: "b"}, {Name: "c"}}
		return &Snapshot{Index: index, VotersSince: idOfA, Electorate: raftlog.Electorate{Voters: voters, Generation: 1, IDs: []uint64{idOfA, 2, 3}}}
	}
	const replaced, present = 1, 4
	now, barriers := time.Now(), map[string]*Barrier{}
	var wires []func()
	run := func(name string, id, rosterAt uint64) {
		admission := func() raftlog.Admission { return raftlog.Admission{Generation: 1, ID: id, RosterAt: rosterAt} }
		barriers[name] = NewBarrier(name, 0, admission, func(to string, m BarrierMessage) {
			if other := barriers[to]; other != nil {
				m, _ = decodeBarrierMessage(m.encode())
				wires = append(wires, func() { other.Receive(now, name, m) })
			}
		})
	}
	run("a", replaced, 5)
	run("c", 3, 20)
	run("reader", 9, 5)
	reader, q := barriers["reader"], Question{Arrived: now}
	askFrom := func(s *Snapshot) *Snapshot {
		now = now.Add(time.Second)
		reader.Applied(now, s)
		for reader.Demand(now); len(wires) > 0; wires = wires[1:] {
			wires[0]()
		}
		return q.Confirmed(reader.Tally())
	}
	for _, s := range []*Snapshot{snapshot(10, replaced), snapshot(20, present)} {
		if shown := askFrom(s); shown != nil {
			t.Fatalf("index %d is shown", shown.Index)
		}
	}
	run("a", present, 21)
	if askFrom(snapshot(30, present)) == nil {
		t.Fatal("the new process counts for nothing")
	}
}
