package diagnosis_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/diagnosis"
	"github.com/meridian-network/belay/message"
)

var start = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

func id(n uint64) message.ChainID { return message.ChainIDFromUint64(n) }

// world is settlement (900) and three chains (901 to 903), each with three nodes, on a clock of its own.
type world struct {
	t *testing.T
	diagnosis.Survey
	timeline *diagnosis.Timeline
	seconds  int
	waits    map[[2]int]*api.Wait // by chain and level
	holds    [3]*diagnosis.Hold
	fallen   api.Block
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, timeline: new(diagnosis.Timeline), waits: map[[2]int]*api.Wait{}}
	w.WaitsFor = func(chain int, level api.Level) *api.Wait { return w.waits[[2]int{chain, int(level)}] }
	w.Holds = func() []*diagnosis.Hold { return w.holds[:] }
	w.Fell = func(_ int, b api.Block) bool { return b == w.fallen }
	source := func() api.Source {
		return api.Source{Agree: 2, Nodes: []api.NodeStatus{
			{Name: "a", State: api.NodeHealthy}, {Name: "b", State: api.NodeHealthy}, {Name: "c", State: api.NodeHealthy},
		}}
	}
	w.Status.Settlement = api.SettlementStatus{ChainID: id(900), Head: new(api.Block), Finalized: new(api.Block), Source: source()}
	for i := range uint64(3) {
		heads := api.Heads{LocalUnsafe: new(api.Block), CrossUnsafe: new(api.Block), CrossSafe: new(api.Block), Finalized: new(api.Block)}
		w.Status.Chains = append(w.Status.Chains, api.ChainStatus{ChainID: id(901 + i), Heads: heads, Posted: new(api.Block), Source: source()})
	}
	return w
}

func (w *world) now() time.Time { return start.Add(time.Duration(w.seconds) * time.Second) }

// run lets time pass, with a survey after each second's steps.
func (w *world) run(span time.Duration, steps ...func()) {
	for range int(span / time.Second) {
		w.seconds++
		for _, step := range steps {
			step()
		}
		w.timeline = w.timeline.Observe(w.now(), w.Survey)
	}
}

// grow adds a block to settlement, and one to each chain that is cross-unsafe at once.
func (w *world) grow() {
	w.Status.Settlement.Head.Number++
	for _, c := range w.Status.Chains {
		c.Heads.LocalUnsafe.Number++
		c.Heads.CrossUnsafe.Number++
	}
}

func (w *world) every(seconds int, step func()) func() {
	return func() {
		if w.seconds%seconds == 0 {
			step()
		}
	}
}

func (w *world) post(chains ...int) func() {
	return func() {
		for _, i := range chains {
			c := w.Status.Chains[i]
			*c.Posted, *c.Heads.CrossSafe = *c.Heads.CrossUnsafe, *c.Heads.CrossUnsafe
		}
	}
}

// heldBy is a hold on some blocks, for want of the receipts of another chain's first.
func heldBy(root, first, last uint64) *diagnosis.Hold {
	return &diagnosis.Hold{First: api.Block{Number: first}, Last: last, RootTop: 1, Cause: diagnosis.Cause{Root: id(root), Number: 1, Lacks: diagnosis.Receipts}}
}

func (w *world) finalize() { *w.Status.Settlement.Finalized = *w.Status.Settlement.Head }

// want compares the diagnosis with lines of: kind, chain, name, the second since when, and who is held up.
func (w *world) want(lines ...string) []api.Trouble {
	w.t.Helper()
	status := w.Status
	status.Chains = slices.Clone(status.Chains)
	w.timeline.Explain(w.now(), &status)
	var got []string
	for _, t := range status.Diagnosis {
		got = append(got, strings.Join(strings.Fields(fmt.Sprintln(t.Kind, t.ChainID, t.Name, t.Since.Sub(start).Seconds(), t.HoldsUp)), " "))
		if !strings.HasSuffix(t.Text, ".") || t.Advice == "" || strings.Contains(t.Text+t.Advice, "%!") {
			w.t.Errorf("badly put: %+v", t)
		}
	}
	if !slices.Equal(got, lines) {
		w.t.Fatalf("at %d s: got %q, want %q", w.seconds, got, lines)
	}
	return status.Diagnosis
}

func TestAnIdleOrSteadyNetworkHasNoTrouble(t *testing.T) {
	w := newWorld(t)
	w.run(time.Hour)
	w.want()
	for range 100 {
		w.run(time.Minute, w.grow, w.every(20*60, w.post(0, 1, 2)), w.every(384, w.finalize))
		w.want()
	}
}

func TestADeadChainComesFirstWithThoseThatWaitForIt(t *testing.T) {
	w := newWorld(t)
	chains := w.Status.Chains
	chains[2].Name, chains[0].Nodes[1].State = "three", api.NodeDissenting
	w.Self.Members = []api.Member{{Name: "v0", Alive: true}, {Name: "v1"}}
	w.run(5 * time.Second)
	chains[2].Problems = []api.Problem{{Kind: api.ProblemSilent, Detail: "no node answers"}}
	chains[2].Silent, w.holds[0], w.holds[1] = true, heldBy(903, 1, 1), heldBy(903, 1, 1)
	w.run(time.Second)
	w.want("silent 903 6 [901 902]", "dissenting 901 b 1 []", "validator-down 0 v1 1 []")
	w.run(59 * time.Second)
	got := w.want("silent 903 6 [901 902]", "dissenting 901 b 1 []", "validator-down 0 v1 1 []")
	if !strings.Contains(got[0].Text, "chain 903 (three)") || !strings.Contains(got[0].Advice, "`belay chains abandon 903 ") ||
		!strings.Contains(got[1].Text, "No node is left to spare") {
		t.Errorf("got %+v", got)
	}

	chains[2].Abandoned, w.holds, chains[0].Nodes[1].State, w.Self.Members = true, [3]*diagnosis.Hold{}, api.NodeHealthy, nil
	w.run(time.Second)
	w.want("abandoned 903 66 []")
	chains[2].Retired = true
	w.want()
}

func TestAStallWithNoOtherCauseNamesTheBlockAwaited(t *testing.T) {
	w := newWorld(t)
	for i := range 3 {
		w.holds[i] = heldBy(902, 1, 1)
	}
	w.run(10 * time.Second)
	w.want()
	w.run(time.Second)
	w.want("stalled 902 1 [901 903]")
	w.run(time.Hour)
	w.want("stalled 902 1 [901 903]")
}

func TestAStallIsTimedByTheBlockThatWaits(t *testing.T) {
	for name, story := range map[string]struct {
		holdAt func(second uint64) *diagnosis.Hold
		want   []string
	}{
		"each new block is held for a moment": {func(s uint64) *diagnosis.Hold { return heldBy(902, s, s+2) }, nil},
		"the chain rises, but falls behind":   {func(s uint64) *diagnosis.Hold { return heldBy(902, s, 2*s) }, []string{"stalled 902 10 [901]"}},
		"one block is held now and then": {func(s uint64) *diagnosis.Hold {
			return map[bool]*diagnosis.Hold{true: heldBy(902, 1, 1)}[s%4 == 0]
		}, []string{"stalled 902 4 [901]"}},
		"each block names one that its source has only just built": {func(s uint64) *diagnosis.Hold {
			hold := heldBy(902, s, 100)
			hold.Number, hold.RootTop = s, s
			return hold
		}, nil},
		"another chain holds it last, for a moment": {func(s uint64) *diagnosis.Hold { return heldBy(902+s/60, 1, 1) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.run(time.Minute, func() { w.holds[0] = story.holdAt(uint64(w.seconds)) })
			w.want(story.want...)
		})
	}
}

func TestABlockDoesNotInheritTheWaitOfOneThatFell(t *testing.T) {
	w := newWorld(t)
	w.holds[0] = heldBy(901, 1, 1)
	w.run(time.Minute)
	w.want("stalled 901 1 []")
	w.fallen, w.holds[0] = w.holds[0].First, heldBy(901, 1, 1)
	w.holds[0].First.Hash[0]++
	w.run(time.Second)
	w.want()
}

func TestAChainThatOwesARebuildIsThreatenedOnlyOnceOthersHaveWaited(t *testing.T) {
	w := newWorld(t)
	w.Status.Chains[1].Rebuild, w.holds[0] = &api.Rebuild{Notice: 4}, heldBy(902, 1, 1)
	w.run(10 * time.Second)
	early := w.want("rebuild-owed 902 1 []")[0].Advice
	w.run(time.Second)
	late := w.want("rebuild-owed 902 1 [901]")[0].Advice
	if strings.Contains(early, "abandon") || !strings.Contains(late, "`belay chains abandon 902 --force --reason TEXT` ends the wait") {
		t.Errorf("the advice is %q, and then %q", early, late)
	}
}

func TestAVoidComesWithAWarningAfterARestore(t *testing.T) {
	w := newWorld(t)
	w.Status.Chains[0].Problems = []api.Problem{{Kind: api.ProblemUnreadable, Block: new(api.Block), Detail: "block 1 cannot be read"}}
	for _, w.Restoring = range []bool{true, false} {
		w.run(time.Second)
		if advice := w.want("unreadable 901 1 []")[0].Advice; strings.Contains(advice, "finalized before the restore") != w.Restoring {
			t.Errorf("restoring is %t, and the advice is %q", w.Restoring, advice)
		}
	}
}

func TestAChainThatPostsOneBlockNowAndThenIsLate(t *testing.T) {
	w := newWorld(t)
	w.run(5*time.Minute, w.grow, w.every(12, w.post(0, 1, 2)), w.finalize)
	w.waits[[2]int{1, int(api.CrossSafe)}] = &api.Wait{For: api.NeedPosting, ChainID: id(901)}
	a := w.Status.Chains[0]
	a.Heads.LocalUnsafe.Number += 1500
	w.run(2*time.Minute, w.grow, w.every(12, w.post(1, 2)), w.every(4, func() { a.Posted.Number++ }), w.finalize)
	w.want("not-posting 901 301 [902]")
}

func TestAChainThatStopsPostingIsNoticedByItsOwnPace(t *testing.T) {
	w := newWorld(t)
	w.run(5*time.Minute, w.grow, w.every(30, w.post(0, 1, 2)), w.finalize)
	w.waits[[2]int{1, int(api.CrossSafe)}] = &api.Wait{For: api.NeedPosting, ChainID: id(901)}
	w.waits[[2]int{2, int(api.CrossSafe)}] = &api.Wait{For: api.NeedPosting, ChainID: id(903)}
	others := []func(){w.grow, w.every(30, w.post(1, 2)), w.finalize}
	w.run(80*time.Second, others...)
	w.want()
	w.run(10*time.Second, others...)
	w.want("not-posting 901 301 [902]")

	t.Log("a long outage does not hide the next for as long")
	w.run(time.Hour, others...)
	w.run(time.Second, w.post(0))
	w.want()
	w.run(5*time.Minute, others...)
	w.want("not-posting 901 3992 [902]")
}

func TestSettlementThatStopsFinalizingHoldsUpEveryChain(t *testing.T) {
	w := newWorld(t)
	w.run(2*time.Minute, w.grow, w.post(0, 1, 2), w.every(12, w.finalize))
	w.run(62*time.Second, w.grow, w.post(0, 1, 2))
	w.want("not-finalizing 900 121 [901 902 903]")
}

func TestAHaltOrAWithheldHeadShowsBeforeAnySurvey(t *testing.T) {
	w := newWorld(t)
	w.seconds = 9
	w.Status.Halts = []api.Halt{{Number: 1, Act: api.Act{At: start}}}
	w.Status.Chains[1].Heads.LocalUnsafe = nil
	w.want("halted 0 0 []", "unconfirmed 902 9 []")
	w.Status.Chains[1].Rebuild = &api.Rebuild{Notice: 4}
	w.want("halted 0 0 []", "rebuild-owed 902 9 []")
}

func TestAFailingArchiveIsOneWarning(t *testing.T) {
	w := newWorld(t)
	w.Self.History = []api.History{{ChainID: id(901)}, {ChainID: id(902), ArchiveProblem: "403"}, {ChainID: id(903), ArchiveProblem: "403"}}
	w.run(time.Second)
	w.want("archive-failing 0 1 []")
}

func TestAChainThatHasNeverPostedIsATroubleAfterAMinute(t *testing.T) {
	w := newWorld(t)
	w.NeverPosted = []message.ChainID{id(901)}
	w.waits[[2]int{1, int(api.CrossSafe)}] = &api.Wait{For: api.NeedPosting, ChainID: id(901), Number: 1}
	w.run(time.Minute, w.grow, w.post(1, 2), w.finalize)
	w.want()
	w.run(5*time.Second, w.grow, w.post(1, 2), w.finalize)
	if got := w.want("not-posting 901 1 [902]"); !strings.Contains(got[0].Advice, "must be derived") {
		t.Errorf("got %+v", got)
	}
}

// restart replaces the timeline as a validator would, after it has been down for a while.
func (w *world) restart(down time.Duration, meanwhile ...func()) {
	saved := w.timeline.Paces(w.now(), w.Status)
	w.seconds += int(down / time.Second)
	for _, step := range meanwhile {
		step()
	}
	w.timeline = new(diagnosis.Timeline).Recall(w.now(), saved, w.Survey)
}

func TestARestartHidesNoLateBatchAndItsOutageMakesNone(t *testing.T) {
	w := newWorld(t)
	all, twoOfThree := w.every(10, w.post(0, 1, 2)), w.every(10, w.post(1, 2))
	w.run(65*time.Second, w.grow, all, w.finalize)
	w.restart(time.Hour)
	w.run(2*time.Second, w.grow, w.finalize)
	w.want()
	w.restart(time.Hour, w.post(0, 1, 2))
	w.run(3*time.Second, w.grow, all, w.finalize)

	w.run(70*time.Second, w.grow, twoOfThree, w.finalize)
	w.want("not-posting 901 7271 []")
	w.restart(10 * time.Second)
	w.run(2*time.Second, w.grow, twoOfThree, w.finalize)
	w.want("not-posting 901 7281 []")

	w.Restoring = true
	w.restart(0)
	w.run(2*time.Second, w.grow, twoOfThree, w.finalize)
	w.want()
}
