package digest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// world is some validators' planners, one agreed state, and a clock.
type world struct {
	// blockLogs is how many logs each block has.
	blockLogs uint64
	logWait   time.Duration

	t          testing.TB
	state      *safety.State
	now        time.Time
	validators []*validator
	index      uint64
	// past has the state at each heartbeat.
	past []view
}

type validator struct {
	planner
	said    []byte
	resting bool
	// lagBeats is how far behind the log it is.
	lagBeats int
	// hashedBytes, capacity and link are as in a view.
	hashedBytes, capacity uint64
	link                  intake.State
	// running has the tasks that it has started, until a test ends them.
	running []*task
}

func blockOf(chain int, number uint64) api.Block {
	hash := common.Hash{1, byte(chain)}
	binary.BigEndian.PutUint32(hash[2:], uint32(number))
	return api.Block{Number: number, Hash: hash}
}

func newWorld(t testing.TB, validators, chains int) *world {
	w, network := &world{t: t, state: new(safety.State), now: time.Unix(1, 0)}, new(safety.Network)
	for range validators {
		w.validators = append(w.validators, new(validator))
	}
	for i := range chains {
		network.Chains = append(network.Chains, safety.ChainSpec{ID: message.ChainIDFromUint64(uint64(i + 1)), Anchor: blockOf(i, 0)})
		for _, v := range w.validators {
			v.queues = append(v.queues, newQueue(i))
		}
	}
	w.apply(network)
	return w
}

func (w *world) apply(record safety.Record) {
	w.t.Helper()
	var err error
	if w.state, err = w.state.Apply(record); err != nil {
		w.t.Fatal(err)
	}
	w.index++
}

func (w *world) publish(chain, count int) {
	c := w.state.Chain(chain)
	head := &safety.Head{Chain: uint32(chain), Revision: c.Revision(), Base: c.At(c.Top()).Block}
	for n := c.Top() + 1; len(head.Headers) < count; n++ {
		head.Headers = append(head.Headers, safety.Header{Hash: blockOf(chain, n).Hash, Time: n})
	}
	w.apply(head)
}

func noneIndexed(safety.Chain, api.Block) bool { return false }

// pass lets time go by, in heartbeats.
func (w *world) pass(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(50 * time.Millisecond) {
		w.past = append(w.past, view{state: w.state, index: w.index, logWait: w.logWait})
		teams, resting := make([]team, len(w.validators)), make([]team, len(w.validators))
		for i, self := range w.validators {
			for _, v := range w.validators {
				if !v.resting && v == self {
					teams[i] = append(teams[i], member{self: true})
				} else if !v.resting {
					teams[i] = append(teams[i], newMember(v.said))
				} else if v != self {
					resting[i] = append(resting[i], newMember(v.said))
				}
			}
		}
		for i, v := range w.validators {
			seen := w.past[max(0, len(w.past)-1-v.lagBeats)]
			seen.team, seen.now, seen.indexed = teams[i], w.now, noneIndexed
			seen.resting, seen.hashedBytes, seen.capacity = resting[i], v.hashedBytes, v.capacity
			seen.link = v.link
			start, work := v.plan(seen)
			v.running, v.said = append(v.running, start...), work.encode()
		}
	}
}

// each calls do for every running task, which it ends by returning true.
func (w *world) each(do func(*worklist, *task) (ended bool)) {
	for _, v := range w.validators {
		v.running = slices.DeleteFunc(v.running, func(t *task) bool { return do(v.queues[t.chain], t) })
	}
}

func (w *world) digest(q *worklist, t *task) bool {
	w.apply(&safety.Digest{Chain: uint32(t.chain), Block: t.block, Parent: blockOf(t.chain, t.block.Number-1).Hash, Time: t.time, Logs: w.blockLogs})
	q.noteFetched(t)
	q.noteEnd(t, nil, w.now)
	return true
}

func (w *world) wantRunning(want int, when string) {
	w.t.Helper()
	got := 0
	if w.each(func(*worklist, *task) bool { got++; return false }); got != want {
		w.t.Fatalf("%s, %d tasks are running, and not %d", when, got, want)
	}
}

func TestHoweverSlowTheWorkEachBlockIsDoneOnce(t *testing.T) {
	w := newWorld(t, 12, 24)
	for chain := range 24 {
		w.publish(chain, 3)
	}
	w.pass(15 * time.Second)
	w.wantRunning(72, "after a long time of fetching")
	for i, v := range w.validators {
		if len(v.running) != 6 {
			t.Errorf("validator %d has %d of the 72 blocks", i, len(v.running))
		}
	}
	w.each(func(q *worklist, t *task) bool { q.noteFetched(t); return false })
	w.pass(15 * time.Second)
	w.wantRunning(72, "after a long time of waiting for the log")

	// A change of the team deals the blocks anew, but not those that are claimed.
	w.validators = append(w.validators, newWorld(t, 1, 24).validators...)
	w.pass(15 * time.Second)
	w.wantRunning(72, "after a validator has joined")
}

func TestNeitherLagNorABacklogMakesMoreWork(t *testing.T) {
	const chains, blocks = 100, 40 // more than a heartbeat can list
	w := newWorld(t, 3, chains)
	w.validators[1].lagBeats, w.validators[2].lagBeats = 100, 300
	w.pass(time.Millisecond)
	for chain := range chains {
		w.publish(chain, blocks)
	}
	started, done := map[*task]bool{}, 0
	for began := w.now; done < chains*blocks; w.pass(250 * time.Millisecond) {
		if w.now.Sub(began) > time.Minute {
			t.Fatalf("only %d blocks are done", done)
		}
		w.each(func(q *worklist, task *task) bool {
			// As in a validator, a task ends once its own replica has its record. All wait for 20 s first.
			if !started[task] {
				started[task] = true
				q.noteFetched(task)
			}
			if w.now.Sub(began) > 20*time.Second && !w.state.Chain(task.chain).At(task.block.Number).Complete {
				w.apply(&safety.Digest{Chain: uint32(task.chain), Block: task.block, Parent: blockOf(task.chain, task.block.Number-1).Hash, Time: task.time})
			}
			if task.digested {
				q.noteEnd(task, nil, w.now)
				done++
			}
			return task.digested
		})
	}
	if len(started) != chains*blocks {
		t.Errorf("%d blocks were started %d times", chains*blocks, len(started))
	}
}

func TestABlockGoesToEveryValidatorInTurnUntilOneCanDecideIt(t *testing.T) {
	for name, fail := range map[string]func(*world, *worklist, *task){
		"stuck":    func(_ *world, q *worklist, t *task) { q.enter(t, stuck, 1) },
		"stalled":  func(w *world, q *worklist, t *task) { q.noteProgress(t, true, w.now) },
		"oversize": func(w *world, q *worklist, t *task) { q.noteEnd(t, ethrpc.ErrOversize, w.now) },
	} {
		w := newWorld(t, 12, 1)
		w.publish(0, 1)
		for tried := 1; tried <= 12; tried++ {
			w.pass(100 * time.Millisecond)
			w.wantRunning(tried, name+" on all before")
			w.each(func(q *worklist, t *task) bool { fail(w, q, t); return false })
		}
		w.pass(15 * time.Second)
		w.wantRunning(12, name+" on all")
	}
}

func TestTheShareOfAValidatorThatRestsOrCannotReadAChainGoesToOthersAtOnce(t *testing.T) {
	for name, disable := range map[string]func(*world, *validator){
		"it rests": func(w *world, v *validator) {
			w.each(func(q *worklist, t *task) bool { return q == v.queues[0] && w.digest(q, t) })
			v.resting = true
		},
		"it is dead": func(w *world, _ *validator) { w.validators = w.validators[1:] },
		"it stalls": func(w *world, v *validator) {
			for _, t := range v.running {
				v.queues[0].noteProgress(t, true, w.now)
			}
		},
	} {
		w := newWorld(t, 3, 1)
		w.publish(0, 30)
		w.pass(100 * time.Millisecond)
		first := w.validators[0]
		disable(w, first)
		for began := w.now; w.state.Chain(0).Matched() < 30; w.pass(50 * time.Millisecond) {
			if w.now.Sub(began) >= unclaimedPatience {
				t.Fatalf("%s: only %d blocks are done", name, w.state.Chain(0).Matched())
			}
			w.each(func(q *worklist, t *task) bool { return q != first.queues[0] && w.digest(q, t) })
		}
	}
}

func TestAValidatorThatBeginsToRestGetsAWhileToFinish(t *testing.T) {
	w := newWorld(t, 2, 1)
	w.publish(0, 2)
	w.pass(100 * time.Millisecond)
	for _, v := range w.validators {
		v.resting = true
	}
	w.pass(restingTurns*unclaimedPatience - 200*time.Millisecond)
	w.wantRunning(2, "just after both began to rest")
	w.pass(time.Second)
	w.wantRunning(4, "once neither has finished")
}

func TestABlockThatNobodyClaimsIsTakenInTheEnd(t *testing.T) {
	w := newWorld(t, 2, 1)
	w.validators[0].queues = nil // It says that it works, and does nothing.
	w.publish(0, 4)
	w.pass(unclaimedPatience + 100*time.Millisecond)
	w.wantRunning(4, "after the patience")
}

func TestBlocksThatCannotBeReadAreProblemsAndHoldUpNoOthers(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.publish(0, 1000)
	tries := map[uint64]int{}
	for range 1200 { // a minute
		w.pass(50 * time.Millisecond)
		w.each(func(q *worklist, t *task) bool {
			if tries[t.block.Number]++; t.block.Number > 2 {
				return w.digest(q, t)
			}
			q.noteEnd(t, map[uint64]error{1: ethrpc.ErrOversize, 2: errors.New("no receipts")}[t.block.Number], w.now)
			return true
		})
	}
	if tries[1] != 1 || tries[2] < 10 || tries[2] > 40 || tries[1000] != 1 {
		t.Errorf("the oversize block was tried %d times, the unreadable one %d, and the last %d", tries[1], tries[2], tries[1000])
	}
	q := w.validators[0].queues[0]
	if p := q.problems(w.now); len(p) != 2 || p[0].Kind != api.ProblemOversize || p[1].Kind != api.ProblemUnreadable {
		t.Errorf("the problems are %v", p)
	}
	w.apply(&safety.Rewind{First: blockOf(0, 1), Last: blockOf(0, 1000)})
	if w.pass(time.Second); len(q.problems(w.now))+len(q.tasks)+len(q.byID) > 0 {
		t.Errorf("after a rollback there are still %d tasks, and problems %v", len(q.tasks), q.problems(w.now))
	}
}

func TestOneSightingIsFetchedBeforeItIsAgreed(t *testing.T) {
	w := newWorld(t, 1, 1)
	for k := range byte(10) {
		shown := ethrpc.Header{Number: 1, Hash: blockOf(0, 1).Hash, Parent: blockOf(0, 0).Hash, Time: 1}
		shown.Hash[7] += k
		w.validators[0].queues[0].sight(w.state.Chain(0), shown, w.now)
	}
	w.pass(100 * time.Millisecond)
	w.wantRunning(1, "after ten rival sightings")
	w.publish(0, 1)
	w.pass(15 * time.Second)
	w.wantRunning(1, "once the first is agreed")
}

func TestABacklogMakesNoPlanDearer(t *testing.T) {
	w := newWorld(t, 1, 2)
	w.publish(0, 20_000)
	w.publish(1, 1)
	w.pass(50 * time.Millisecond)
	w.wantRunning(maxChainFetches+1, "with a backlog on one chain")
	for v := w.validators[0]; w.state.Chain(0).Matched() < 1000; w.pass(50 * time.Millisecond) {
		if tasks := len(v.queues[0].tasks); tasks > maxUndigested {
			t.Fatalf("a plan looks at %d blocks", tasks)
		}
		w.each(w.digest)
	}
}

func BenchmarkPlan(b *testing.B) {
	for _, shape := range [][2]int{{12, 1}, {1200, 1}, {1200, 60}, {12, 20_000}} {
		b.Run(fmt.Sprintf("chains=%d/blocks=%d", shape[0], shape[1]), func(b *testing.B) {
			w := newWorld(b, 1, shape[0])
			for chain := range shape[0] {
				w.publish(chain, shape[1])
			}
			for b.Loop() {
				w.pass(time.Millisecond)
			}
		})
	}
}
