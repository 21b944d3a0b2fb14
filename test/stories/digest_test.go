package stories

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// count has an endpoint count some calls as faulted, and answer them truly.
func count(e *chaintest.Endpoint, calls chaintest.Calls) {
	e.Tamper(calls, func(reply string) string { return reply })
}

// hasProblem waits until the validator's status gives a chain a kind of problem, or with "" none.
func (v *node) hasProblem(c *chain, want api.ProblemKind) {
	v.t.Helper()
	eventually(v.t, "the problem of "+c.Name, string(want), func() (kinds string) {
		chains := v.status().Chains
		for _, problem := range chains[slices.IndexFunc(chains, func(s api.ChainStatus) bool { return s.ChainID == c.ID })].Problems {
			kinds += string(problem.Kind)
		}
		return kinds
	})
}

func TestTheOnlyValidatorThatHearsASourceDecidesItsLateConsumer(t *testing.T) {
	n, voters := threeVoters(t)
	v := voters[2]
	for _, cut := range voters[:2] {
		cut.endpoints[n.A].Hold(chaintest.Everything)
	}
	a1 := n.A.Add(hello)
	v.says(a1.Message(0), "valid cross-unsafe")
	replace(a1)
	v.shows("rolled-back", a1)

	// A block's timestamp and chain decide whose turn comes first. Among these, v's comes last at least once.
	b0, c0 := n.B.Head(), n.C.Head()
	for later := range uint64(3) {
		late := consume(a1.Message(0))
		v.shows("invalid", n.B.Move(b0.ChildAt(a1.Time+later, late)), n.C.Move(c0.ChildAt(a1.Time+later, late)))
	}
}

func TestAConsumerSeenBeforeARollbackFallsWithNoFurtherWordFromTheSource(t *testing.T) {
	n, v := alone(t)
	v.endpoints[n.B].Hold(chaintest.Receipts)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", a1)
	v.shows("needs receipts B1", b1)
	v.shows("cross-unsafe", replace(a1))

	v.endpoints[n.A].Hold(chaintest.Everything)
	v.endpoints[n.S].Hold(chaintest.Everything)
	v.endpoints[n.B].Heal()
	v.told("rollback A1: A0", "rollback A1: B0")
}

func TestAnOversizeBlockIsFetchedOnceAndStaysLocalUnsafe(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.Tuning.MaxBlockLogs = 3
	v.start()
	c1 := n.C.Add(hello, hello, hello)
	v.shows("cross-unsafe", c1)
	big := n.A.Head().Child(hello, hello, hello, hello)
	count(v.endpoints[n.A], chaintest.Receipts+`","params":["`+chaintest.Calls(big.Hash.Hex()))
	n.A.Move(big)
	v.hasProblem(n.A, api.ProblemOversize)
	v.withholds(big.Message(0))

	// The blocks above it still fall with their sources, and other chains go on.
	above := n.A.Add(consume(c1.Message(0)))
	v.shows("cross-unsafe", n.B.Add(hello))
	waitFor(t, "the block above to be digested", func() bool { return v.ask(checkOf(above.Message(0), api.CrossUnsafe)) == "retry below-level" })
	replace(c1)
	v.told("rollback C1: A1 C0")
	if fetches := v.endpoints[n.A].Faulted(); fetches != 1 {
		t.Errorf("it was fetched %d times", fetches)
	}
	v.shows("cross-unsafe", replace(big), n.A.Add()) // A sibling of the block to rebuild on needs a child.
	v.hasProblem(n.A, "")
}

func TestABlockWhoseReceiptsNoNodeServesIsAProblemUntilOneDoes(t *testing.T) {
	n, v := alone(t)
	v.endpoints[n.A].Tamper(chaintest.Receipts, half)
	a1 := n.A.Add(hello)
	v.hasProblem(n.A, api.ProblemUnreadable)
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", a1)
	v.hasProblem(n.A, "")
}

func (v *node) peakMegabytes() (megabytes int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", v.process.Process.Pid))
	must(v.t, err)
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(line, &megabytes)
	must(v.t, err)
	return megabytes >> 10
}

func TestRepliesThatSwellWhenDecodedTakeNoMemory(t *testing.T) {
	n, v := alone(t)
	v.shows("cross-unsafe", n.A.Add(hello))
	before := v.peakMegabytes()
	bomb := `{"result":[{"logs":[` + strings.Repeat("{},", 3<<20)
	v.endpoints[n.A].Tamper(chaintest.Receipts, func(string) string { return bomb })
	blocks := grow(n.A, 3)
	v.meetsFault(n.A, 6)
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", blocks...)
	if grew := v.peakMegabytes() - before; grew > 200 {
		t.Errorf("replies of 9 MB took %d MB", grew)
	}
}

func TestAFloodOfUnknownHashesReachesANodeAtASetRate(t *testing.T) {
	const perSecond = 20 // the default, of which a second's worth may come at once
	n, v := alone(t)
	unknown := common.Hash{0xfe, 0xed, 0xfa, 0xce}
	count(v.endpoints[n.A], "0xfeedface")
	began := time.Now()
	for k := range 1000 {
		unknown[30], unknown[31] = byte(k>>8), byte(k)
		if report, err := v.client.BlockByHash(t.Context(), n.A.ID, unknown); err == nil && report.Standing != api.Unknown {
			t.Fatalf("an unknown block is %s", report.Standing)
		}
	}
	asked, allowed := v.endpoints[n.A].Faulted(), perSecond*(1+time.Since(began).Seconds())
	if asked == 0 || float64(asked) > allowed+2 { // The last read may be of two requests.
		t.Errorf("the node was asked %d times, where %.0f are allowed", asked, allowed)
	}
	v.shows("cross-unsafe", n.A.Add(hello))
}

// ring publishes two blocks of one timestamp. B's consumes each of A's logs in
// turn, which takes an edge for each. A's last log consumes B's first, or B's last.
func (n *network) ring(edges int, circular bool) (a, b *block) {
	a0, b0 := n.A.Head(), n.B.Head()
	fromB := b0.Foresee(0, hello)
	if circular {
		fromB = b0.Foresee(uint32(edges+1), hello)
	}
	aLogs := append(slices.Repeat([]chaintest.Log{hello}, edges-1), consume(fromB))
	bLogs := []chaintest.Log{hello}
	for k, log := range aLogs {
		bLogs = append(bLogs, consume(a0.Foresee(uint32(k), log)))
	}
	return n.A.Move(a0.Child(aLogs...)), n.B.Move(b0.Child(append(bLogs, hello)...))
}

func TestACircleThatOnlyTheLastPieceOfADigestClosesIsFound(t *testing.T) {
	n, v := alone(heavy(t))
	a1, b1 := n.ring(1<<15+1, true)
	v.shows("invalid", a1, b1)
	v.told("cycle A1: A0 B0")
}
