package cluster

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
)

// world is a cluster in which a test chooses when each thing happens: records are
// committed, applied, requests reach voters, replies come back, voters restart.
type world struct {
	voters    []config.Voter
	floors    []*floor
	committed uint64
	askers    []*asker
	now       time.Time
	shown     uint64 // the highest index shown to anyone
	answers   int
}

type asker struct {
	applied  uint64
	cutFrom  int        // a voter that its requests do not reach
	requests [][]*reply // on their way to each voter
	replies  [][]*reply // on their way back
	latest   []*reply
	// A waiting question arrived at a time, when some index had been shown.
	arrived time.Time
	mustSee uint64
	waiting bool
	floor   uint64 // from the first tally after it arrived, or 0
}

func newWorld(voters, askers int) *world {
	w := &world{committed: 1}
	for i := range voters {
		w.voters = append(w.voters, config.Voter{Name: fmt.Sprint(i)})
		w.floors = append(w.floors, &floor{voting: always})
		w.floors[i].known.Store(true)
	}
	for range askers {
		w.askers = append(w.askers, &asker{
			applied: 1, requests: make([][]*reply, voters), replies: make([][]*reply, voters), latest: make([]*reply, voters),
		})
	}
	return w
}

func (w *world) snapshot(a *asker) *Snapshot {
	return &Snapshot{Index: a.applied, Voters: w.voters}
}

func (w *world) step(t *testing.T, random *rand.Rand, events []string) {
	w.now = w.now.Add(time.Millisecond)
	a := w.askers[random.IntN(len(w.askers))]
	v := random.IntN(len(w.voters))
	switch events[random.IntN(len(events))] {
	case "commit":
		w.committed++
		a.applied = w.committed
	case "apply":
		a.applied = min(a.applied+1, w.committed)
	case "question":
		if !a.waiting {
			a.waiting, a.arrived, a.mustSee, a.floor = true, w.now, w.shown, 0
		}
		fallthrough
	case "ask":
		for v := range w.voters {
			a.requests[v] = append(a.requests[v], &reply{began: w.now, sent: w.snapshot(a)})
		}
	case "cut":
		a.cutFrom = v
	case "serve":
		if v == a.cutFrom && len(w.voters) > 1 {
			break
		}
		for _, r := range a.requests[v] {
			r.floor = w.floors[v].raise(r.sent.Index)
		}
		a.replies[v], a.requests[v] = append(a.replies[v], a.requests[v]...), nil
	case "hear":
		if n := len(a.replies[v]); n > 0 {
			a.latest[v], a.replies[v] = a.replies[v][n-1], nil
		}
	case "restart":
		w.floors[v] = &floor{voting: always}
	case "recover":
		for _, f := range w.floors {
			if !f.known.Load() {
				f.raise(w.committed)
				f.known.Store(true)
			}
		}
	}
	w.answer(t, a)
}

// answer follows Quorum.Await.
func (w *world) answer(t *testing.T, a *asker) {
	var replies []reply
	for _, r := range a.latest {
		if r != nil {
			replies = append(replies, *r)
		}
	}
	tally, ok := countReplies(replies, w.snapshot(a))
	if !ok || !a.waiting {
		return
	}
	if a.floor == 0 && !tally.began.Before(a.arrived) {
		a.floor = tally.floor
	}
	if a.floor == 0 || !tally.reaches(a.floor) {
		return
	}
	if tally.secured.Index < a.mustSee {
		t.Fatalf("showed index %d, after index %d had been shown", tally.secured.Index, a.mustSee)
	}
	a.waiting, w.shown = false, max(w.shown, tally.secured.Index)
	w.answers++
}

func TestNothingOlderIsShownAfterwards(t *testing.T) {
	answers := 0
	for seed := range uint64(300) {
		// Each seed has its own mix, so that some have many restarts and others none.
		random := rand.New(rand.NewPCG(seed, 0))
		events := []string{"commit", "apply", "question", "serve", "hear", "recover", "cut"}
		for range 20 {
			events = append(events, []string{"commit", "apply", "question", "ask", "serve", "serve", "hear", "hear", "restart"}[random.IntN(9)])
		}
		w := newWorld([]int{1, 3, 3, 3, 4, 5}[seed%6], 2)
		for range 5000 {
			w.step(t, random, events)
		}
		answers += w.answers
	}
	if answers < 10000 {
		t.Fatalf("only %d questions were answered, which shows too little", answers)
	}
}

func always() bool { return true }

func TestAVoterThatHasLeftTheLogCountsForNothing(t *testing.T) {
	voting := false
	f := floor{voting: func() bool { return voting }}
	f.known.Store(true)
	if got := f.raise(7); got != floorUnknown {
		t.Errorf("while it rejoins, it gave the floor %d", got)
	}
	if voting = true; f.raise(5) != 7 {
		t.Error("it forgot what it was told meanwhile")
	}
}
