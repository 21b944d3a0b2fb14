package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// The validator has seen none of the old branch in this life. Nodes that are merely behind must not be taken for a contradiction.
func TestAShorterBranchIsToldFromNodesThatAreBehindAfterARestart(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	v.start()
	a1 := n.A.Add(hello)
	early, posting := n.S.Add(), n.S.Add(post(a1))
	n.S.Finalize(grow(n.S, 3)[2])
	waitFor(t, "finality", func() bool {
		final := v.status().Settlement.Finalized
		return final != nil && *final == n.S.Head().Block
	})
	v.stop()
	n.S.Finalize(n.S.Move(early))
	nodes[0].Lag(posting.Parent.Child()) // One node alone proves nothing.
	v.start()
	for until := time.Now().Add(4 * time.Second); time.Now().Before(until); time.Sleep(lookPace) {
		if halt := v.status().Halt; halt != nil {
			t.Fatalf("the nodes are only behind, but there is a halt: %s", halt.Reason)
		}
	}

	n.S.Finalize(replace(posting))
	waitFor(t, "a halt", func() bool { return v.status().Halt != nil })
}

// The chain has rolled back since the backup, as it may. It is the log that is out of date.
func TestARestoredClusterDoesNotAccuseAChainsNodes(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	n.threeNodes(n.A, v)
	a1 := n.A.Add(hello)
	v.start().shows("cross-unsafe", a1)
	restore := v.backUp()
	replace(a1)
	restore()
	time.Sleep(3 * time.Second) // A node is shown as dissenting after 1 s.
	for _, trouble := range v.status().Diagnosis {
		if trouble.Kind == api.TroubleKind(api.ProblemNoAgreement) || strings.Contains(trouble.Text, "dissents") {
			t.Errorf("every node is honest and up to date, but the status says: %s %s", trouble.Text, trouble.Advice)
		}
	}
}
