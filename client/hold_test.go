package client_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

// waitingFor returns a check of a block that has yet to arrive, whose wait outlasts any test.
func waitingFor(block uint64) api.Check {
	check := checkOf(0)
	check.AccessList, check.WaitMS = message.AccessList(rpctest.Message(block, 0).Claim()), 3_600_000
	return check
}

func submit(belay *client.Client, check api.Check) <-chan api.Answer {
	answers := make(chan api.Answer, 1)
	belay.Submit(check, nil, func(answer api.Answer, _ error) { answers <- answer })
	return answers
}

// holder returns the validator that holds a check, once one does.
func (c *cluster) holder(t *testing.T) *validator {
	var found int
	eventually.Holds(t, "a validator holds a check", func() bool {
		found = slices.IndexFunc(c.validators, (*validator).holds)
		return found >= 0
	})
	return c.validators[found]
}

func TestAHeldCheckDelaysNoOtherAndIsNotPolled(t *testing.T) {
	for name, options := range carriers {
		t.Run(name, func(t *testing.T) { holdTwoChecks(t, options.JSON) })
	}
}

func holdTwoChecks(t *testing.T, inJSON bool) {
	cluster := startCluster(t, 1)
	var retries atomic.Int32
	belay := cluster.connect(t, client.Options{JSON: inJSON, Observe: func(a client.Attempt) {
		if a.Answer.Verdict == api.Retry && a.Err == nil {
			retries.Add(1)
		}
	}})
	late, soon, now := submit(belay, waitingFor(102)), submit(belay, waitingFor(101)), submit(belay, waitingFor(85))
	if answer := <-now; answer != valid {
		t.Fatalf("got %+v", answer)
	}
	cluster.holder(t)
	for i := range 100 {
		requireValid(t, belay, i)
	}
	if cluster.Arrive(101); <-soon != valid || len(late) > 0 {
		t.Fatal("the wrong check was released")
	}
	if cluster.Arrive(102); <-late != valid || retries.Load() != 2 {
		t.Errorf("two held checks were told to retry %d times", retries.Load())
	}
}

func TestAHeldCheckMovesWhenItsValidatorIsLost(t *testing.T) {
	for name, fault := range map[string]func(*testing.T, *validator){
		"paused":  func(t *testing.T, v *validator) { v.pause(t) },
		"dead":    func(_ *testing.T, v *validator) { v.Stop() },
		"cut off": func(_ *testing.T, v *validator) { v.cutOff.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			for carrier, options := range carriers {
				cluster := startCluster(t, 3)
				answers := submit(cluster.connect(t, options), waitingFor(101))
				fault(t, cluster.holder(t))
				if cluster.Arrive(101); <-answers != valid {
					t.Error("the check was given up, over", carrier)
				}
			}
		})
	}
}

func TestAWaitEndsInRetry(t *testing.T) {
	cluster := startCluster(t, 1)
	belay, brief := cluster.connect(t, client.Options{}), waitingFor(101)
	brief.WaitMS = 30
	answers, err := belay.CheckAll(t.Context(), []api.Check{brief, checkOf(0)})
	if must(t, err); answers[0].Reason != api.ReasonNotSeen || answers[1] != valid {
		t.Errorf("got %+v", answers)
	}
	ended := make(chan error, 1)
	belay.Submit(waitingFor(101), nil, func(_ api.Answer, err error) { ended <- err })
	cluster.holder(t)
	if belay.Close(); len(ended) == 0 || !errors.Is(<-ended, client.ErrClosed) {
		t.Error("closing did not end a held check")
	}
}

func TestOnlyAChainsOwnKeyAnnouncesItsRewind(t *testing.T) {
	cluster := startCluster(t, 1)
	announce := func(key string) error {
		return cluster.connect(t, client.Options{Key: key}).AnnounceRewind(t.Context(), rpctest.Chain, *rpctest.Block(99), *rpctest.Block(100))
	}
	for _, key := range []string{"", "guess", rpctest.EntryKey} {
		if err := announce(key); code(err) != api.CodeUnauthorized {
			t.Errorf("the key %q got %v", key, err)
		}
	}
	must(t, announce(rpctest.SequencerKey))
	if notices, _ := cluster.Notices(t.Context(), 0); len(notices) != 1 {
		t.Errorf("there are %d notices", len(notices))
	}
}
