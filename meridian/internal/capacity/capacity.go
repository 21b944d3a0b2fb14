// Package capacity finds the most checks a second that one validator of a running
// network answers with a p99 of 50 ms.
//
// The load is an open loop: requests fall due at random moments, whatever became of
// those before, and are timed from then. Every answer is compared with the truth. As
// for check_ms, a retry is asked again while its clock runs on. A failure, and a request
// that could not be sent, count as too slow.
//
// Steps begin at fixed times of the run, so generators on several machines, one for each
// validator, load the cluster together, and [Sustained] can add them up.
package capacity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/traffic"
)

const (
	// Bound is the p99 that a load must keep.
	Bound = 50 * time.Millisecond

	// A step's load lasts three blocks of the standard workloads. What is unanswered
	// at the end of its period is given up.
	stepLoad   = 6 * time.Second
	stepPeriod = 7 * time.Second
	// The first steps look for the limit. The others hold it, and give way at each miss.
	searchSteps = 9
	holdSteps   = 6
	climb       = 1.5
	giveWay     = 0.9
)

// Options say what to load, and how.
type Options struct {
	Plan *traffic.Plan
	// Chains and Validator are URLs, as http://host:port.
	Chains    []string
	Validator string
	// Key, if set, is from `belay keys issue`. Without one, the search finds the public's share of the validator.
	Key string
	// Batch is the checks in a request. One is a plain interop_checkAccessList call, as an
	// OP Stack node makes. More are belay_check calls, half of them with access lists.
	Batch int
	// Stream sends the batches through the Go client, on the check stream.
	Stream bool
	// Connections each carry one request at a time. On the check stream, that many batches share a few connections.
	Connections int
	// From is the first step's checks a second.
	From float64
	// Rates, if there are any, replace the search: each is offered for three steps. That suits
	// several validators, where one that is overloaded digests late and makes the others miss.
	Rates []float64
	// Progress gets a line for each step.
	Progress io.Writer
}

// Search loads a validator step by step. It fails at the first wrong answer.
func Search(ctx context.Context, o Options) ([]Step, error) {
	if len(o.Plan.Workload.Events) > 0 {
		return nil, errors.New("with events in the workload, only the judge knows the right answers")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g := newGenerator(o, feed.Follow(ctx, o.Plan, o.Chains))
	defer g.close()
	if o.Stream {
		if err := g.useStreams(); err != nil {
			return nil, err
		}
	}
	var steps []Step
	at := max(0, time.Since(o.Plan.Start)).Truncate(stepPeriod) + stepPeriod
	for i := range cmp.Or(len(o.Rates)*sustainedSteps, searchSteps+holdSteps) {
		rate := nextRate(o.From, steps)
		if len(o.Rates) > 0 {
			rate = o.Rates[i/sustainedSteps]
		}
		step, err := g.step(ctx, at, rate)
		if err != nil {
			return steps, err
		}
		fmt.Fprintln(o.Progress, step)
		steps, at = append(steps, step), at+stepPeriod
	}
	return steps, nil
}

// nextRate climbs until a rate misses twice, halves the interval, and then holds its lower end.
// One miss may be a stall that had nothing to do with the load.
func nextRate(from float64, steps []Step) float64 {
	if len(steps) == 0 {
		return from
	}
	held, missed := 0.0, math.Inf(1)
	for i, s := range steps {
		if s.Held() {
			held = s.Target
		} else if i > 0 && steps[i-1].Target == s.Target {
			missed = s.Target
		}
	}
	switch last := steps[len(steps)-1]; {
	case len(steps) > searchSteps && !last.Held():
		return last.Target * giveWay
	case len(steps) < searchSteps && !last.Held() && last.Target != missed:
		return last.Target
	case held == 0:
		return last.Target / climb
	case len(steps) >= searchSteps:
		return held
	}
	return min(held*climb, math.Sqrt(held*missed))
}
