package digest

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/base/intake"
)

// heldWorld has one validator on a tight link, whose fetch of chain 0's first block is late. The other chains' first
// blocks have been fetched in some time.
func heldWorld(t *testing.T, chains int, took time.Duration, end func(*world, *worklist, *task)) *world {
	w := newWorld(t, 1, chains)
	w.validators[0].link = tightLink
	for chain := range chains {
		w.publish(chain, 1)
	}
	w.pass(took)
	w.each(func(q *worklist, t *task) bool {
		if t.chain > 0 {
			end(w, q, t)
		}
		return t.chain > 0
	})
	w.pass(2 * lateFetch)
	return w
}

func leaveWaiting(_ *world, q *worklist, t *task) { q.noteFetched(t) }

func TestBlocksThatCouldOnlyWaitGoOneAtATimeBesideALateFetch(t *testing.T) {
	const chains = 6
	for name, c := range map[string]struct {
		took    time.Duration
		end     func(*world, *worklist, *task)
		running int
	}{
		"their chains wait":      {lateFetch / 2, leaveWaiting, 2},
		"their chains are level": {lateFetch / 2, func(w *world, q *worklist, t *task) { w.digest(q, t) }, chains},
		"their chains are quick": {beat, leaveWaiting, chains},
	} {
		w := heldWorld(t, chains, c.took, c.end)
		for chain := 1; chain < chains; chain++ {
			w.publish(chain, 1)
		}
		w.pass(beat)
		w.wantRunning(c.running, "if "+name)
	}
}

func TestALateChainsBacklogLeavesTheOthersTheirTurn(t *testing.T) {
	w := heldWorld(t, 2, lateFetch/2, leaveWaiting)
	w.publish(0, 1)
	w.publish(1, 1)
	w.pass(beat)
	if running := w.validators[0].running; len(running) != 2 || running[1].chain != 1 {
		t.Errorf("%d fetches are under way, and the last is of chain %d", len(running), running[len(running)-1].chain)
	}
}

func TestAQuickChainsSecondHashingsWaitForNoOtherChainsNodes(t *testing.T) {
	w := heldWorld(t, 2, beat, leaveWaiting)
	p := &w.validators[0].planner
	if p.spares(0) || !p.spares(1) {
		t.Errorf("the late chain is spared: %v; the quick one: %v", p.spares(0), p.spares(1))
	}
	if p.inFullUse = intake.OfCPU; p.spares(1) {
		t.Error("it is spared while the hashers are busy")
	}
	w.publish(1, 2*trailsAfter)
	if w.pass(beat); p.spares(1) || !p.late.isQuick(1) {
		t.Error("it is spared while it is behind")
	}
}

func TestOfTwoFetchesOfABlockOnTightLinksTheLaterInTurnIsNeedless(t *testing.T) {
	for name, c := range map[string]struct {
		link     intake.State
		needless int
	}{"tight": {tightLink, 1}, "idle": {intake.State{}, 0}} {
		w := newWorld(t, 2, 1)
		w.publish(0, 1)
		for _, v := range w.validators { // Each takes the other for dead.
			v.link = c.link
			v.running, _ = v.plan(view{state: w.state, index: w.index, now: w.now, team: team{{self: true}}, indexed: noneIndexed})
		}
		w.pass(3 * beat)
		needless := 0
		w.each(func(_ *worklist, t *task) bool {
			if t.needless {
				needless++
			}
			return false
		})
		if w.wantRunning(2, "on "+name+" links"); needless != c.needless {
			t.Errorf("on %s links, %d are needless", name, needless)
		}
	}
}

func TestOnTightLinksAValidatorThatRestsFinishesItsBlocks(t *testing.T) {
	w := newWorld(t, 2, 2)
	for chain, v := range w.validators {
		v.link = tightLink
		w.publish(chain, 1)
	}
	w.pass(2 * beat)
	w.validators[1].resting = true
	w.pass(10 * time.Second)
	w.wantRunning(2, "after a long fetch")
}

func TestWorkThatCanWaitLeavesTheLinksToALogThatIsPressed(t *testing.T) {
	var p logPressure
	now := time.Unix(1, 0)
	during := func(d time.Duration, waits ...bool) (pressed []bool) {
		for k := range int(d / beat) {
			now = now.Add(beat)
			pressed = append(pressed, p.follow(view{now: now, logBytesWait: waits[k%len(waits)]}))
		}
		return slices.Compact(pressed)
	}
	if got := during(time.Minute, true, true, false); !slices.Equal(got, []bool{false}) {
		t.Errorf("with bytes that wait for moments, it is %v", got)
	}
	if got := during(2*pressedSpan+time.Second, true); !slices.Equal(got, []bool{false, true, false, true}) {
		t.Errorf("with bytes that always wait, it is %v", got)
	}
	if got := during(2*relievedAfter, false); !slices.Equal(got, []bool{true, false}) {
		t.Errorf("once none do, it is %v", got)
	}

	d, _ := digesterAlone(t, nil)
	d.Link = new(intake.Link)
	d.Link.Reserve(view{team: team{newMember(work{LogPressed: true}.encode())}}.anyLogIsPressed(false))
	if !d.putsOffSpareWork(0) {
		t.Error("second hashings go on beside a peer's log that is pressed")
	}
}

type arriving bool

func (a arriving) IsArriving() bool { return bool(a) }

// Behind a long queue polls go unheard again and again, and each time a large block's read would begin afresh.
func TestAStalledReadThatIsArrivingIsNotTakenForLost(t *testing.T) {
	if (&task{phase: stalled}).mayBeLost(arriving(true)) || (&task{phase: fetching}).mayBeLost(arriving(false)) {
		t.Error("a read that is getting on would be canceled")
	}
	if !(&task{phase: stalled}).mayBeLost(arriving(false)) {
		t.Error("a read that has had nothing would be awaited")
	}
}
