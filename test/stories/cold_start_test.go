package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// coldStart starts a new validator on a chain that has a history, and five nodes, some of which hang. The others are 20 ms away.
// The history is read one block at a time, newest first, so no machine has its oldest fifth in under a minute.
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

// The answers are the same whether or not the spare nodes are down, so the cause is the start.
func TestAValidatorThatIsReadyAnswersForOldMessages(t *testing.T) {
	const failure = `it says retry not-indexed`
	open := known.Table{"every-node-is-healthy": {Bug: "C17", Failure: failure}, "two-of-five-hang": {Bug: "C17", Failure: failure}}
	for name, hanging := range map[string]int{"every-node-is-healthy": 0, "two-of-five-hang": 2} {
		t.Run(name, func(t *testing.T) {
			if open.Bug(t) {
				return
			}
			v, oldest := coldStart(t, hanging)
			var retries []string
			for _, b := range oldest[:20] { // On a busy machine one check may outlast the reading of its block.
				if got := v.ask(checkOf(b.Message(0), api.Finalized)); strings.HasPrefix(got, "retry") {
					retries = append(retries, got)
				} else if got != "valid finalized" {
					t.Fatalf("of %v it wrongly says %s", b, got)
				}
			}
			for _, got := range retries {
				t.Errorf("it says %s", got)
			}
		})
	}
}

func TestSpareNodesThatHangKeepNoOldMessageFromBeingRead(t *testing.T) {
	v, oldest := coldStart(t, 2)
	for _, b := range oldest[:10] {
		v.says(b.Message(0), "valid finalized")
	}
}

// Each old block takes at least two round trips, four are read at once, and each node has a ration. So a busy machine can only make these times longer.
func TestChecksOfManyOldMessagesAreQuickAfterAStart(t *testing.T) {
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
