package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// confirmer runs the real read barrier over a simulated validator's log.
type confirmer struct {
	barrier   *cluster.Barrier
	snapshot  *cluster.Snapshot
	questions []*question
}

type question struct {
	cluster.Question
	answer func(*cluster.Snapshot)
}

func newConfirmer(v *validator) confirmer {
	admission := func() protocol.Admission { return v.engine.View().Admission() }
	send := func(to string, m cluster.BarrierMessage) {
		v.carry(v.name, to, func(other *validator) {
			other.step(func(now time.Time) { other.barrier.Receive(now, v.name, m) })
		})
	}
	return confirmer{barrier: cluster.NewBarrier(v.name, v.random.Uint64(), admission, send), snapshot: new(cluster.Snapshot)}
}

// ask puts a question to the barrier, and holds its answer against all that were given before.
func (v *validator) ask(then func(*cluster.Snapshot)) {
	era, mustSee := v.era, v.confirmed
	q := &question{answer: func(s *cluster.Snapshot) {
		if shown := v.eraOf(s.Generation); shown < era || shown == era && s.Index < mustSee {
			v.fail("%s has confirmed index %d of era %d, after %d of era %d", v.name, s.Index, shown, mustSee, era)
		} else if shown == v.era {
			v.confirmed = max(v.confirmed, s.Index)
		}
		v.counts["question"]++
		then(s)
	}}
	v.step(func(now time.Time) {
		q.Arrived, v.questions = now.Add(1), append(v.questions, q) // after any request of the same instant
		v.later(1, v.demand(q))
	})
}

// demand asks the voters at an idle validator's pace, until the question is answered.
func (v *validator) demand(q *question) func(time.Time) {
	return func(now time.Time) {
		if slices.Contains(v.questions, q) {
			v.barrier.Demand(now)
			v.later(2*timeout, v.demand(q))
		}
	}
}

// confirm gives the barrier what the machine has applied, and answers the questions that it can.
func (v *validator) confirm() {
	if m := v.machine; m.index != v.snapshot.Index {
		v.snapshot = &cluster.Snapshot{Index: m.index, Electorate: m.electorate, VotersSince: m.votersSince}
		v.barrier.Applied(v.clock(), v.snapshot)
	}
	v.questions = slices.DeleteFunc(v.questions, func(q *question) bool {
		s := q.Confirmed(v.barrier.Tally())
		if s != nil {
			q.answer(s)
		}
		return s != nil
	})
}

// The read barrier rests on this. A majority with a voter's replaced process in it must also have one that knows of the new process.
func TestAVoterServesOnlyOnceEveryMajorityKnowsItsProcess(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newWorld(t, seed, 3+int(seed%2)*2, 0)
		start(w.validators...)
		w.awaitServing(w.validators...)
		w.lossRate, w.maxDelay = 0.1, 20*ms
		v, others := w.validators[0], w.validators[1:]
		v.losePower()
		start(v)
		w.awaitServing(v)
		unaware := slices.DeleteFunc(slices.Clone(others), func(other *validator) bool {
			view := other.engine.View()
			return !view.Serving || view.Roster.Named(v.name).ID == v.engine.View().ID
		})
		if 2*(len(unaware)+1) > len(w.validators) {
			w.fail("%d voters would make a majority with the process that %s has replaced", len(unaware), v.name)
		}
	}
}
