package stories

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// The chain stays on the block, whose logs are never read.
func TestDigest_AVoidEndsTheWaitForAPublishedBlockThatCannotBeRead(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.Tuning.MaxBlockLogs = 2
	v.start()
	a1 := n.A.Add(hello, hello, hello)
	b1 := n.B.Add(consume(a1.Message(0)))
	v.voidsAsAdvised(a1)
	v.shows("invalid", b1)
	for _, trouble := range v.status().Diagnosis {
		if strings.Contains(trouble.Advice, "belay void") {
			t.Errorf("the advice is still %q", trouble.Advice)
		}
	}
}

// The request for the receipts is never answered, and would time out only after a minute.
func TestDigest_AFetchThatWasLostInAPartitionIsRepeatedOnceItHeals(t *testing.T) {
	n, v := alone(t)
	v.hears(n.A)
	e := v.endpoints[n.A]
	e.Tamper(chaintest.Receipts, func(reply string) string {
		<-t.Context().Done()
		return reply
	})
	a1 := n.A.Add(hello)
	v.shows("needs receipts A1", a1)
	v.meetsFault(n.A, 1)
	e.Hold(chaintest.Heads)
	v.has(n.A, api.ProblemSilent)
	e.Heal()
	healed := time.Now()
	if v.shows("cross-unsafe", a1); time.Since(healed) > 20*time.Second {
		t.Errorf("recovery took %v", time.Since(healed))
	}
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

func TestDigest_AnOversizeBlockIsFetchedOnceAndStaysLocalUnsafe(t *testing.T) {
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

func TestDigest_ABlockWhoseReceiptsNoNodeServesIsAProblemUntilOneDoes(t *testing.T) {
	n, v := alone(t)
	v.endpoints[n.A].Tamper(chaintest.Receipts, half)
	a1 := n.A.Add(hello)
	v.hasProblem(n.A, api.ProblemUnreadable)
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", a1)
	v.hasProblem(n.A, "")
}

func (v *node) peakMegabytes() (megabytes int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", v.pid()))
	must(v.t, err)
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(line, &megabytes)
	must(v.t, err)
	return megabytes >> 10
}

func TestDigest_RepliesThatSwellWhenDecodedTakeNoMemory(t *testing.T) {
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

// The validator has the least memory that may be configured, so the receipt is a fifth of what the default would need.
func TestDigest_ABlockWithAHugeReceiptButFewLogsMissesNoCascade(t *testing.T) {
	n := newNetwork(heavy(t))
	v := n.configure("validator-0")
	v.config.Limits.MemoryMB = 256
	v.start()
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	b1 := n.B.Add(consume(a1.Message(0)), emit(strings.Repeat("x", 12<<20)))
	waitFor(t, "B1 to be read, or given up", func() bool {
		return v.standing(b1) == "cross-unsafe" || strings.Contains(fmt.Sprint(v.status().Diagnosis), "max_block_logs")
	})
	replace(a1)
	v.reachesIn(10*time.Second, "invalid", b1)
	v.owes(n.B, "B0")
}
