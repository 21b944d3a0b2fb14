package protocol_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// The record was drawn from entries that every disk then lost. The reader's own state refuses the new log, but only once it has seen it.
func TestAPendingRecordDoesNotEnterAHistoryThatLacksWhatItWasDrawnFrom(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 1, 1)
	voter, reader := v[0], v[1]
	old := voter.disk.copy()
	for range 20 {
		w.result(reader.append("lost"))
	}
	kill(voter)
	w.run(timeout)
	reader.append("drawn from what was lost")
	voter.disk, reader.machine.kept = old, old.last().Index
	w.giveUp()
	start(voter)
	w.await("the reader has started again", func() bool { return w.counts["reader outlived the log"] > 0 })
	w.wantAll(v...)
	if slices.Contains(slices.Collect(maps.Values(w.records)), "drawn from what was lost") {
		w.fail("the new history has the record")
	}
}

func TestAPendingRecordOutlastsABootstrapThatLosesNothing(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 1, 1)
	kill(v[0])
	w.run(timeout)
	pending := v[1].append("pending")
	start(v[0])
	if refused := w.result(pending).Refused; refused != "" {
		w.fail("it is refused: %s", refused)
	}
}

// twoVoters were founded by one. The judge of a cluster that two have founded wants each record on two disks for ever.
func twoVoters(t *testing.T) *world {
	w, v := serving(t, 1, 1)
	v[0].changeAll(protocol.AddVoter, v[1])
	return w
}

// A voter ceases to hear the leader just as its removal is agreed, and is still heard.
func TestTheVotersThatAreLeftGoOnThoughARemovalIsCutShort(t *testing.T) {
	t.Parallel()
	w := twoVoters(t)
	left, rest := w.validators[0], w.validators[1:]
	removal := left.change(protocol.RemoveVoter, rest[0].name)
	w.intercept = func(m *protocol.Message) bool {
		return m.To == rest[0].name && !left.engine.Status().Membership.HasVoter(m.To)
	}
	w.result(removal)
	halt := left.append("a halt")
	if w.run(15 * time.Second); !halt.done {
		w.fail("the voter that is left has agreed nothing for 15 s")
	}
}

// Had the leader agreed its own removal, the other voter might never have learned that it can go on alone.
func TestTheVoterThatIsLeftGoesOnThoughTheLeadersRemovalIsCutShort(t *testing.T) {
	t.Parallel()
	w := twoVoters(t)
	leader, left := w.validators[0], w.validators[1]
	left.change(protocol.RemoveVoter, leader.name)
	removed := func(v *validator) bool { return !v.engine.Status().Membership.HasVoter(leader.name) }
	w.intercept = func(*protocol.Message) bool { return removed(leader) || removed(left) }
	w.await("the removal is agreed", func() bool { return removed(leader) || removed(left) })
	halt := left.append("a halt")
	if w.run(15 * time.Second); !halt.done {
		w.fail("the voter that is left has agreed nothing for 15 s")
	}
}

// startedTwice has the leader and a follower sleep, while others of their names and disks make a new history with the third voter.
// It returns the sleepers' engines, each of which still takes the old history to have a leader, and the moment when they fell asleep.
func startedTwice(t *testing.T) (w *world, sleepers map[string]*protocol.Engine, asleep time.Time, third *validator) {
	w, v := serving(t, 3, 0)
	leader, rest := w.leader()
	w.run(timeout)
	sleepers, asleep = map[string]*protocol.Engine{leader.name: leader.engine, rest[0].name: rest[0].engine}, leader.clock()
	w.stopAll()
	start(v...)
	w.wantAll(v...)
	return w, sleepers, asleep, rest[1]
}

func statusOf(e *protocol.Engine, from, to string) *protocol.Message {
	status := e.Status()
	status.Beat, status.PatienceMS = 1, 1000
	return &protocol.Message{From: from, To: to, Status: &status}
}

func TestAVoterThatWasStartedTwiceStopsWhenItHearsOfTheLaterHistory(t *testing.T) {
	t.Parallel()
	_, sleepers, asleep, third := startedTwice(t)
	for name, sleeper := range sleepers {
		sleeper.Receive(asleep, third.name, statusOf(third.engine, third.name, name))
		if sleeper.Take(); sleeper.View().Serving {
			t.Errorf("%s goes on in the earlier history", name)
		}
	}
}

// The sleepers' streams take the place of their namesakes', so the third voter hears no other leader.
func TestAVoterDoesNotGoBackToAHistoryThatWakes(t *testing.T) {
	t.Parallel()
	w, sleepers, _, third := startedTwice(t)
	for name, sleeper := range sleepers {
		kill(w.named(name))
		third.receive(name, statusOf(sleeper, name, third.name).Encode())
	}
	if !third.engine.View().Serving {
		w.fail("%s has left the later history", third.name)
	}
}

func TestAVoterThatWasGivenUpStopsWhenItHearsOfTheLaterHistory(t *testing.T) {
	t.Parallel()
	_, sleepers, asleep, third := startedTwice(t)
	for name, sleeper := range sleepers {
		recovered := statusOf(third.engine, third.name, name)
		recovered.Status.Membership = recovered.Status.Membership.WithVoters([]config.Voter{{Name: third.name, Peer: third.name}})
		sleeper.Receive(asleep, third.name, recovered)
		if sleeper.Take(); sleeper.View().Serving {
			t.Errorf("%s goes on in the earlier history", name)
		}
	}
}
