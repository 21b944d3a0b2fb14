package protocol_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

func (v *validator) awaitProblem(text string) {
	v.t.Helper()
	v.await(v.name+" says "+text, func() bool { return strings.Contains(v.engine.View().Problem, text) })
}

// heldByTwoAndOneSwapped has a write acknowledged by v0 and v1 alone, and then starts v1 on an older disk, beside v2.
func heldByTwoAndOneSwapped(t *testing.T) (*world, []*validator) {
	w, v := serving(t, 3, 1)
	old := v[1].disk.copy()
	kill(v[2])
	w.result(v[0].append("halt"))
	kill(v[0], v[1])
	v[1].disk = old
	start(v[1], v[2])
	return w, v
}

func TestWriteHeldByTwoSurvivesAnOldDisk(t *testing.T) {
	t.Parallel()
	w, v := heldByTwoAndOneSwapped(t)
	v[1].awaitProblem("a report from v0")
	w.wantNoAnswer(v[1:]...)
	start(v[0])
	w.wantAll(v...)
}

func TestALogOutOfReachIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	w, v := heldByTwoAndOneSwapped(t)
	v[0].loadError = errors.New("permission denied")
	start(v[0])
	w.wantNoAnswer(v...)
	v[0].awaitProblem("permission denied")
	v[0].loadError = nil
	w.wantAll(v...)
}

func TestFoundingNeedsEveryMark(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 0)
	w.validators[2].disk = disk{}
	start(w.validators...)
	w.wantNoAnswer(w.validators...)
	w.validators[0].awaitProblem("no voter has a log")
}

func TestMostLogsLostIsLeftToTheOperator(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	kill(v...)
	v[0].disk, v[1].disk = disk{}, disk{}
	start(v...)
	w.wantNoAnswer(v...)
	v[0].awaitProblem("stop v2 and run `belay recover` there")
}

func TestRestartBesideADeadVoterWaitsForAll(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	w.result(v[0].append("a"))
	kill(v[0], v[1])
	start(v[1])
	w.wantNoAnswer(v[1], v[2])
	v[1].awaitProblem("a report from v0")
	v[2].awaitProblem("no quorum")
	start(v[0]) // v2 is still running, and must now stop of itself
	w.wantAll(v...)
}

func holdBack(which func(*protocol.Message) bool, w *world) (held *[]*protocol.Message) {
	held = new([]*protocol.Message)
	w.intercept = func(m *protocol.Message) bool {
		if which(m) {
			*held = append(*held, m)
		}
		return which(m)
	}
	return held
}

func joins(m *protocol.Message) bool { return m.Join != nil }

func isRaft(kind raftpb.MessageType) func(*protocol.Message) bool {
	return func(m *protocol.Message) bool {
		var message raftpb.Message
		return proto.Unmarshal(m.Raft, &message) == nil && message.GetType() == kind
	}
}

func acknowledges(m *protocol.Message) bool {
	var message raftpb.Message
	return proto.Unmarshal(m.Raft, &message) == nil && message.GetType() == raftpb.MsgAppResp && !message.GetReject()
}

// The voter that bootstraps has a quorum of one, until others rejoin.
func TestABootstrappedVoterServesNothingAlone(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	kill(v[:3]...)
	holdBack(func(m *protocol.Message) bool { return joins(m) && m.From != "r0" }, w)
	start(v[:3]...)
	leader, _ := w.leader()
	leader.append("alone")
	leader.awaitProblem("a majority of the voters")
	w.wantNoAnswer(v...)
	w.intercept = nil
	w.wantAll(v...)
}

// One voter bootstraps and gets nowhere. A copy of its disk comes back after another has bootstrapped and served.
// The terms have a random part, so this is tried with several seeds.
func TestAnAbandonedBootstrapCannotWinLater(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newWorld(t, seed, 3, 0)
		v := w.validators
		start(v...)
		w.awaitServing(v...)
		kill(v...)
		holdBack(joins, w)
		start(v...)
		first, _ := w.leader()
		w.run(time.Second)
		kill(v...)
		abandoned := first.disk.copy()
		first.disk, w.intercept = disk{}, nil
		start(v...)
		w.wantAll(v...)
		kill(v...)
		first.disk = abandoned
		start(v...)
		w.wantAll(v...)
	}
}

// The voter that rejoins has the only copy of a write that will be left, so it must hold it at every moment.
func TestARejoiningVoterKeepsItsOldLogUntilTheNewOneHoldsAll(t *testing.T) {
	t.Parallel()
	for moment := time.Duration(0); moment < 30*ms; moment += ms / 2 {
		w, v := serving(t, 3, 0)
		old := v[2].disk.copy()
		w.wantAll(v...)
		w.run(timeout)
		kill(v[1])
		start(v[1])
		w.run(moment)
		kill(v...)
		v[0].disk, v[2].disk = disk{}, old
		start(v...)
		w.wantAll(v...)
	}
}

// While two of five voters are rejoining, two others make raft's quorum. Either one's disk is enough.
func TestWriteHeldByTwoOfFiveSurvivesOnEither(t *testing.T) {
	t.Parallel()
	for lost := range 2 {
		w, v := serving(t, 5, 0)
		holdBack(func(m *protocol.Message) bool { return joins(m) && m.Join.Stored }, w)
		kill(v[3], v[4])
		start(v[3], v[4])
		w.run(time.Second)
		kill(v[2:]...)
		w.result(v[0].append("halt"))
		kill(v[:2]...)
		v[lost].disk, w.intercept = disk{}, nil
		start(v...)
		w.wantAll(v...)
	}
}

func TestADelayedJoinRemovesNobody(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 3, 0)
	leader, rest := w.leader()
	delayed := holdBack(joins, w)
	kill(rest[0])
	start(rest[0])
	w.await("it asks to join", func() bool { return len(*delayed) > 0 })
	w.intercept = nil
	kill(rest[0])
	start(rest[0])
	w.awaitServing(rest[0])
	before := leader.engine.View().RosterAt
	leader.receive(rest[0].name, (*delayed)[0].Encode())
	if w.run(time.Second); leader.engine.View().RosterAt != before {
		w.fail("the roster has changed")
	}
}

func TestAMemberWhoseAcknowledgementOfACheckpointIsLostStillRejoins(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	kill(v[3])
	start(v[3])
	lost := false
	w.intercept = func(m *protocol.Message) bool {
		first := !lost && m.From == "r0" && acknowledges(m)
		lost = lost || first
		return first
	}
	if w.wantAll(v...); !lost {
		w.fail("nothing was lost")
	}
}

// slowest is the longest that any of some validators waits for an append, over two seconds of them.
func (w *world) slowest(validators ...*validator) (worst time.Duration) {
	for end := w.now + 2*time.Second; w.now < end; {
		for _, v := range validators {
			worst = max(worst, w.result(v.append("timed")).took)
		}
	}
	return worst
}

func TestASlowDiskSlowsNobodyAndASlowLeaderHandsOver(t *testing.T) {
	t.Parallel()
	const usual = 4*ms + 3*ms/2 // four messages, and a healthy disk at its slowest
	for _, slowOne := range []string{"follower", "leader"} {
		w, v := serving(t, 3, 1)
		w.run(time.Second)
		leader, rest := w.leader()
		map[string]*validator{"leader": leader, "follower": rest[0]}[slowOne].writeTime = time.Second
		// A hand-over takes three messages more, and the append starts again.
		if worst := w.slowest(v...); worst > usual+map[string]time.Duration{"leader": 8 * ms}[slowOne] {
			w.fail("with a slow %s an append took %v", slowOne, worst)
		}
		if now, _ := w.leader(); now.writeTime != ms || slowOne == "follower" && now != leader {
			w.fail("with a slow %s, %s leads", slowOne, now.name)
		}
	}
}

func TestDisksThatAreAllSlowChangeNoLeader(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	for _, one := range v {
		one.writeTime = 300 * ms
	}
	for range 10 {
		w.slowest(v...)
	}
	if w.counts["handing the leadership"]+w.counts["standing for election"] > 0 {
		w.fail("the leader has changed")
	}
}

func TestFailover(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		strike func(leader *validator, rest []*validator)
		limit  time.Duration
	}{
		"killed": {func(leader *validator, _ []*validator) { kill(leader) }, 15 * ms},
		"paused": {func(leader *validator, _ []*validator) { leader.pause(time.Hour) }, timeout + 25*ms},
		"deaf": {func(leader *validator, rest []*validator) {
			for _, other := range rest {
				leader.cut[[2]string{other.name, leader.name}] = true
			}
		}, timeout + 25*ms},
	} {
		for seed := range uint64(20) {
			w := newWorld(t, seed, 3+int(seed%2)*2, 1)
			start(w.validators...)
			w.awaitServing(w.validators...)
			w.run(time.Second + w.upTo(timeout))
			leader, rest := w.leader()
			fault.strike(leader, rest)
			if took := w.result(w.named("r0").append("a")).took; took > fault.limit || w.counts["standing for election"] != 1 {
				w.fail("with the leader %s an append took %v, and %d stood", name, took, w.counts["standing for election"])
			}
		}
	}
}

func TestALeaderIsElectedOverLinksSlowerThanTheTimeout(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 3, 0)
	w.maxDelay = 3 * timeout
	w.run(5 * time.Second)
	leader, rest := w.leader()
	kill(leader)
	w.wantAll(rest...)
}

// Overload builds up: some validators stall again and again, for longer and longer, up to five timeouts.
func TestOverloadSetsOffNoElection(t *testing.T) {
	t.Parallel()
	for _, who := range []string{"all", "the leader", "the followers"} {
		w, v := serving(t, 3, 0)
		leader, rest := w.leader()
		for stall := 50 * ms; w.now < 30*time.Second; stall = min(stall*11/10, 5*timeout) {
			for _, one := range map[string][]*validator{"all": v, "the leader": {leader}, "the followers": rest}[who] {
				one.pause(stall/2 + w.upTo(stall/2))
			}
			w.run(stall + w.upTo(timeout))
		}
		if w.wantAll(v...); w.counts["standing for election"] > 0 {
			w.fail("with %s overloaded, there was an election", who)
		}
	}
}

func TestNoCheckpointIsGivenToAMemberOfAnEarlierTerm(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	status := v[0].engine.Status()
	fetch := protocol.Fetch{Generation: status.Generation, Term: status.Term}
	if v[0].engine.CheckpointFor(fetch) == nil {
		w.fail("none is given in the same term")
	}
	if fetch.Term--; v[0].engine.CheckpointFor(fetch) != nil {
		w.fail("one is given")
	}
}

func TestANewLeaderChangesNoRosterBeforeItHasCommittedAnEntry(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	w.run(time.Second)
	old, _ := w.leader()
	holdBack(acknowledges, w)
	kill(old, v[3])
	start(v[3])
	leader, _ := w.leader()
	w.run(time.Second)
	if last := leader.disk.log.Entries[len(leader.disk.log.Entries)-1]; last.GetTerm() != leader.engine.Status().Term || len(last.GetData()) > 0 {
		w.fail("its log ends with %v, and not with its term's empty entry", last)
	}
}

func TestOneVoterThatHearsNoLeaderSetsOffNoElectionAndStillFollows(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	leader, rest := w.leader()
	w.cutBetween(leader, rest[0])
	w.cutBetween(leader, v[3])
	w.run(10 * time.Second)
	w.wantAll(v...)
	kill(rest[0])
	start(rest[0])
	if w.wantAll(v...); w.counts["standing for election"] > 0 {
		w.fail("there was an election")
	}
}

func TestAReaderCanOnlyFollowAndPropose(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	reader := v[3]
	for _, o := range []*outcome{reader.append("resume"), reader.change(protocol.RemoveVoter, "v1"), reader.change(protocol.AddVoter, "r0")} {
		if refused := w.result(o).Refused; !strings.Contains(refused, "r0 is a reader") {
			w.fail("the reader's request gave %q", refused)
		}
	}
	leader, _ := w.leader()
	before := leader.engine.View()
	for _, target := range v[:3] {
		for _, m := range forgeries(reader, leader, target) {
			target.receive(reader.name, m.Encode())
		}
	}
	w.run(time.Second)
	if now := leader.engine.View(); now.Term != before.Term || now.Applied != before.Applied || now.Membership.Version != before.Membership.Version {
		w.fail("the reader has turned %+v into %+v", before, now)
	}
	w.wantAll(v...)
}

// forgeries are what a reader with a stolen key might send: in its own name or the leader's,
// every kind of raft message, with a term and an index far ahead, and a status that names it the only voter.
func forgeries(reader, leader, target *validator) (all []*protocol.Message) {
	status := leader.engine.Status()
	for _, from := range []*validator{reader, leader} {
		forge := func(m protocol.Message) {
			m.From, m.To, m.Generation = from.name, target.name, status.Generation
			all = append(all, &m)
		}
		for kind := range raftpb.MsgForgetLeader {
			for _, term := range []uint64{0, status.Term, status.Term + 10} {
				for _, id := range []uint64{reader.engine.Status().ID, status.ID} {
					data, _ := proto.Marshal(&raftpb.Message{
						Type: kind.Enum(), From: &id, To: new(target.engine.Status().ID), Term: &term, Index: new(uint64(1 << 40)), Commit: new(uint64(1 << 40)),
						Context: []byte{1}, Entries: []*raftpb.Entry{{Data: []byte("a forged entry")}},
					})
					forge(protocol.Message{Raft: data})
				}
			}
		}
		alone := protocol.Membership{Version: 100, Voters: slices.Clone(reader.voters[:1]), Revoked: []string{"v1", "v2"}}
		alone.Voters[0].Name = reader.name
		forge(protocol.Message{Status: &protocol.Status{Beat: reader.random.Uint64(), Membership: alone, Role: protocol.Leading, Leader: reader.name, Generation: 1, PatienceMS: 10000}})
		forge(protocol.Message{Join: &protocol.Join{ID: reader.engine.Status().ID, Stored: true}})
	}
	return all
}

func TestARevokedReaderIsShutOutEvenAfterABootstrap(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	if refused := w.result(v[0].change(protocol.Revoke, "v1")).Refused; !strings.Contains(refused, "is a voter") {
		w.fail("revoking a voter gave %q", refused)
	}
	w.result(v[0].change(protocol.Revoke, "r0"))
	w.wantNoAnswer(v[3])
	kill(v...)
	start(v...)
	w.wantAll(v[:3]...)
	w.wantNoAnswer(v[3])
}

// The voter that wakes hears at once that another is waiting, and that none has had a leader for long.
func TestAPauseIsNotTakenForAFailureToElect(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	holdBack(func(m *protocol.Message) bool { return m.Status == nil }, w) // so that the pause begins in the election
	kill(v[0])
	start(v[0])
	w.run(timeout)
	v[1].pause(30 * time.Second)
	w.intercept = nil
	if w.run(30 * time.Second); w.counts["all must stop"] > 0 {
		w.fail("a voter has stopped")
	}
	if w.wantAll(v...); w.counts["starting the cluster"] > 1 {
		w.fail("the cluster was bootstrapped again")
	}
}

// The statuses that have queued up for a paused voter say that all are up, that none has a leader, and that the members of its roster are gone.
func TestAVoterThatWakesDoesNotStopOnWhatOthersSaidWhileItSlept(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 5, 0)
	leader, rest := w.leader()
	sleeper := rest[0]
	const sleep = 200 * timeout
	sleeper.pause(sleep)
	holdBack(func(m *protocol.Message) bool { return m.Status == nil && m.To == sleeper.name }, w) // so that its roster is old
	for _, v := range rest[1:] {
		kill(v)
		start(v)
		w.awaitServing(v)
	}
	holdBack(func(m *protocol.Message) bool { return m.Status == nil }, w) // so that for a moment none has a leader
	kill(leader)
	start(leader)
	w.run(2 * timeout)
	w.intercept = nil
	w.awaitServing(leader)
	kill(rest[1], rest[2]) // The sleeper's vote is now needed.
	if w.run(sleep); w.counts["all must stop"] > 0 {
		w.fail("a voter has stopped")
	}
	w.wantAll(leader, sleeper, rest[3])
}

func TestTheLastTwoVotersElectALeaderAsSoonAsTheirPartitionHeals(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	kill(v[2])
	w.cutBetween(v[0], v[1])
	w.run(7 * time.Second)
	clear(w.cut)
	if took := w.result(v[1].append("a")).took; took > timeout {
		w.fail("an append took %v", took)
	}
}
