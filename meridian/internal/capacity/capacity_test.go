package capacity

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/runner"
	"github.com/meridian-network/belay/meridian/meridiantest"
)

// stepAt is step i against a validator that is slow for all checks above a limit.
func stepAt(i int, rate, limit float64) Step {
	s := Step{AtS: i * int(stepPeriod.Seconds()), Target: rate, Due: int(rate * stepLoad.Seconds())}
	if rate > limit {
		s.Slow = s.Due
	}
	return s
}

func TestSearchEndsJustBelowTheLimit(t *testing.T) {
	for _, limit := range []float64{15_000, 31_000, 61_000, 110_000} {
		var steps []Step
		for i := range searchSteps + holdSteps {
			if steps = append(steps, stepAt(i, nextRate(30_000, steps), limit)); i == 1 && limit > 60_000 {
				steps[i].Slow = steps[i].Due // a stall
			}
		}
		if got := Sustained(steps); got > limit || got < 0.75*limit {
			t.Errorf("found %.0f, with the limit at %.0f", got, limit)
		}
	}
}

func TestSustainedNeedsThreeStepsInARowFromAll(t *testing.T) {
	steady := []Step{stepAt(0, 100, 100), stepAt(1, 100, 100), stepAt(2, 100, 100), stepAt(3, 100, 100)}
	lapsing := []Step{stepAt(0, 50, 50), stepAt(1, 50, 50), stepAt(2, 60, 50), stepAt(3, 50, 50)}
	for want, searches := range map[float64][][]Step{100: {steady}, 200: {steady, steady}, 0: {steady, lapsing}} {
		if got := Sustained(searches...); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestChecksWithoutAnAnswerAreSlow(t *testing.T) {
	for unanswered, held := range map[int]bool{9: true, 10: false} {
		s := Step{Due: 1000}
		s.count([]sample{{Bound + 1, 1}, {time.Millisecond, 999 - unanswered}})
		if s.Held() != held || (s.P99Ms == 1) != held || s.Unanswered != unanswered {
			t.Errorf("with %d unanswered: %v", unanswered, s)
		}
	}
}

func TestEveryAnswerIsCompared(t *testing.T) {
	const (
		valid   = `"result":{"verdict":"valid","level":"cross-unsafe","notice":"0x0"}}`
		tooLow  = `"result":{"verdict":"valid","level":"local-unsafe","notice":"0x0"}}`
		invalid = `"result":{"verdict":"invalid","reason":"no-such-log"}}`
		retry   = `"result":{"verdict":"retry","reason":"not-seen"}}`
		wrong   = -1
	)
	for _, c := range []struct {
		genuine, forged string
		right           int
	}{
		{valid, invalid, 2}, {retry, invalid, 1}, {retry, retry, 0},
		{valid, valid, wrong}, {invalid, invalid, wrong}, {tooLow, invalid, wrong}, {valid, "", wrong},
	} {
		reply := `[{"jsonrpc":"2.0","id":0,` + c.genuine + `,{"jsonrpc":"2.0","id":1,` + c.forged + `]`
		left, err := retried([]byte(reply), []*card{{}, {forged: true}})
		right := 2 - len(left)
		if err != nil {
			right = wrong
		}
		if right != c.right || rightOnStream(c.genuine, c.forged) != c.right {
			t.Errorf("%s: got %d, want %d", reply, right, c.right)
		}
	}
}

// rightOnStream counts the right answers among a genuine check's and a forged one's. It gives -1 if either is wrong.
func rightOnStream(responses ...string) int {
	var answers []api.Answer
	for _, text := range responses {
		var response struct{ Result api.Answer }
		_ = json.Unmarshal([]byte("{"+text), &response) // A missing answer has no verdict.
		answers = append(answers, response.Result)
	}
	left, err := retriedOnStream(answers, []*card{{}, {forged: true}})
	if err != nil {
		return -1
	}
	return len(answers) - len(left)
}

func TestARealValidatorAgrees(t *testing.T) {
	network := meridiantest.Up(t, "testdata/quiet.yaml")
	plan, endpoints, err := runner.Attach(network.Dir)
	if err != nil {
		t.Fatal(err)
	}
	var chains []string
	for _, chain := range endpoints.Chains {
		chains = append(chains, chain.RPC)
	}
	time.Sleep(time.Until(plan.Start))
	d := newDeck(plan, feed.Follow(t.Context(), plan, chains))
	const streamed = 256
	for _, batch := range []int{1, 100, streamed} {
		c := newCaller(endpoints.Validators[0].RPC, batch, d, rand.New(rand.NewPCG(1, 2)))
		defer c.hangUp()
		if batch == streamed {
			through, err := client.New([]string{endpoints.Validators[0].RPC}, client.Options{})
			if err != nil {
				t.Fatal(err)
			}
			defer through.Close()
			c.use(through)
		}
		for right, deadline := 0, time.Now().Add(time.Minute); right < 1000; {
			d.refresh(time.Now())
			due := make(chan time.Time, 1)
			due <- time.Now()
			close(due)
			samples, err := c.serve(due, deadline)
			if err != nil || len(samples) == 0 {
				t.Fatalf("after %d right answers in batches of %d: %v", right, batch, err)
			}
			right += samples[0].checks
		}
		if interop := strings.Contains(string(c.body), "interop_checkAccessList"); interop != (batch == 1) {
			t.Errorf("a batch of %d was sent as %.100s", batch, c.body)
		}
	}
}
