package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// troubleOf returns the text and the advice of a validator's troubles of one kind.
func (v *node) troubleOf(kind api.TroubleKind) (words string) {
	for _, t := range v.status().Diagnosis {
		if t.Kind == kind {
			words += t.Text + " " + t.Advice
		}
	}
	return words
}

func (v *node) tellsOf(kind api.TroubleKind, words string) {
	v.t.Helper()
	waitFor(v.t, fmt.Sprintf("%s to say %q", kind, words), func() bool { return strings.Contains(v.troubleOf(kind), words) })
}

func TestDiagnosis_MessagesConsumedAgainstAHaltStillCountOnceFinalAndAfterARestart(t *testing.T) {
	n, v := alone(t)
	a1 := n.finalize(1, hello)[0]
	v.shows("finalized", a1)
	halt := v.halt("an exploit")
	time.Sleep(4 * time.Second)
	n.B.Fill()
	b1 := n.B.Add(chaintest.Consume(a1.Message(0)))
	v.tellsOf(api.TroubleIgnoresHalt, "consumed 1 message since")
	n.S.Finalize(n.S.Add(post(b1)))
	v.shows("finalized", b1)
	if said := v.troubleOf(api.TroubleIgnoresHalt); !strings.Contains(said, "consumed 1 message since") {
		t.Fatalf("once the block is final, the status says %q", said)
	}
	v.stop()
	v.start()
	n.B.Add(chaintest.Consume(a1.Message(0)))
	v.tellsOf(api.TroubleIgnoresHalt, "consumed 2 messages since")
	if v.resume(halt); v.troubleOf(api.TroubleIgnoresHalt) != "" {
		t.Error("the trouble outlasts its halt")
	}
}

func TestDiagnosis_ARestartDoesNotHideAChainThatHasStoppedPosting(t *testing.T) {
	n, v := alone(t)
	for range 4 {
		b := n.A.Add(hello)
		v.shows("cross-unsafe", b)
		time.Sleep(3 * time.Second)
		n.S.Add(post(b))
		v.shows("cross-safe", b)
		time.Sleep(3 * time.Second)
	}
	n.A.Add(hello)
	defer n.keepProducing(n.S, time.Second)()
	time.Sleep(45 * time.Second)
	isOfA := func(t api.Trouble) bool { return t.Kind == api.TroubleNotPosting && t.ChainID == n.A.ID }
	isLate := func() bool { return slices.ContainsFunc(v.status().Diagnosis, isOfA) }
	waitFor(t, "the batch to be late", isLate)
	v.stop()
	v.start()
	waitFor(t, "the batch to be late still", isLate)
}

func TestDiagnosis_AVoidIsAdvisedThoughTheNodesOfMostChainsDenyABlock(t *testing.T) {
	n, v := alone(t)
	var lost []*block
	for _, c := range []*chain{n.A, n.B} {
		v.endpoints[c].Tamper(chaintest.Receipts, notFound)
		lost = append(lost, c.Add(hello))
	}
	time.Sleep(30 * time.Second)
	for _, b := range lost {
		v.tellsOf(api.TroubleKind(api.ProblemUnreadable), fmt.Sprintf("belay void %v %v", b.Chain.ID, b.Hash))
	}
}
