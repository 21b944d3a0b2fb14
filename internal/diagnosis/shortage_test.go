package diagnosis_test

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/diagnosis"
)

// reads has every chain build a block, and the first chains read one every so many seconds, or never with zero.
// The others keep up.
func (w *world) reads(paces ...int) func() {
	w.ReadTo = make([]uint64, len(w.Status.Chains))
	return func() {
		w.grow()
		for i, c := range w.Status.Chains {
			head := c.Heads.LocalUnsafe.Number
			if i >= len(paces) {
				w.ReadTo[i] = head
				continue
			}
			if paces[i] > 0 && w.seconds%paces[i] == 0 {
				w.ReadTo[i]++
			}
			next := api.Block{Number: w.ReadTo[i] + 1}
			w.holds[i] = &diagnosis.Hold{First: next, Last: head, RootTop: head, Cause: diagnosis.Cause{
				Root: c.ChainID, Number: next.Number, Lacks: diagnosis.Receipts, Void: api.ChainBlock{ChainID: c.ChainID, Block: next},
			}}
		}
	}
}

func TestAVoidOfAnUnreadBlockIsAdvisedOnlyIfTheValidatorsKeepUp(t *testing.T) {
	const shortage, void, slow = "more cores or bandwidth", "belay void 901", "overloaded, that passes"
	for name, c := range map[string]struct {
		paces      []int
		unreadable bool
		want       string
	}{
		"every chain is read slowly":        {[]int{4, 4, 4}, false, shortage},
		"their reads time out too":          {[]int{4, 4, 4}, true, shortage},
		"nothing is read at all":            {[]int{0, 0, 0}, true, shortage},
		"one chain is read slowly":          {[]int{4}, false, slow},
		"one chain's block is never served": {[]int{0}, true, void},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			if c.unreadable {
				w.Status.Chains[0].Problems = []api.Problem{{Kind: api.ProblemUnreadable, Block: &api.Block{Number: 1}}}
			}
			w.run(50*time.Second, w.reads(c.paces...))
			advice := w.advice()
			if !strings.Contains(advice, c.want) || (c.want != void && strings.Contains(advice, "belay void")) {
				t.Errorf("want %q in %s", c.want, advice)
			}
		})
	}
}

func TestAValidatorThatIsBusyInWavesAdvisesNothingUndoneUntilTheyEnd(t *testing.T) {
	w := newWorld(t)
	w.holds[0] = heldBy(902, 1, 1)
	for range 60 {
		w.Busy = w.seconds%6 == 0
		if w.run(time.Second); strings.Contains(w.advice(), "abandon") {
			t.Fatalf("at %d s: %s", w.seconds, w.advice())
		}
	}
	w.Busy = false
	if w.run(11 * time.Second); !strings.Contains(w.advice(), "belay chains abandon 902 --force") {
		t.Error(w.advice())
	}
}

func TestNoVoidIsAdvisedOfABlockThatOnlyAwaitsItsSecondHashing(t *testing.T) {
	w := newWorld(t)
	w.Status.Chains[0].Problems = []api.Problem{{Kind: api.ProblemAwaitsHashing, Block: &api.Block{Number: 1}}}
	w.run(time.Minute)
	if advice := w.advice(); !strings.Contains(advice, "serves the block's receipts") || strings.Contains(advice, "void") {
		t.Error(advice)
	}
}

func TestAVoidIsAdvisedThoughMostChainsEachHaveALostBlock(t *testing.T) {
	w := newWorld(t)
	for i := range 2 {
		w.Status.Chains[i].Problems = []api.Problem{{Kind: api.ProblemUnreadable, Denied: true, Block: &api.Block{Number: 1}}}
	}
	if w.run(50*time.Second, w.reads(0, 0)); !strings.Contains(w.advice(), "belay void 901") {
		t.Errorf("no void is advised: %s", w.advice())
	}
}

func TestFallingBehindComesBeforeItsStallsAndExplainsASilence(t *testing.T) {
	w := newWorld(t)
	w.Reported = []api.Trouble{{Kind: api.TroubleFallingBehind, Advice: "Add cores."}}
	w.Status.Chains[0].Problems = []api.Problem{{Kind: api.ProblemSilent}}
	w.run(20*time.Second, w.reads(4, 4, 4))
	advice := w.advice()
	if !strings.HasPrefix(advice, "falling-behind") || !strings.Contains(advice, "slow to hear") || strings.Contains(advice, "abandon") {
		t.Error(advice)
	}
}

func TestAStallOfSeveralBlocksIsToldOnce(t *testing.T) {
	w := newWorld(t)
	for i := range w.holds {
		w.holds[i] = heldBy(902, 1, 1)
		w.holds[i].Lacks, w.holds[i].Void = diagnosis.Receipts, api.ChainBlock{ChainID: w.Status.Chains[i].ChainID, Block: api.Block{Number: 1}}
	}
	w.run(20 * time.Second)
	w.timeline.Explain(w.now(), &w.Status)
	if all := w.Status.Diagnosis; len(all) != 1 || strings.Count(all[0].Text, "has not been read") != 1 {
		t.Errorf("got %+v", all)
	}
}
