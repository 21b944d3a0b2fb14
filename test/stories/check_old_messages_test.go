package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// coldStart starts a new validator on a chain that has a history, and five nodes, some of which hang. The others are 20 ms away.
// The history is read newest first, at a set pace, so no machine has begun on its oldest fifth in under 5 s.
func coldStart(t *testing.T, hanging int) (v *node, oldest []*block) {
	n := newNetwork(t)
	history := grow(n.A, 2000)
	v = n.configure("validator-0")
	follows := v.follows(n.A)
	follows.RPC = ""
	for k := range 5 {
		e := n.A.Serve(t)
		if delay(e, chaintest.Everything, 20*time.Millisecond); k < hanging {
			e.Hold(chaintest.Everything)
		}
		follows.Nodes = append(follows.Nodes, e.URL)
	}
	v.start().says(history[len(history)-1].Message(0), "valid finalized")
	return v, history[:len(history)/5]
}

// On a busy machine any one fetch may outlast the check's wait for it.
func TestCheck_ACheckWaitsForItsOldLogToBeFetchedThoughItGivesNoWait(t *testing.T) {
	v, oldest := coldStart(t, 0)
	answeredAtOnce := func(b *block) bool { return v.ask(checkOf(b.Message(0), api.Finalized)) == "valid finalized" }
	if !slices.ContainsFunc(oldest[:50], answeredAtOnce) {
		t.Error("each got retry")
	}
}

func TestCheck_SpareNodesThatHangKeepNoOldMessageFromBeingRead(t *testing.T) {
	v, oldest := coldStart(t, 2)
	for _, b := range oldest[:10] {
		v.says(b.Message(0), "valid finalized")
	}
}

// Each old block takes at least two round trips, four are read at once, and each node has a ration. So a busy machine can only make these times longer.
func TestChecksOfManyOldMessagesAreQuickAfterAStart(t *testing.T) {
	needsRealProcesses("the time that a check takes")
	if known.Bug(t, "E5", `half of the checks took over \d+\.?\d*s,`) {
		return
	}
	v, oldest := coldStart(t, 0)
	v.client = v.sequencerOf(v.B)
	began, times := time.Now(), make(chan time.Duration, len(oldest))
	for _, b := range oldest {
		go func() {
			check := checkOf(b.Message(0), api.Finalized)
			check.WaitMS = 1000
			got := v.ask(check)
			for ; strings.HasPrefix(got, "retry") && time.Since(began) < patience/6; got = v.ask(check) {
				time.Sleep(lookPace)
			}
			if !strings.HasPrefix(got, "retry") && got != "valid finalized" {
				t.Errorf("of %v it wrongly says %s", b, got)
			}
			times <- time.Since(began)
		}()
	}
	var took []time.Duration
	for range oldest {
		took = append(took, <-times)
	}
	if slices.Sort(took); !t.Failed() && took[len(took)*99/100] > 50*time.Millisecond {
		t.Errorf("half of the checks took over %v, and the p99 is %v", took[len(took)/2], took[len(took)*99/100])
	}
}

func TestCheck_AMessageExpiresOneSecondAfterTheWindow(t *testing.T) {
	n := longAgo(t, expiryWindow+100)
	v := n.configure("validator-0")
	a1 := n.A.Add(hello)
	v.start()
	m, last := a1.Message(0), a1.Time+expiryWindow
	check := checkOf(m, api.CrossUnsafe)
	for executing, want := range map[api.Executing]string{
		{Timestamp: hexutil.Uint64(a1.Time - 1)}:          "invalid before-source",
		{Timestamp: hexutil.Uint64(last)}:                 "valid cross-unsafe",
		{Timestamp: hexutil.Uint64(last + 1)}:             "invalid expired",
		{Timestamp: hexutil.Uint64(last - 1), Timeout: 2}: "invalid expired",
	} {
		check.Executing = executing
		v.answers(check, want)
	}

	b1 := n.B.Move(n.B.Head().ChildAt(last, consume(m)))
	v.shows("invalid", n.C.Move(n.C.Head().ChildAt(last+1, consume(m))))
	v.shows("cross-unsafe", b1)

	// Expiring after it was consumed does a message's consumer no harm.
	a2 := n.A.Move(a1.ChildAt(last + 2*expiryWindow))
	n.S.Finalize(n.S.Add(post(a1, a2), post(b1)))
	v.shows("finalized", a2, b1)
}
