package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// listsTrouble waits for a trouble of a kind whose text has some words.
func (v *node) listsTrouble(kind api.TroubleKind, words string) {
	v.t.Helper()
	waitFor(v.t, "the status to say: "+words, func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool {
			return t.Kind == kind && strings.Contains(t.Text, words)
		})
	})
}

// A's node is alive, and prunes old receipts. The index outgrows its budget, on a disk with ample room.
func TestArchive_TheBudgetDropsNoLogThatTheNodesHavePruned(t *testing.T) {
	n := newNetwork(heavy(t))
	v := n.configure("validator-0")
	v.config.Tuning.IndexBudgetMB = 1
	v.start().status()
	first := n.finalize(600, hello)
	v.says(first[599].Message(0), "valid finalized")
	v.says(first[0].Message(0), "valid finalized")
	v.endpoints[n.A].Tamper(chaintest.Receipts, notFound)

	var last *block
	n.C.Move(n.C.Head().ChildAt(first[599].Time))
	for range 90 {
		last = n.C.Add(slices.Repeat([]chaintest.Log{hello}, 800)...)
	}
	v.shows("cross-unsafe", last)
	v.stop()
	v.start().shows("finalized", first[599])
	v.hasNotLost(first[0].Message(0))
	v.listsTrouble(api.TroubleIndexOverBudget, "exceeds its budget")
}

// No disk has room for 200 years of A.
func TestArchive_TheStatusSaysWhenADiskWillFill(t *testing.T) {
	n, v := alone(t, func(v *node) { v.config.Network.ExpiryWindow = 200 * 365 * 24 * time.Hour })
	v.status()
	for from := n.A.Head().Time; n.A.Head().Time < from+12; {
		n.A.Move(n.A.Head().ChildAt(n.A.Head().Time+1, slices.Repeat([]chaintest.Log{hello}, 2000)...))
	}
	v.listsTrouble(api.TroubleDiskFilling, "will fill in about")
}

func TestArchive_HaltsAndNoticesWorkThoughNoIndexTakesALog(t *testing.T) {
	n, voters := threeVoters(t)
	first := n.C.Add(hello)
	for _, v := range voters {
		v.says(first.Message(0), "valid cross-unsafe")
	}
	for _, v := range voters {
		v.stop()
		v.hasNoRoomFor(n.A)
		v.hasNoRoomFor(n.B)
	}
	launchAll(voters...)
	v := voters[0]
	source, consumer := n.pair()
	v.shows("cross-unsafe", source, consumer)
	v.logs("log index cannot write")
	replace(source)
	v.told("rollback A1: A0 B0")
	v.halt("full")
	if !voters[1].hasHalt("full") {
		t.Error("the halt is not in force")
	}
}
