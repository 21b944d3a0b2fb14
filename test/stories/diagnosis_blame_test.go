package stories

import (
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestDiagnosisBlamesTheBlockThatNamesAnUnbuiltSource(t *testing.T) {
	n, v := alone(t, countSeconds)
	n.C.Pause() // It never passes that timestamp.
	m := n.C.Add(hello).Message(0)
	m.Identifier.BlockNumber, m.Identifier.Timestamp = 1_000_000, genesisTime+3000
	a1 := n.A.Add(hello, consume(m))
	n.B.Add(consume(a1.Message(0)))
	var troubles []api.Trouble
	waitFor(t, "a stall", func() bool {
		troubles = v.status().Diagnosis
		return len(troubles) > 0 && troubles[0].Kind == api.TroubleStalled
	})
	if got := troubles[0]; len(troubles) > 1 || got.ChainID != n.A.ID || !strings.Contains(got.Advice, a1.Hash.Hex()) {
		t.Fatalf("the diagnosis is %+v", troubles)
	}
}

// B1 forges a log of A2, which A's node has pruned. Only a node of A can end the wait.
func TestDiagnosis_TheChainIsNamedWhoseBlockCannotBeReadAgain(t *testing.T) {
	n, v := alone(t)
	a := n.finalize(5, hello)
	v.shows("finalized", a[4])
	v.says(a[1].Message(0), "valid finalized")
	n.A.Forget(a[:3]...)
	n.B.Add(consume(forged(a[1].Message(0))))
	waitFor(t, "a problem that names A", func() bool {
		return slices.ContainsFunc(v.status().Chains[1].Problems, func(p api.Problem) bool { return strings.Contains(p.Detail, "of chain "+n.A.ID.String()) })
	})
}

// The validator has seen none of the old branch in this life. Nodes that are merely behind must not be taken for a contradiction.
func TestDiagnosis_AShorterBranchIsToldFromNodesThatAreBehindAfterARestart(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	v.start()
	a1 := n.A.Add(hello)
	early, posting := n.S.Add(), n.S.Add(post(a1))
	n.S.Finalize(grow(n.S, 3)[2])
	v.hasFinalized(n.S.Head())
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
func TestDiagnosis_ARestoredClusterDoesNotAccuseAChainsNodes(t *testing.T) {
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

// The catching up waits for settlement's next block, and then reads all since the backup, which may take hours.
// The nodes are polled in turn, so one has differed for a second before the others have.
func TestDiagnosis_AClusterThatCatchesUpAfterARestoreDoesNotAccuseAChainsNodes(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	n.threeNodes(n.A, v)
	a1 := n.A.Add(hello)
	v.start().shows("cross-unsafe", a1)
	restore := v.backUp()
	replace(a1)
	restore()
	v.confirm()
	waitFor(t, "a reply of every node", func() bool {
		return !slices.ContainsFunc(v.status().Chains[0].Nodes, func(node api.NodeStatus) bool { return node.Head == nil })
	})
	for until := time.Now().Add(3 * time.Second); time.Now().Before(until); time.Sleep(lookPace) {
		v.accusesNoNode()
	}
}

func TestDiagnosis_ARollbackThatHasWaitedLongForSettlementAccusesNoNode(t *testing.T) {
	v := rollbackThatWaits(t)
	waitFor(t, "the status to name the wait", v.namesAWaitForSettlement)
	v.accusesNoNode()
}

func TestDiagnosis_ARollbackAccusesNoNodeInTheFirstSecondsOfItsWait(t *testing.T) {
	v := rollbackThatWaits(t)
	waitFor(t, "the status to name the wait", func() bool {
		v.accusesNoNode()
		return v.namesAWaitForSettlement()
	})
}

// rollbackThatWaits returns a validator whose chain A shows a rival, while settlement's newest block cannot be read.
func rollbackThatWaits(t *testing.T) *node {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	v.endpoints[n.S].Hold(chaintest.Receipts)
	n.S.Add()
	replace(a1)
	return v
}

func (v *node) namesAWaitForSettlement() bool {
	return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool { return t.Kind == api.TroubleKind(api.ProblemAwaitsSettlement) })
}

func (v *node) accusesNoNode() {
	v.t.Helper()
	for _, trouble := range v.status().Diagnosis {
		if trouble.Kind == api.TroubleKind(api.ProblemNoAgreement) || strings.Contains(trouble.Text, "dissents") {
			v.t.Fatalf("every node is honest and up to date, but the status says: %s %s", trouble.Text, trouble.Advice)
		}
	}
}

// The node lies once, so only the validator that had asked it knows.
func TestDiagnosis_EveryStatusNamesANodeThatOneValidatorCaughtLying(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	nodes := n.threeNodes(n.A, voters...)
	start(voters...)
	var lied atomic.Bool
	truth, lie := hex.EncodeToString([]byte("a secret")), hex.EncodeToString([]byte("a rumour"))
	for _, node := range nodes {
		node.Tamper(chaintest.Receipts, func(reply string) string {
			if strings.Contains(reply, truth) && !lied.Swap(true) {
				return strings.ReplaceAll(reply, truth, lie)
			}
			return reply
		})
	}
	naming := func() (count int) {
		for _, v := range voters {
			if slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool { return strings.Contains(t.Text, "dissents") }) {
				count++
			}
		}
		return count
	}
	waitFor(t, "a lie to be caught", func() bool { // A slow reply may be overtaken by another node's, and never read.
		lied.Store(false)
		voters[0].shows("cross-unsafe", n.A.Add(chaintest.Emit("a secret")))
		time.Sleep(2 * time.Second)
		return naming() > 0
	})
	if count := naming(); count < len(voters) {
		t.Errorf("only %d of 3 validators name the node that lied", count)
	}
}

// The backup holds a halt that was resumed in the lost log. B went on only after that resume.
func TestDiagnosis_ARestoredClusterAccusesNoChainOfIgnoringAHaltThatMayHaveBeenOver(t *testing.T) {
	n, v := alone(t)
	halt := v.halt("a drill")
	restore := v.backUp()
	v.resume(halt)
	consumeAfter := func(seconds uint64) *block {
		at := uint64(time.Now().Unix()) + seconds
		source := n.A.Move(n.A.Head().ChildAt(at, hello))
		n.B.Move(n.B.Head().ChildAt(at))
		return n.B.Add(consume(source.Message(0)))
	}
	accusation := func(of *block) string {
		v.shows("cross-unsafe", of)
		text := fmt.Sprint(v.status().Diagnosis)
		_, accusation, _ := strings.Cut(text, "ignores it")
		return accusation
	}
	lawful := consumeAfter(3) // A chain is allowed 2 s for its clock.
	time.Sleep(2 * time.Second)
	restore()
	v.confirm()
	n.S.Add()
	if said := accusation(lawful); said != "" {
		t.Errorf("the status says that B ignores the halt%s", said)
	}
	if said := accusation(consumeAfter(10)); !strings.Contains(said, "consumed 1 message since") {
		t.Errorf("B has consumed a message since the restore, and the status says %q", said)
	}
}

// Until it is confirmed the cluster records nothing, so settlement's nodes are rightly ahead of it.
func TestDiagnosis_ARestoredClusterDoesNotAccuseSettlementsNodes(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	n.threeNodes(n.S, v)
	restore := v.start().backUp()
	n.S.Add()
	n.S.Finalize(n.S.Add())
	restore()
	passesUnstalled(t, 4*time.Second)
	for _, trouble := range v.status().Diagnosis {
		if !slices.Contains([]api.TroubleKind{api.TroubleHalted, api.TroubleRestored, api.TroubleAwaitsTakeover}, trouble.Kind) {
			t.Errorf("every node is honest and up to date, but the status says: %s %s", trouble.Text, trouble.Advice)
		}
	}
}

// BelayNodeDissents and BelayCannotFollow page if any one validator shows these.
func TestDiagnosis_AValidatorWithoutAQuorumDoesNotAccuseSettlementsNodes(t *testing.T) {
	n, voters := threeVoters(t)
	voters[0].shows("cross-unsafe", n.A.Add(hello))
	killAll(voters[1:]...)
	n.S.Add()
	n.S.Finalize(n.S.Add())
	time.Sleep(4 * time.Second)
	for line := range strings.Lines(voters[0].scraped()) {
		if strings.HasSuffix(line, " 1\n") && (strings.Contains(line, `"dissenting"`) || strings.Contains(line, `"no-agreement"`)) {
			t.Errorf("every node is honest and up to date, but the metrics have %s", line)
		}
	}
}

func (v *node) scraped() string {
	response, err := http.Get("http://" + v.config.Listen.RPC + "/metrics")
	must(v.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(v.t, err)
	return string(text)
}

// Belay acts on neither rollback at once, and meanwhile the chain's only node is off the agreed branch.
func TestDiagnosis_APlainRollbackAccusesNoNode(t *testing.T) {
	for name, posted := range map[string]bool{"a rival with no child": false, "a posted block": true} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			a1 := n.A.Add(hello)
			v.shows("cross-unsafe", a1)
			if posted {
				n.S.Add(post(a1))
				v.shows("cross-safe", a1)
			}
			n.S.Pause()
			n.A.Pause()
			rival := a1.Parent.Last().ChildAt(a1.Time+1, emit("a rival"))
			if posted {
				rival = rival.Child()
			}
			v.endpoints[n.A].Lag(rival)
			for until := time.Now().Add(4 * time.Second); time.Now().Before(until); time.Sleep(lookPace) {
				v.accusesNoNode()
			}
		})
	}
}

func TestDiagnosis_AFieldThatIsNewInTheHeadersIsNamed(t *testing.T) {
	n, v := alone(t)
	v.shows("cross-unsafe", n.A.Add(hello))
	v.endpoints[n.S].Tamper(chaintest.Everything, func(reply string) string {
		return strings.ReplaceAll(reply, `"baseFeePerGas":null`, `"baseFeePerGas":"0x1"`)
	})
	waitFor(t, "the cause in the status", func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool {
			return strings.Contains(t.Text, "answers, but its headers have a field") && strings.Contains(t.Advice, "debug_getRawHeader")
		})
	})
}
