//go:build overload

// The tag "overload" tests the faults that `make overload` rests on, which turns it on. It is off by default, as they
// need the kernel's module sch_tbf, and cores with time to spare. See journal/showing-overload.md.

package fault

import (
	"testing"
	"time"
)

func TestTheNarrowestOfALinksWidthsHoldsEachWay(t *testing.T) {
	if !isolate(t) {
		return
	}
	n, a, b, c := threeHosts(0)
	must(0, a.AllowNarrowing())
	took := func(l Link) time.Duration {
		began := time.Now()
		if got := stream(l, make([]byte, 1e6)); len(got) != 1e6 {
			t.Fatalf("only %d bytes came", len(got))
		}
		return time.Since(began)
	}
	healNarrowest := must(n.Narrow(a, Width{1e6, 50 * time.Millisecond}))
	heal := must(n.Narrow(a, Width{4e6, 50 * time.Millisecond}))
	in, out, beside := took(Link{b, a}), took(Link{a, b}), took(Link{b, c})
	must(0, healNarrowest())
	wider := took(Link{b, a})
	must(0, heal())
	healed := took(Link{b, a})
	const ms = time.Millisecond
	if min(in, out) < 950*ms || wider < 230*ms || wider > 950*ms || max(beside, healed) > 230*ms {
		t.Errorf("a megabyte took %v in, %v out, %v beside, %v when wider, and %v when healed", in, out, beside, wider, healed)
	}
}
