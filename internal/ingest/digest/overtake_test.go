package digest

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

const beat = 50 * time.Millisecond

// race is a world in which each validator takes its own time over a block.
type race struct {
	*world
	chains int
	takes  []time.Duration
	reads  int
	// hangs, unless nil, picks the fetches that do not end.
	hangs func(*task) bool
}

func newRace(t *testing.T, validators, chains int) *race {
	r := &race{world: newWorld(t, validators, chains), chains: chains, takes: slices.Repeat([]time.Duration{2 * beat}, validators)}
	r.rounds(3)
	return r
}

// rounds has every chain publish a block each 2 s. It returns the longest that a round took to be digested.
func (r *race) rounds(count int) (worst time.Duration) {
	for range count {
		for chain := range r.chains {
			r.publish(chain, 1)
		}
		for began := r.now; r.now.Sub(began) < 2*time.Second || !r.digested(); r.step() {
			if !r.digested() {
				worst = max(worst, r.now.Sub(began)+beat)
			}
			if worst > time.Minute {
				r.t.Fatal("a round has not been digested in a minute")
			}
		}
	}
	return worst
}

// roundsOnTime is rounds, but no round waits for the one before it.
func (r *race) roundsOnTime(count int) (worst time.Duration) {
	published := map[uint64]time.Time{}
	for range count {
		for chain := range r.chains {
			r.publish(chain, 1)
		}
		published[r.state.Chain(0).Top()] = r.now
		for range 2 * time.Second / beat {
			r.step()
			for chain := range r.chains {
				if at, waits := published[r.state.Chain(chain).Matched()+1]; waits {
					worst = max(worst, r.now.Sub(at))
				}
			}
		}
	}
	return worst
}

func (r *race) digested() bool {
	for chain := range r.chains {
		if c := r.state.Chain(chain); c.Matched() < c.Top() {
			return false
		}
	}
	return true
}

func (r *race) step() {
	r.pass(beat)
	for i, v := range r.validators {
		v.resting = v.pace.slow
		v.running = slices.DeleteFunc(v.running, func(t *task) bool {
			if r.now.Sub(t.began) < r.takes[i] || (r.hangs != nil && r.hangs(t)) {
				return false
			}
			r.reads++
			q := v.queues[t.chain]
			if !r.state.Chain(t.chain).At(t.block.Number).Complete {
				return r.digest(q, t)
			}
			q.noteFetched(t)
			q.noteEnd(t, nil, r.now)
			return true
		})
	}
}

func (r *race) wantSlow(when string, want ...int) {
	r.t.Helper()
	for i, v := range r.validators {
		if v.pace.slow != slices.Contains(want, i) {
			r.t.Errorf("%s, validator %d says slow: %v", when, i, v.pace.slow)
		}
	}
}

func TestSlowValidatorIsOvertakenGivesUpItsShareAndTakesItBack(t *testing.T) {
	for _, size := range []int{3, 12} {
		for _, takes := range []time.Duration{time.Second, 5 * time.Second, time.Hour} {
			r := newRace(t, size, 24)
			r.takes[1] = takes
			if worst := r.rounds(1); worst > 2*beat+time.Second {
				t.Errorf("with one of %d taking %v, the first round took %v", size, takes, worst)
			}
			r.wantSlow("after the first round", 1)
			if worst := r.rounds(30); worst > 2*beat {
				t.Errorf("with one of %d taking %v, a later round took %v", size, takes, worst)
			}
			r.wantSlow("after a minute", 1)

			r.takes[1] = 2 * beat
			r.rounds(int((restFor+shadowFor)/(2*time.Second)) + 1)
			r.wantSlow("once it is quick again")
			r.reads = 0
			if r.rounds(5); r.reads != 5*24 {
				t.Errorf("once all are quick, %d blocks were read %d times", 5*24, r.reads)
			}
		}
	}
}

func TestOneLateBlockAmongManyCostsNoValidatorItsShare(t *testing.T) {
	r := newRace(t, 3, 120)
	r.hangs = func(t *task) bool { return t.chain == 7 && t.part == inTurn }
	if worst := r.rounds(1); worst > time.Second {
		t.Errorf("the round took %v", worst)
	}
	r.wantSlow("after one block was overtaken")

	r.hangs, r.takes[1] = nil, 5*time.Second
	r.rounds(1)
	r.wantSlow("after all of one validator's were", 1)
}

func TestASlowValidatorTakesItsShareBackWhenTheOthersCannotCarryIt(t *testing.T) {
	r := newRace(t, 3, 120)
	r.blockLogs = largeLogs
	r.hangs = func(t *task) bool { // Half of one validator's fetches take 5 s.
		picked := slices.Contains(r.validators[1].queues[t.chain].tasks, t) && t.chain%2 == 0
		return picked && r.now.Sub(t.began) < 5*time.Second
	}
	r.rounds(1)
	r.wantSlow("after it was overtaken", 1)
	r.rounds(2)
	r.hangs = nil
	r.wantSlow("while the others keep up", 1)

	r.takes = slices.Repeat([]time.Duration{6 * beat}, 3)
	for chain := range r.chains {
		r.publish(chain, 5) // as after a deep rollback
	}
	for range (overloadedAfter + 4*beat) / beat {
		r.step()
	}
	r.wantSlow("once the others are overloaded")
}

// catchUp returns the longest that a block waits after a deep rollback, by how long each validator's fetches take.
func catchUp(t *testing.T, takes ...time.Duration) time.Duration {
	r := newRace(t, len(takes), 60)
	r.blockLogs, r.takes = largeLogs, takes
	r.rounds(3)
	for chain := range r.chains {
		r.publish(chain, 3)
	}
	return r.roundsOnTime(8)
}

func TestAVerySlowValidatorDelaysABacklogNoMoreThanADeadOne(t *testing.T) {
	dead, slow := catchUp(t, 6*beat, 6*beat), catchUp(t, 6*beat, 5*time.Second, 6*beat)
	if slow > dead+time.Second {
		t.Errorf("a block waited %v beside a slow validator, and %v without it", slow, dead)
	}
}

func TestAValidatorRecoversThoughTheOthersHashAheadAndOneOfItsShadowsIsLate(t *testing.T) {
	r := newRace(t, 3, 120)
	r.takes[1] = 5 * time.Second
	r.rounds(1)
	r.wantSlow("after it was overtaken", 1)

	r.takes = []time.Duration{beat, 6 * beat, beat}
	r.hangs = func(t *task) bool { return t.chain < 3 && t.part == shadowing && r.now.Sub(t.began) < time.Second }
	r.rounds(int((restFor+shadowFor)/(2*time.Second)) + 1)
	r.wantSlow("once it is in good time again")
}

func TestManyChainsCatchUpThoughEachLargeBlockTakesAQuarterOfASecond(t *testing.T) {
	r := newRace(t, 3, 120)
	r.blockLogs, r.takes = largeLogs, slices.Repeat([]time.Duration{5 * beat}, 3)
	r.rounds(1)
	if worst := r.rounds(3); worst > 1500*time.Millisecond {
		t.Errorf("blocks that come every 2 s took %v", worst)
	}
}

func TestSlowValidatorsAllAlikeRepeatNothing(t *testing.T) {
	r := newRace(t, 3, 24)
	r.takes, r.reads = slices.Repeat([]time.Duration{1500 * time.Millisecond}, 3), 0
	if r.rounds(10); r.reads != 10*24 {
		t.Errorf("%d blocks were read %d times", 10*24, r.reads)
	}
	r.wantSlow("when all are alike")
}

// Each validator has 40 large blocks at once, and room for twelve. Every read is quick, but the last ends late.
func TestValidatorsThatAllQueueTheirBlocksRepeatNothing(t *testing.T) {
	r := newRace(t, 3, 120)
	r.blockLogs, r.takes = largeLogs, []time.Duration{4 * beat, 5 * beat, 5 * beat}
	r.rounds(1)
	r.reads = 0
	if r.rounds(5); r.reads != 5*120 {
		t.Errorf("%d blocks were read %d times", 5*120, r.reads)
	}
	r.wantSlow("when all queue alike")
}

// With one chain, two of three validators are idle at each block, and so may overtake.
func TestSlowNodesAreSoonAskedForEachBlockOnlyOnce(t *testing.T) {
	r := newRace(t, 3, 1)
	r.takes = slices.Repeat([]time.Duration{1500 * time.Millisecond}, 3)
	r.rounds(10)
	r.reads = 0
	if r.rounds(10); r.reads != 10 {
		t.Errorf("10 blocks were read %d times", r.reads)
	}
	r.wantSlow("when the nodes are slow for all")
}

func TestSlowValidatorThatHasFetchedItsBlocksButReportsNothingIsOvertaken(t *testing.T) {
	r := newRace(t, 3, 24)
	r.takes[1] = time.Hour
	for chain := range r.chains {
		r.publish(chain, 1)
	}
	began := r.now
	r.step()
	for _, t := range r.validators[1].running {
		r.validators[1].queues[t.chain].noteFetched(t)
	}
	for ; !r.digested(); r.step() {
		if r.now.Sub(began) > time.Second {
			t.Fatal("its blocks have no digest after a second")
		}
	}
}

func TestABlockWhoseDigestMayOnlyBeWaitingForTheLogIsNotOvertaken(t *testing.T) {
	r := newRace(t, 3, 24)
	r.takes[1], r.logWait = time.Hour, 3*time.Second
	if took := r.rounds(1); took < r.logWait || took > r.logWait+time.Second {
		t.Errorf("its blocks were overtaken after %v", took)
	}
}

// Its fetches take under a second, so it takes its share back once the others are overloaded.
func TestAValidatorThatIsThreeTimesAsSlowDelaysABacklogLittleMoreThanADeadOne(t *testing.T) {
	dead, slow := catchUp(t, 6*beat, 6*beat), catchUp(t, 6*beat, 18*beat, 6*beat)
	if slow > dead+time.Second {
		t.Errorf("a block waited %v beside a slow validator, and %v without it", slow, dead)
	}
}

func TestValidatorsThatAreAlikeRepeatNothingOfABacklog(t *testing.T) {
	r := newRace(t, 3, 60)
	r.blockLogs, r.takes = largeLogs, slices.Repeat([]time.Duration{6 * beat}, 3)
	r.rounds(1)
	r.reads = 0
	for chain := range r.chains {
		r.publish(chain, 5)
	}
	if r.rounds(1); r.reads != 6*60 {
		t.Errorf("%d blocks were read %d times", 6*60, r.reads)
	}
}

// Two validators need 1.7 s of every 2 s. What they lose before they overtake the third, they are slow to make up.
func TestNearFullLoadAValidatorThatSlowsDelaysLittleMoreThanADeadOne(t *testing.T) {
	if known.Bug(t, "E5", `a block waited \S+ beside a slow validator`) {
		return
	}
	worst := func(takes ...time.Duration) time.Duration {
		r := newRace(t, len(takes), 120)
		r.blockLogs, r.takes = largeLogs, slices.Repeat(takes[:1], len(takes))
		r.rounds(1)
		r.takes = takes
		return r.roundsOnTime(4)
	}
	if dead, slow := worst(7*beat, 7*beat), worst(7*beat, 28*beat, 7*beat); slow > dead+time.Second {
		t.Errorf("a block waited %v beside a slow validator, and %v without it", slow, dead)
	}
}
