package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/direct"
	"github.com/meridian-network/belay/internal/agent/upstream"
)

// A forkchoice cannot name the head that it expects, and undoes whatever the node has gained meanwhile. So each one
// follows at once on a look at the node, and its token expires if it is held up on the way.

const (
	// reasonsLast bounds the time from the first question to Belay or the rollup node until the forkchoice.
	reasonsLast = 3 * time.Second
	// lookLasts bounds the time from the last question to the node.
	// A node that is steadily slow gets that much more than it took the time before, up to slowLookLasts.
	lookLasts, slowLookLasts = 500 * time.Millisecond, 1500 * time.Millisecond
	looks                    = 3
	// tokenLastsSeconds counts from the whole second of the node's last reply, by the node's own clock.
	tokenLastsSeconds = 2
	// tokenWindowSeconds is how old a token may be, by the Engine API. That defines no expiry, and has nodes ignore
	// one. So a token that is to last 2 s says that it was issued 58 s ago.
	tokenWindowSeconds = 60
)

var errStale = errors.New("the agent, or a program that it asked, was too slow to be sure where the head is")

// ErrUnfit is wrapped by the error for a forkchoice after which its caller must read the node's head again.
var ErrUnfit = errors.New("the block must not become the head")

// Expected is where a node must be for its head to be moved.
type Expected struct {
	Block api.Block
	// OrAbove allows any head that is built on the block.
	OrAbove bool
}

// Reason asks afresh whether the head is to be moved, and from where.
type Reason func(context.Context) (Expected, error)

// Alone runs move while nothing else in the agent moves the head.
func (n *Node) Alone(ctx context.Context, move func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, upstream.Timeout)
	defer cancel()
	if err := n.moving.Acquire(ctx, 1); err != nil {
		return err
	}
	defer n.moving.Release(1)
	return move(ctx)
}

// Freshly repeats a look at a node until one is so quick that it still holds as it ends.
func Freshly(look func() error) error {
	allowed := lookLasts
	for range looks {
		began := time.Now()
		err := look()
		took := time.Since(began)
		if err != nil || took < allowed {
			return err
		}
		allowed = min(took+lookLasts, slowLookLasts)
	}
	return errStale
}

func (n *Node) expect(ctx context.Context, want Expected) error {
	var there bool
	var err error
	if want.OrAbove {
		there, err = n.OnBranch(ctx, want.Block)
	} else {
		var head api.Block
		head, err = n.Head(ctx)
		there = head == want.Block
	}
	if err == nil && !there {
		err = fmt.Errorf("the node has moved from %v meanwhile", want.Block)
	}
	return err
}

func (n *Node) mayMove(ctx context.Context, reason Reason) error {
	began := time.Now()
	want, err := reason(ctx)
	if err == nil {
		err = Freshly(func() error { return n.expect(ctx, want) })
	}
	if err == nil && time.Since(began) >= reasonsLast {
		err = errStale
	}
	return err
}

// choose returns the ID of the payload that the node begins to build, if there are attributes.
func (n *Node) choose(
	ctx context.Context, reason Reason, version int, choice Forkchoice, attributes Attributes,
) (payloadID string, err error) {
	method := forkchoiceMethod(version)
	var reply struct {
		PayloadStatus payloadStatus
		PayloadID     string
	}
	err = n.Alone(ctx, func(ctx context.Context) error {
		if err := n.fillTags(ctx, &choice); err != nil {
			return err
		}
		if err := n.mayMove(ctx, reason); err != nil {
			return err
		}
		header := http.Header{}
		if err := sign(header, n.secret, cmp.Or(n.clock.issued.Load(), time.Now().Unix())); err != nil {
			return err
		}
		return n.unsigned.Ask(rpc.NewContextWithHeaders(ctx, header), &reply, method, choice, attributes)
	})
	if err != nil {
		return "", err
	}
	return reply.PayloadID, reply.PayloadStatus.err(method)
}

// fillTags repeats the node's own tags. The Engine API allows a zero hash only until a block has been finalized.
func (n *Node) fillTags(ctx context.Context, choice *Forkchoice) error {
	finalized, err := n.Tagged(ctx, "finalized")
	if err != nil {
		return err
	}
	safe, err := n.Tagged(ctx, "safe")
	choice.Safe, choice.Finalized = cmp.Or(choice.Safe, safe.Hash, finalized.Hash), finalized.Hash
	return err
}

// nodeClock is a transport that reads the date of each reply. A node's clock may be a minute from the agent's.
type nodeClock struct {
	// issued is the Unix time for a forkchoice's token, or zero if the node dates no reply.
	issued atomic.Int64
}

// RoundTrip implements [http.RoundTripper].
func (c *nodeClock) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := direct.Transport.RoundTrip(request)
	if err == nil {
		if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
			c.issued.Store(date.Unix() + tokenLastsSeconds - tokenWindowSeconds)
		}
	}
	return response, err
}
