// Package feed tells sequencers and entry points what the chains have emitted, as a relayer
// would learn it from their nodes. It carries descriptors rather than logs, so following
// a chain costs the same at any load.
//
// On the wire, GET /feed?after=N is an endless stream of lines. Each is a [Block] in JSON, to
// which the head has moved, or is empty to show that the node is alive. N counts the moves
// that the follower already has.
package feed

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/traffic"
)

// Path is where a node serves its feed.
const Path = "/feed"

const (
	heartbeat = time.Second
	// silence is how long a follower waits on a stream that says nothing.
	silence     = heartbeat * 3 / 2
	redialDelay = 100 * time.Millisecond
	maxLine     = 16 << 20
)

// Follower keeps a view of one chain up to date.
type Follower struct {
	branch atomic.Pointer[Branch]
	url    string
	moves  int
}

// Follow follows every chain of the plan until ctx ends. Chain i's node is at urls[i], as
// http://host:port. The history is in view at once, whether or not the nodes are up.
func Follow(ctx context.Context, plan *traffic.Plan, urls []string) []*Follower {
	followers := make([]*Follower, len(urls))
	for i, url := range urls {
		followers[i] = FollowChain(ctx, plan, i, url)
	}
	return followers
}

// FollowChain follows one chain until ctx ends.
func FollowChain(ctx context.Context, plan *traffic.Plan, chain int, url string) *Follower {
	anchor, network := plan.Chains[chain].Anchor, plan.Workload.Network
	branch := &Branch{Highest: anchor, expirySeconds: uint64(network.ExpiryWindow.Seconds())}
	branch.Blocks = make([]Block, 0, anchor+anchor/64) // room to grow, as a week's blocks take long to copy
	for number := uint64(1); number <= anchor; number++ {
		branch.Blocks = append(branch.Blocks, Block{Block: plan.Historic(chain, number)})
	}
	if network.History.Span == 0 {
		branch.standIn = anchor
	}
	return start(ctx, url, branch)
}

// FollowNew is [Follow] without the history, which takes seconds to derive if it is long.
func FollowNew(ctx context.Context, plan *traffic.Plan, urls []string) (followers []*Follower) {
	for i, url := range urls {
		anchor := plan.Chains[i].Anchor
		branch := &Branch{Blocks: []Block{{Block: plan.Historic(i, anchor)}}, Highest: anchor, expirySeconds: uint64(plan.Workload.Network.ExpiryWindow.Seconds())}
		followers = append(followers, start(ctx, url, branch))
	}
	return followers
}

// FollowSettlement follows settlement until ctx ends.
func FollowSettlement(ctx context.Context, plan *traffic.Plan, url string) *Follower {
	anchor := Block{Block: traffic.Block{Timestamp: plan.Settlement.Timestamp(0)}}
	return start(ctx, url, &Branch{Blocks: []Block{anchor}, expirySeconds: uint64(plan.Workload.Settlement.FinalityDelay.Seconds())})
}

func start(ctx context.Context, url string, branch *Branch) *Follower {
	f := &Follower{url: url}
	f.branch.Store(branch)
	go f.run(ctx)
	return f
}

// Branch returns the latest view. It costs one atomic load.
func (f *Follower) Branch() *Branch { return f.branch.Load() }

func (f *Follower) run(ctx context.Context) {
	for ctx.Err() == nil {
		err := f.stream(ctx)
		slog.Debug("feed lost", "url", f.url, "err", err)
		f.show(f.Branch(), false)
		sleep.For(ctx, redialDelay)
	}
}

func (f *Follower) stream(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(silence, cancel)
	defer watchdog.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s%s?after=%d", f.url, Path, f.moves), nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("feed: %s", response.Status)
	}
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, maxLine)
	for lines.Scan() {
		watchdog.Reset(silence)
		if err := f.apply(lines.Bytes()); err != nil {
			return err
		}
	}
	return lines.Err()
}

func (f *Follower) apply(line []byte) error {
	branch := f.Branch()
	if len(line) > 0 {
		head := Block{Seen: time.Now()}
		if err := json.Unmarshal(line, &head); err != nil {
			return err
		}
		branch = branch.withHead(head)
		f.moves++
	}
	f.show(branch, true)
	return nil
}

func (f *Follower) show(branch *Branch, live bool) {
	next := *branch
	next.Live = live
	f.branch.Store(&next)
}
