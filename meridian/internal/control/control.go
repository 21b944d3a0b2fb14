// Package control makes running chains and settlement stage a workload's events. They never
// fire an event by themselves: they read the schedule only to hold blocks back from batches.
package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// The JSON-RPC methods that simulated nodes serve beyond Ethereum's.
const (
	// MethodStage takes an [Order], and gives its [Outcome] once it has taken effect.
	MethodStage = "meridian_stage"
	// MethodPost hands settlement a [traffic.Batch] for its next block.
	MethodPost = "meridian_post"
	// MethodDistort takes an [Order] to freeze, lag or lie, and gives its [Outcome]. Replicas serve it too.
	MethodDistort = "meridian_distort"
	// MethodAwaitCaughtUp answers once a node that came back behind shows its newest block.
	MethodAwaitCaughtUp = "meridian_awaitCaughtUp"
)

const (
	redialDelay = 50 * time.Millisecond
	// ringNotice is the least warning that a ring's members get.
	ringNotice = 100 * time.Millisecond
	// rollCall is how soon all chains must answer for them to count as up together.
	rollCall = 500 * time.Millisecond
)

// Order tells one node to play its part in an event.
type Order struct {
	// Key makes an order safe to repeat.
	Key   string         `json:"key"`
	Event workload.Event `json:"event"`
	// At is the event's moment. For a cycle, it is when the ring's blocks are due. For a fork,
	// it is when the first of the chain's present liars began.
	At time.Time `json:"at"`
}

// Outcome is what an event did.
type Outcome struct {
	// Depth is the depth reached, for the events that have one.
	Depth  int    `json:"depth"`
	Detail string `json:"detail"`
	// Missed is set by a ring's member that could not consume at the ring's timestamp.
	Missed bool `json:"missed,omitempty"`
}

// Network is a running network. Its URLs are http://host:port.
type Network struct {
	Plan       *traffic.Plan
	Chains     []string
	Settlement string
}

// Stages reports whether an event is for [Network.Inject].
func Stages(e workload.Event) bool {
	return e.Do == workload.Burst && e.Of == workload.OfMessages || slices.Contains([]workload.Action{
		workload.Rollback, workload.FalseWord, workload.Cycle, workload.Forge, workload.IgnoreNotices,
		workload.SettleOtherBlocks, workload.WithholdBatches, workload.SettlementReorg, workload.Flap,
	}, e.Do)
}

// Inject stages an event now, and returns once it has taken effect; an error means that it was
// not seen to. An event that lasts ends by itself. While a node is down, Inject keeps trying.
//
// A rollback or a reorganization is done at once. A forgery or a ring waits for a block that may
// consume, and so for the end of a halt. Settling other blocks waits for the next batch to reach
// settlement. So call it in a goroutine of its own, with a ctx that lasts as long as the run.
func (n Network) Inject(ctx context.Context, e workload.Event) (Outcome, error) {
	order := newOrder(e, time.Now())
	switch {
	case !Stages(e):
		return Outcome{}, fmt.Errorf("%s is not staged by chains or settlement", e.Do)
	case e.Do == workload.SettlementReorg:
		return send(ctx, n.Settlement, order)
	case e.Do == workload.Burst:
		return n.burst(ctx, e)
	case e.Do == workload.Cycle:
		return n.ring(ctx, e)
	case e.Chain < 0 || e.Chain >= len(n.Chains):
		return Outcome{}, fmt.Errorf("there is no chain %d", e.Chain)
	}
	return send(ctx, n.Chains[e.Chain], order)
}

// Distort makes the node at url freeze, lag or lie, and returns once it does. The event ends by itself.
// Nodes that are given the same forkAt serve the same fork. While the node is down, Distort keeps trying.
func Distort(ctx context.Context, url string, e workload.Event, forkAt time.Time) (outcome Outcome, err error) {
	order := newOrder(e, time.Now())
	order.At = forkAt
	err = Call(ctx, url, &outcome, MethodDistort, order)
	return outcome, err
}

func newOrder(e workload.Event, at time.Time) Order {
	return Order{Key: fmt.Sprintf("%d %s", at.UnixNano(), e), Event: e, At: at}
}

// burst begins on all chains at one moment, so it waits until all of them answer at once.
func (n Network) burst(ctx context.Context, e workload.Event) (Outcome, error) {
	for asked := (time.Time{}); time.Since(asked) > rollCall+4*n.Plan.Workload.Network.LongestDelay(); {
		asked = time.Now()
		var group errgroup.Group
		for _, url := range n.Chains {
			group.Go(func() error { return Call(ctx, url, nil, "eth_chainId") })
		}
		if err := group.Wait(); err != nil {
			return Outcome{}, err
		}
	}
	// It reaches only blocks that have not been begun, and a sequencer begins up to half a block time early.
	var lead time.Duration
	for _, chain := range n.Plan.Chains {
		lead = max(lead, chain.BlockTime/2)
	}
	order := newOrder(e, time.Now().Add(lead))
	outcomes, err := sendAll(ctx, n.Chains, order)
	sleep.Until(ctx, order.At)
	return outcomes[0], err
}

// ring stages a cycle at the next timestamp that its members share, and again at a later one if a
// member missed it. An incomplete ring is only a line of same-timestamp messages, and harmless.
func (n Network) ring(ctx context.Context, e workload.Event) (Outcome, error) {
	var urls []string
	for _, chain := range e.Chains {
		if chain < 0 || chain >= len(n.Chains) {
			return Outcome{}, fmt.Errorf("there is no chain %d", chain)
		}
		urls = append(urls, n.Chains[chain])
	}
	if len(urls) == 0 {
		return Outcome{}, errors.New("a cycle needs chains")
	}
	for {
		outcomes, err := sendAll(ctx, urls, newOrder(e, n.nextShared(e.Chains, time.Now().Add(ringNotice))))
		if err != nil {
			return Outcome{}, err
		}
		if !slices.ContainsFunc(outcomes, func(o Outcome) bool { return o.Missed }) {
			details := make([]string, len(outcomes))
			for i, outcome := range outcomes {
				details[i] = outcome.Detail
			}
			return Outcome{Detail: strings.Join(details, "; ")}, nil
		}
	}
}

// nextShared returns the first moment after t at which all the chains have a block due.
func (n Network) nextShared(chains []int, t time.Time) time.Time {
	first := n.Plan.Chains[chains[0]]
	for number := first.NumberAt(t) + 1; ; number++ {
		due := first.Due(number)
		if !slices.ContainsFunc(chains, func(c int) bool { return due.Sub(n.Plan.Start)%n.Plan.Chains[c].BlockTime != 0 }) {
			return due
		}
	}
}

func sendAll(ctx context.Context, urls []string, order Order) ([]Outcome, error) {
	outcomes := make([]Outcome, len(urls))
	group, ctx := errgroup.WithContext(ctx)
	for i, url := range urls {
		group.Go(func() (err error) {
			outcomes[i], err = send(ctx, url, order)
			return err
		})
	}
	err := group.Wait()
	return outcomes, err
}

func send(ctx context.Context, url string, order Order) (outcome Outcome, err error) {
	err = Call(ctx, url, &outcome, MethodStage, order)
	return outcome, err
}

// Anchor is the block from which validators follow a chain.
type Anchor struct {
	Number    uint64
	Hash      common.Hash
	Timestamp uint64
}

// FetchAnchor waits for the node at url to be up, and returns its anchor. The pace is the plan's
// for that chain, or for settlement. A node serves its anchor before the run's start too.
func FetchAnchor(ctx context.Context, url string, pace traffic.Pace) (Anchor, error) {
	var header struct{ Hash common.Hash }
	err := Call(ctx, url, &header, "eth_getBlockByNumber", hexutil.Uint64(pace.Anchor), false)
	return Anchor{pace.Anchor, header.Hash, pace.Timestamp(pace.Anchor)}, err
}

// Call calls a node's method, again and again until the node answers or ctx ends.
func Call(ctx context.Context, url string, result any, method string, params ...any) error {
	node, err := rpc.DialContext(ctx, url)
	if err != nil {
		return err
	}
	defer node.Close()
	for {
		var refusal rpc.Error
		err := node.CallContext(ctx, result, method, params...)
		if err == nil || errors.As(err, &refusal) {
			return err
		}
		if !sleep.For(ctx, redialDelay) {
			return fmt.Errorf("%s: %w", method, err)
		}
	}
}
