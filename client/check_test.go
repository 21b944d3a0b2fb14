package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

// mixed returns checks of every kind in turn, with their answers.
func mixed(n int) (checks []api.Check, answers []api.Answer) {
	for i := range n {
		check, answer := checkOf(i), valid
		switch m := rpctest.Message(50, uint32(i)); i % 5 {
		case 1:
			check.AccessList, check.Messages, answer.Level = nil, []message.Message{m, m}, api.Finalized
		case 2:
			check.AccessList[1][5]++
			answer = api.Answer{Verdict: api.Invalid, Reason: api.ReasonNoSuchLog}
		case 3:
			check.MinLevel, answer = api.Finalized, api.Answer{Verdict: api.Retry, Reason: api.ReasonBelowLevel}
		case 4:
			m.Identifier.ChainID[0] = 1
			check.AccessList, check.Messages = nil, []message.Message{m}
			answer = api.Answer{Verdict: api.Invalid, Reason: api.ReasonUnknownChain}
		}
		checks, answers = append(checks, check), append(answers, answer)
	}
	return checks, answers
}

func TestConcurrentChecksTravelTogetherAndGetTheirOwnAnswers(t *testing.T) {
	cluster := startCluster(t, 1)
	// If the pause is long, the validator rightly calls any client but a sequencer overloaded.
	belay := cluster.connect(t, client.Options{Key: rpctest.SequencerKey})
	checks, want := mixed(2000)
	checks[7].MinLevel = 0
	resume := cluster.validators[0].pause(t)
	var waiting sync.WaitGroup
	for i, check := range checks {
		waiting.Add(1)
		belay.Submit(check, nil, func(answer api.Answer, err error) {
			defer waiting.Done()
			if i == 7 && (code(err) != api.CodeMalformed || answer.Verdict != api.Retry) || i != 7 && (answer != want[i] || err != nil) {
				t.Errorf("check %d got %+v, %v", i, answer, err)
			}
		})
	}
	resume()
	waiting.Wait()
	if batches := len(cluster.validators[0].asked()); batches > len(checks)/10 {
		t.Errorf("%d checks took %d requests", len(checks), batches)
	}
}

func code(err error) int {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.Code
	}
	return 0
}

func TestBulkIsCutIntoModestBatches(t *testing.T) {
	cluster := startCluster(t, 1)
	checks, want := mixed(5000)
	got, err := cluster.connect(t, client.Options{}).CheckAll(t.Context(), checks)
	if must(t, err); !slices.Equal(got, want) {
		t.Error("wrong answers")
	}
	if largest := slices.Max(cluster.validators[0].asked()); largest > 256 {
		t.Errorf("a batch had %d checks", largest)
	}
}

func TestALostValidatorIsLeftAndItsLoadShared(t *testing.T) {
	for name, fault := range map[string]func(*testing.T, *validator){
		"paused":  func(t *testing.T, v *validator) { v.pause(t) },
		"dead":    func(_ *testing.T, v *validator) { v.Stop() },
		"cut off": func(_ *testing.T, v *validator) { v.cutOff.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 3)
			belay := cluster.connect(t, client.Options{Preferred: 4})
			requireValid(t, belay, 0)
			fault(t, cluster.validators[1])
			for i := range 300 {
				requireValid(t, belay, i)
			}
			if _, err := belay.Gate(t.Context(), rpctest.Chain); err != nil {
				t.Error(err)
			}
			// A survivor that stumbles is passed over for a while, so only the long run is fair.
			eventually.Holds(t, "both survivors take a share, and the lost one little", func() bool {
				for i := range 100 { // The tries slow down, and with one check each would make no long run.
					requireValid(t, belay, i)
				}
				first, lost, last := len(cluster.validators[0].asked()), len(cluster.validators[1].asked()), len(cluster.validators[2].asked())
				return min(first, last) > max(first, last)/2 && lost < min(first, last)/2
			})
		})
	}
}

func TestThePreferredValidatorIsTakenBack(t *testing.T) {
	cluster := startCluster(t, 3)
	belay := cluster.connect(t, client.Options{Preferred: 2})
	resume := cluster.validators[2].pause(t)
	requireValid(t, belay, 0)
	resume()
	eventually.Holds(t, "20 checks running go to the preferred validator alone", func() bool {
		others := len(cluster.validators[0].asked()) + len(cluster.validators[1].asked())
		for i := range 20 {
			requireValid(t, belay, i)
		}
		return others == len(cluster.validators[0].asked())+len(cluster.validators[1].asked())
	})
}

func TestOnlyUnsureChecksMoveAndEveryAttemptIsSeen(t *testing.T) {
	cluster := startCluster(t, 2)
	cluster.validators[0].unsureOfOdd.Store(true)
	// On a busy machine the first validator may be slow, and then both checks rightly move.
	eventually.Holds(t, "only the unsure check moves", func() bool {
		var mu sync.Mutex
		seen := map[[2]int]api.Verdict{}
		belay := cluster.connect(t, client.Options{Observe: func(a client.Attempt) {
			mu.Lock()
			defer mu.Unlock()
			if a.Err != nil || a.Received.Before(a.Sent) || !slices.Equal(a.Check.AccessList, checkOf(a.Tag.(int)).AccessList) {
				t.Errorf("saw %+v", a)
			}
			seen[[2]int{a.Validator, a.Tag.(int)}] = a.Answer.Verdict
		}})
		answers := make(chan api.Answer, 2)
		for i := range 2 {
			belay.Submit(checkOf(i), i, func(answer api.Answer, _ error) { answers <- answer })
		}
		if first, second := <-answers, <-answers; first != valid || second != valid {
			t.Fatalf("got %+v and %+v", first, second)
		}
		belay.Close()
		return len(seen) == 3 && seen[[2]int{0, 0}] == api.Valid && seen[[2]int{0, 1}] == api.Retry && seen[[2]int{1, 1}] == api.Valid
	})
}

func TestAnUndecidableCheckDoesNotWaitForAPausedValidator(t *testing.T) {
	cluster := startCluster(t, 3)
	belay := cluster.connect(t, client.Options{})
	cluster.validators[0].unsureOfOdd.Store(true)
	cluster.validators[1].pause(t)
	cluster.validators[2].unsureOfOdd.Store(true)
	if answer, err := belay.Check(t.Context(), checkOf(1)); answer.Reason != api.ReasonNotIndexed || err != nil {
		t.Errorf("got %+v, %v", answer, err)
	}
}

func TestASlowValidatorIsHeardWhenNoOtherIsSure(t *testing.T) {
	cluster := startCluster(t, 2)
	belay := cluster.connect(t, client.Options{})
	cluster.validators[0].unsureOfOdd.Store(true)
	cluster.validators[1].delay.Store(int64(50 * time.Millisecond))
	eventually.Holds(t, "a valid answer", func() bool {
		answer, _ := belay.Check(t.Context(), checkOf(1))
		return answer == valid
	})
}

func TestWithNoValidatorEveryAnswerIsRetry(t *testing.T) {
	cluster := startCluster(t, 2)
	belay := cluster.connect(t, client.Options{})
	for _, v := range cluster.validators {
		v.Stop()
	}
	checks, _ := mixed(3000)
	answers, err := belay.CheckAll(t.Context(), checks)
	if err == nil || len(answers) != len(checks) || slices.ContainsFunc(answers, func(a api.Answer) bool { return a.Verdict != api.Retry }) {
		t.Errorf("got %d answers, and %v", len(answers), err)
	}
}

func TestNonsenseIsNeverTakenForAnAnswer(t *testing.T) {
	for _, reply := range []string{
		``, `[]`, `null`, `<html>`,
		`[{"jsonrpc":"2.0","id":0,"result":null}]`,
		`[{"jsonrpc":"2.0","id":0,"result":{"verdict":"valid"}}]`,
		`[{"jsonrpc":"2.0","id":1,"result":{"verdict":"valid","level":"finalized"}}]`,
		`[{"jsonrpc":"2.0","id":0,"result":{"verdict":"valid","level":"finalized"}`,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, reply) }))
		belay, err := client.New([]string{server.URL}, client.Options{})
		must(t, err)
		if answer, err := belay.Check(t.Context(), checkOf(0)); answer.Verdict != api.Retry || err == nil {
			t.Errorf("%s was read as %+v, %v", reply, answer, err)
		}
		if _, err := belay.Gate(t.Context(), rpctest.Chain); err == nil {
			t.Errorf("%s was read as a gate", reply)
		}
		belay.Close()
		server.Close()
	}
}

func TestCloseAndCancelFinishWhatIsWaiting(t *testing.T) {
	cluster := startCluster(t, 1)
	belay := cluster.connect(t, client.Options{})
	resume := cluster.validators[0].pause(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if answer, err := belay.Check(ctx, checkOf(0)); answer.Verdict != api.Retry || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %+v, %v", answer, err)
	}
	var closed atomic.Int32
	count := func(_ api.Answer, err error) {
		if errors.Is(err, client.ErrClosed) && closed.Add(1) == 1000 {
			resume()
		}
	}
	for i := range 1000 {
		belay.Submit(checkOf(i), nil, count)
	}
	belay.Close()
	if belay.Submit(checkOf(0), nil, count); closed.Load() != 1001 {
		t.Errorf("%d checks were told of the closing", closed.Load())
	}
	if _, err := belay.Status(t.Context()); !errors.Is(err, client.ErrClosed) {
		t.Errorf("a read got %v", err)
	}
}

// This is how the loss of the leader looks, until the others have elected a new one.
func TestNoQuorumDoesNotWaitForAPausedValidator(t *testing.T) {
	cluster := startCluster(t, 3)
	belay := cluster.connect(t, client.Options{})
	cluster.validators[0].pause(t)
	cluster.validators[1].cutOff.Store(true)
	cluster.validators[2].cutOff.Store(true)
	if answer, err := belay.Check(t.Context(), checkOf(0)); answer.Reason != api.ReasonNoQuorum || err != nil {
		t.Errorf("got %+v, %v", answer, err)
	}
	if _, err := belay.Gate(t.Context(), rpctest.Chain); code(err) != api.CodeRetry {
		t.Errorf("got %v", err)
	}
}
