package protocol_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// starve keeps all further entries from a voter, which still hears everybody.
func (v *validator) starve() {
	v.intercept = func(m *protocol.Message) bool { return m.To == v.name && isRaft(raftpb.MsgApp)(m) }
}

// loseDiskOf stops every voter, empties one's disk, and demands all that was shown.
func (w *world) loseDiskOf(v *validator) {
	w.run(2 * time.Second)
	w.stopAll()
	v.disk, w.intercept = disk{}, nil
	start(w.validators...)
	w.wantAll(w.validators...)
}

// The halt is on the disks of the leader and of the voter that is to go. The third voter lags.
func TestAWriteOutlastsOneDiskThoughAVoterThatHeldItIsRemoved(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 3, 0)
	leader, rest := w.leader()
	rest[0].starve()
	w.result(leader.append("a halt"))
	leader.change(protocol.RemoveVoter, rest[1].name)
	w.loseDiskOf(leader)
}

// The third voter begins to lag just as the removal is proposed, and the halt comes right behind that.
func TestAWriteThatFollowsARemovalOutlastsOneDisk(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 3, 0)
	leader, rest := w.leader()
	w.run(time.Second)
	w.after(timeout/2, rest[0].starve)
	w.intercept = func(m *protocol.Message) bool { return m.To == rest[0].name || acknowledges(m) } // for a while, so that one acknowledgement covers both
	leader.change(protocol.RemoveVoter, rest[1].name)
	leader.append("a halt")
	w.loseDiskOf(leader)
}

// Some record is always on its way to the disks.
func TestAVoterIsRemovedFromABusyLog(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	leader, rest := w.leader()
	for _, voter := range v {
		voter.writeTime = timeout / 4
	}
	var records []*outcome
	var removal *outcome
	for k := range 400 {
		if records = append(records, leader.append(fmt.Sprint("record ", k))); k == 100 {
			removal = leader.change(protocol.RemoveVoter, rest[0].name)
		}
		w.run(timeout / 20)
	}
	if !removal.done || removal.Refused != "" {
		w.fail("the removal has come to %+v", removal)
	}
	for _, record := range records {
		if took := w.result(record).took; took > 10*timeout {
			w.fail("a record took %v", took)
		}
	}
}

// The leader drops the records that come in its lull. They must not then wait to be sent again, which takes five election timeouts.
func TestRecordsThatALullHeldBackGoOnOnceTheRemovalIsAgreed(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	leader, rest := w.leader()
	for _, voter := range v {
		voter.writeTime = timeout / 4
	}
	var records []*outcome
	for k := range 200 {
		if records = append(records, v[k%3].append(fmt.Sprint("record ", k))); k == 100 {
			leader.change(protocol.RemoveVoter, rest[0].name)
		}
		w.run(timeout / 20)
	}
	for _, record := range records {
		if took := w.result(record).took; took > 3*timeout {
			w.fail("a record took %v", took)
		}
	}
	if leader.engine.View().Membership.HasVoter(rest[0].name) {
		w.fail("the voter is not removed")
	}
}

func TestRecordsGoOnWhileARemovalWaitsForAVoterThatLags(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 3, 0)
	leader, rest := w.leader()
	rest[0].starve()
	w.result(leader.append("the first"))
	removal := leader.change(protocol.RemoveVoter, rest[1].name)
	for k := range 100 {
		if took := w.result(leader.append(fmt.Sprint("record ", k))).took; took > 11*timeout {
			w.fail("a record took %v", took)
		}
		w.run(timeout / 2)
	}
	if w.intercept = nil; w.result(removal).Refused != "" {
		w.fail("the removal is refused: %s", removal.Refused)
	}
}

// A voter is removed from a busy log, with delay between the voters. In every other world some are paused, or have slow disks.
// From when anyone knows of the removal, each record that is acknowledged must be on the disks of most voters that stay.
func TestARemovalLeavesEveryRecordOnMostOfTheDisksThatStay(t *testing.T) {
	t.Parallel()
	for seed := range uint64(18) {
		w := newWorld(t, seed, []int{3, 3, 5}[seed%3], 0)
		start(w.validators...)
		w.awaitServing(w.validators...)
		s := storm{world: w}
		w.maxDelay = w.upTo(timeout / 2)
		going := s.any()
		staying := slices.DeleteFunc(slices.Clone(w.validators), func(v *validator) bool { return v == going })
		var records []*outcome
		var removal *outcome
		for k := 0; k < 200 || !removal.done && k < 1500; k++ {
			if k == 30 {
				removal = staying[0].change(protocol.RemoveVoter, going.name)
			}
			if seed%2 == 1 && k < 150 && w.random.IntN(25) == 0 {
				[]func(*validator){s.freeze, s.slowDisk}[w.random.IntN(2)](s.any())
			}
			records = append(records, s.any().append(fmt.Sprint("record ", k)))
			w.run(timeout / 10)
			if slices.ContainsFunc(w.validators, func(v *validator) bool { return !v.engine.View().Membership.HasVoter(going.name) }) {
				w.wantOnMost(staying, records)
			}
		}
		if !removal.done || seed%2 == 0 && removal.Refused != "" {
			w.fail("the removal has come to %+v", removal)
		}
	}
}

func (w *world) wantOnMost(voters []*validator, records []*outcome) {
	var last uint64
	for _, record := range records {
		last = max(last, record.Index)
	}
	lacking := slices.DeleteFunc(slices.Clone(voters), func(v *validator) bool { return v.disk.last().Index >= last })
	if 2*len(lacking) >= len(voters) {
		w.fail("entry %d is acknowledged, and %d of the %d voters that stay lack it", last, len(lacking), len(voters))
	}
}

// Only the leader's disk has the removal. To the other two, which may only be paused, they are still a majority.
func TestARemovalThatWasNeverAgreedHidesNoMajorityThatHasMoved(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	leader, rest := w.leader()
	w.run(time.Second)
	w.intercept = isRaft(raftpb.MsgApp)
	leader.change(protocol.RemoveVoter, rest[1].name)
	w.run(timeout)
	w.stopAll()
	w.intercept, rest[0].movedTo, rest[1].movedTo = nil, "here", "there"
	start(v...)
	w.wantNoAnswer(v...)
	leader.awaitProblem("their first processes may still run")
}
